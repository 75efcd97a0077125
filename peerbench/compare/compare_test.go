package main

import (
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSystemsRunTheSameJob(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, buildServers(t.Context(), directory))
	j := job{streamCount: 6, bitrateKbps: 800, chunkInterval: 100 * time.Millisecond, duration: 12 * time.Second, killAfter: 7 * time.Second}
	for _, system := range []string{batonSystem, "jetstream", "jetstream-always"} {
		t.Run(system, func(t *testing.T) {
			t.Parallel()
			measured, err := runJob(t.Context(), system, directory, j)
			require.NoError(t, err)
			require.InEpsilon(t, 6*12*100_000, measured.GeneratedBytes, 0.02)
			require.Greater(t, measured.AckedBytes, 6*7*100_000, "acks continue after the kill")
			require.GreaterOrEqual(t, measured.Resume.Count, 2, "the killed site has two publishers")
			require.Less(t, measured.Resume.P50, missingMilliseconds)
			require.GreaterOrEqual(t, measured.AckLatency.P50, 40.0, "an ack needs a round trip to another site")
			require.Positive(t, measured.StreamsPerCore)
		})
	}
}

func TestMediaMTXRecordsTheJob(t *testing.T) {
	t.Parallel()
	err := findMediaMTXPrograms()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	measured, err := runJob(t.Context(), mediaMTXSystem, t.TempDir(), job{streamCount: 3, bitrateKbps: 800, duration: 4 * time.Second})
	require.NoError(t, err)
	require.NoError(t, measured.failure)
	require.InEpsilon(t, 3*4*100_000, measured.AckedBytes, 0.1)
	require.Positive(t, measured.StreamsPerCore)
}

func TestServerExitFailsTheRunWithItsLastLogLine(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "nats-server")
	script := "#!/bin/sh\ncase $2 in */b.conf) echo starting >&2; echo bind failed >&2;; *) exec sleep 600;; esac\n"
	require.NoError(t, os.WriteFile(executable, []byte(script), 0o700))
	_, err := runJetStream(t.Context(), executable, t.TempDir(), "2m", job{streamCount: siteCount})
	require.ErrorContains(t, err, "nats-server b exited: bind failed")
}

func TestPortsStayReservedWhileNoServerListens(t *testing.T) {
	var cluster natsCluster
	defer cluster.stop()
	executable := filepath.Join(t.TempDir(), "nats-server")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\nexec sleep 600\n"), 0o700))
	_, err := cluster.start(t.Context(), executable, t.TempDir(), "2m")
	require.NoError(t, err)

	address := netip.MustParseAddrPort(cluster.clientAddresses[0][0])
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Close(socket)) }()
	err = syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

func TestProxyDelaysConnectionSetupAndData(t *testing.T) {
	t.Parallel()
	const roundTrip = 50 * time.Millisecond
	var proxies proxyGroup
	t.Cleanup(proxies.Wait)
	echoAddress, err := proxies.startListener(t.Context(), func(connection net.Conn) { _, _ = io.CopyN(connection, connection, 4) })
	require.NoError(t, err)
	proxyAddress, err := proxies.startProxy(t.Context(), echoAddress, roundTrip)
	require.NoError(t, err)

	startTime := time.Now()
	connection, err := net.Dial("tcp", proxyAddress)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "ping")
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, "ping", string(reply))
	require.GreaterOrEqual(t, time.Since(startTime), 2*roundTrip)
}

func TestPublisherCountsOnlyTheFirstAckOfAChunk(t *testing.T) {
	p := publisher{startTime: time.Now(), ackSamples: []float64{missingMilliseconds}}
	p.handleReply("0", nil) // The "no responders" status has no body.
	p.handleReply("0", []byte(`{"error":{"code":503},"seq":0}`))
	require.Zero(t, p.ackedCount)
	p.handleReply("0", []byte(`{"seq":1}`))
	p.handleReply("0", []byte(`{"seq":1,"duplicate":true}`))
	require.Equal(t, 1, p.ackedCount)
}

func TestTableGivesNoRatioForAnUnfinishedResume(t *testing.T) {
	makeRow := func(system string, streamsPerCore float64, resumeSamples ...float64) row {
		return row{system, result{StreamsPerCore: streamsPerCore}, result{Resume: summarizeSamples(resumeSamples)}}
	}
	var output strings.Builder
	require.NoError(t, printTable(&output, job{}, []row{
		makeRow("baton", 100, 400, 300), makeRow("finished", 20, 8000, 5000), makeRow("unfinished", 10, missingMilliseconds, 6000),
	}))
	require.Regexp(t, `\nfinished +2 +5000/8000 +20\.0x +20\.0 +5\.0x`, output.String())
	require.Regexp(t, `\nunfinished +2 +6000/missing +- +10\.0 +10\.0x`, output.String())
}
