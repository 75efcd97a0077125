package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// warningLog collects the first warnings of a node.
type warningLog chan string

func (w warningLog) Write(line []byte) (int, error) {
	select {
	case w <- strings.ReplaceAll(string(line), `\"`, `"`):
	default:
	}
	return len(line), nil
}

func (w warningLog) configureNode(config *Config) {
	config.Logger = slog.New(slog.NewTextHandler(w, nil))
}

func TestInvalidCertificateIsRefused(t *testing.T) {
	t.Parallel()
	cluster, otherCluster := newTestCluster(t), newTestCluster(t)
	for expectedWarning, replaceCertificate := range map[string]func(*Config){
		`certificate belongs to node "c/1", expected "b/1"`: func(config *Config) { config.TLS = cluster.newTLSConfig(cluster.authority, "c/1") },
		"unknown authority": func(config *Config) { config.TLS = cluster.newTLSConfig(otherCluster.authority, "b/1") },
	} {
		for _, isValidNodeDialing := range []bool{true, false} {
			warnings := make(warningLog, 1)
			valid, invalid := cluster.newNode("a/1", warnings.configureNode), cluster.newNode("b/1", replaceCertificate)
			if isValidNodeDialing {
				startWithOneDialer(valid, invalid)
			} else {
				startWithOneDialer(invalid, valid)
			}
			valid.sendMessage(invalid, env.LaneRead, 0, nil)
			invalid.sendMessage(valid, env.LaneRead, 0, nil)
			require.Contains(t, receiveValue(t, warnings), expectedWarning)
			valid.Close()
			invalid.Close()
			require.Empty(t, valid.messages)
			require.Empty(t, invalid.messages)
		}
	}
}

func TestLostOrRemovedNodeIsDisconnectedAndRefused(t *testing.T) {
	t.Parallel()
	requireNodeIsRefused(t, topology.NodeLost)
	requireNodeIsRefused(t, topology.NodeRemoved)
}

func requireNodeIsRefused(t *testing.T, state topology.NodeState) {
	cluster, warnings := newTestCluster(t), make(warningLog, 1)
	member, lost := cluster.newNode("a/1", warnings.configureNode), cluster.newNode("b/1")
	startWithOneDialer(lost, member)
	exchangeOnEveryLane(lost, member)
	receiveValue(t, member.connects)
	lost.entry.State = state
	member.SetMap(buildMap(member, lost))
	for lane := range env.LaneCount {
		lost.sendMessage(member, lane, 0, nil)
		member.sendMessage(lost, lane, 0, nil)
	}
	require.Equal(t, lost.entry.ID, receiveValue(t, member.disconnects))
	require.Contains(t, receiveValue(t, warnings), `node "b/1" was declared lost`)
	time.Sleep(observationPeriod)
	require.Empty(t, member.messages)
	require.Empty(t, lost.messages)
	require.Empty(t, member.connects)
}

func TestInvalidPreambleClosesOnlyThatConnection(t *testing.T) {
	t.Parallel()
	warnings := make(warningLog, 1)
	node, peer := newPair(t, warnings.configureNode)
	startNodes(node, peer)
	for input, expectedWarning := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":   `magic="GET "`,
		"BATN\x00\x02\x00\x00":     "version=2",
		"BATN\x00\x01\xff\xff":     "length=65535, limit=1024",
		"BATN\x00\x01\x00\x01\xff": "cbor",
	} {
		conn, err := net.Dial("tcp", node.entry.PeerAddress)
		require.NoError(t, err)
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		_, err = io.WriteString(conn, input)
		require.NoError(t, err)
		_, err = io.ReadAll(conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		conn.Close()
		require.Contains(t, receiveValue(t, warnings), expectedWarning)
	}
	exchangeOnEveryLane(node, peer)
}

func TestResolveAdvertisedAddress(t *testing.T) {
	t.Parallel()
	remote := &net.TCPAddr{IP: net.ParseIP("127.0.0.9"), Port: 50000}
	for advertised, expected := range map[string]string{"[::]:7000": "127.0.0.9:7000", "0.0.0.0:7000": "127.0.0.9:7000", "localhost:7000": "localhost:7000", "": ""} {
		require.Equal(t, expected, resolveAdvertisedAddress(advertised, remote))
	}
}

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHandshakeMessage(&seed, hello{Boot: 1, Lane: env.LaneBulk, Generation: 2, Address: "localhost:7000"}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := readHello(bytes.NewReader(data))
		if err != nil {
			return
		}
		require.NotZero(t, decoded.Boot)
		require.Less(t, decoded.Lane, env.LaneCount)
		require.Less(t, len(decoded.Address), maxHandshakeBodyBytes)
	})
}
