package e2e

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const (
	comparisonFrameRate = 30
	comparisonSeconds   = 40
	// The first comparisonWarmUpSeconds are reported apart. A frame is lost if any byte of it is
	// missing comparisonDrainTime after the last one was sent.
	comparisonWarmUpSeconds = 4
	comparisonDrainTime     = 10 * time.Second
)

// container divides a file into units that cross a transport unchanged.
type container struct {
	name        string
	headerBytes int
	// readUnit returns the unit's bytes, and the part of them that is video, if any.
	readUnit func(*bufio.Reader) (unit, video []byte, startsFrame bool, err error)
}

var (
	tsContainer = container{"mpegts", 0, func(input *bufio.Reader) (unit, video []byte, startsFrame bool, err error) {
		unit = make([]byte, 188)
		_, err = io.ReadFull(input, unit)
		if binary.BigEndian.Uint16(unit[1:])&0x1fff != 0x100 {
			return unit, nil, false, err
		}
		return unit, unit, unit[1]&0x40 != 0, err
	}}
	flvContainer = container{"flv", 13, func(input *bufio.Reader) (unit, video []byte, startsFrame bool, err error) {
		header, err := input.Peek(4)
		if err != nil {
			return nil, nil, false, err
		}
		unit = make([]byte, 15+binary.BigEndian.Uint32(header)&0xffffff)
		_, err = io.ReadFull(input, unit)
		if unit[0] != 9 || unit[12] != 1 {
			return unit, nil, false, err
		}
		return unit, unit[16 : len(unit)-4], true, err
	}}
)

// comparedTransport is a running sender and receiver. getServerCPU may stop the receiver.
type comparedTransport struct {
	input        io.Writer
	output       io.Reader
	getServerCPU func() time.Duration
}

// BenchmarkUplinkComparison sends one 6 Mbps clip over the same packet links with `baton publish`,
// libsrt and nginx-rtmp. A frame's delay lasts until a reader on the server has all its bytes.
func BenchmarkUplinkComparison(b *testing.B) {
	const ms = time.Millisecond
	type outage struct{ modemIndex, startSecond, endSecond int }
	for _, link := range []struct {
		name          string
		modems        []modem
		outages       []outage
		hasCompetitor bool
		// udpPath applies from second 15 on.
		udpPath *packetnet.Path
	}{
		{name: "clean", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms}}},
		{name: "loss-1", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, lossPercent: 1}}},
		{name: "loss-3", modems: []modem{{megabitsPerSecond: 12, roundTrip: 100 * ms, lossPercent: 3}}},
		{name: "shallow", modems: []modem{{megabitsPerSecond: 9, roundTrip: 80 * ms, queueDelay: 10 * ms}}},
		{name: "distant", modems: []modem{{megabitsPerSecond: 12, roundTrip: 300 * ms, lossPercent: 0.5}}},
		{name: "jitter", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, jitter: &packetnet.Jitter{MaxDelay: 40 * ms}}}},
		{name: "reordering", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, jitter: &packetnet.Jitter{MaxDelay: 40 * ms, Reorders: true}}}},
		{name: "udp-blocked", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, lossPercent: 1}}, udpPath: &packetnet.Path{LossRate: 1}},
		{name: "udp-limited", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, lossPercent: 1}}, udpPath: &packetnet.Path{
			Delay: 40 * ms, Bottleneck: &packetnet.Bottleneck{BitsPerSecond: 2e6, MaxQueueDelay: 20 * ms},
		}},
		{name: "drop-2s", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms}}, outages: []outage{{0, 15, 17}}},
		{name: "alternating", modems: []modem{{megabitsPerSecond: 10, roundTrip: 80 * ms}, {megabitsPerSecond: 10, roundTrip: 80 * ms}}, outages: []outage{{0, 10, 14}, {1, 20, 24}}},
		{name: "narrow", modems: []modem{{megabitsPerSecond: 4.5, roundTrip: 80 * ms}, {megabitsPerSecond: 4.5, roundTrip: 80 * ms}}},
		{name: "shared-16", modems: []modem{{megabitsPerSecond: 16, roundTrip: 80 * ms}}, hasCompetitor: true},
		{name: "shared-8", modems: []modem{{megabitsPerSecond: 8, roundTrip: 80 * ms}}, hasCompetitor: true},
		{name: "shared-lossy", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, lossPercent: 1}}, hasCompetitor: true},
	} {
		for _, transport := range []struct {
			name      string
			container container
			start     func(*testing.B, *uplinkNetwork) comparedTransport
		}{
			{"baton", tsContainer, startBatonTransport},
			{"srt", tsContainer, newSRTStarter(fmt.Sprintf("latency=%d", 4*link.modems[0].roundTrip/ms))},
			{"srt-lossless", tsContainer, newSRTStarter("tsbpdmode=0&tlpktdrop=0")},
			{"rtmp", flvContainer, startRTMPTransport},
		} {
			b.Run(link.name+"/"+transport.name, func(b *testing.B) {
				clip, network := newTrackedClip(b, transport.container), startUplinkNetwork(b, link.modems...)
				running := transport.start(b, network)
				go clip.receiveFrames(running.output)
				competitorBytes := new(atomic.Int64)
				if link.hasCompetitor {
					startBulkUpload(b, network, competitorBytes)
				}
				for _, o := range link.outages {
					time.AfterFunc(time.Duration(o.startSecond)*time.Second, func() { network.isDown[o.modemIndex].Store(true) })
					time.AfterFunc(time.Duration(o.endSecond)*time.Second, func() { network.isDown[o.modemIndex].Store(false) })
				}
				time.AfterFunc(15*time.Second, func() { network.udpPath.Store(link.udpPath) })
				startTime := time.Now()
				go clip.sendFrames(running.input, startTime)
				time.Sleep(comparisonSeconds * time.Second)
				b.ReportMetric(float64(competitorBytes.Load())*8e-6/comparisonSeconds, "other-flow-Mbit/s")
				time.Sleep(comparisonDrainTime)
				clip.reportDelays(b, startTime)
				b.ReportMetric(100*running.getServerCPU().Seconds()/comparisonSeconds, "server-cpu-%")
			})
		}
	}
}

type trackedClip struct {
	container container
	frames    [][]byte

	mutex sync.Mutex
	// frameIndexes maps each missing unit of video to its frame.
	frameIndexes  map[[sha256.Size]byte]int
	missingCounts []int
	arrivalTimes  []time.Time
}

func newTrackedClip(b *testing.B, format container) *trackedClip {
	// The clip is a second longer than the counted part, because a sender may hold back its last frames.
	encoded, err := exec.Command(testenv.RequireProgram(b, "ffmpeg"), strings.Fields(fmt.Sprintf(
		"-v error -f lavfi -i testsrc2=s=640x360:r=%d:d=%d,noise=alls=30 -c:v libx264 -preset ultrafast -g 60 -b:v 5800k -maxrate 5800k -bufsize 4000k -f %s -",
		comparisonFrameRate, comparisonSeconds+1, format.name))...).Output()
	require.NoError(b, err)
	c := &trackedClip{container: format, frames: [][]byte{bytes.Clone(encoded[:format.headerBytes])}, frameIndexes: map[[sha256.Size]byte]int{}}
	for input := bufio.NewReader(bytes.NewReader(encoded[format.headerBytes:])); ; {
		unit, video, startsFrame, err := format.readUnit(input)
		if err != nil {
			break
		}
		if startsFrame && len(c.frameIndexes) > 0 {
			c.frames = append(c.frames, nil)
		}
		last := len(c.frames) - 1
		c.frames[last] = append(c.frames[last], unit...)
		if video != nil {
			c.frameIndexes[sha256.Sum256(video)] = last
		}
	}
	c.missingCounts, c.arrivalTimes = make([]int, len(c.frames)), make([]time.Time, len(c.frames))
	for _, index := range c.frameIndexes {
		c.missingCounts[index]++
	}
	b.ReportMetric(float64(len(encoded))*8e-6/(comparisonSeconds+1), "clip-Mbps")
	b.ReportMetric(float64(len(c.frames[10*comparisonFrameRate]))/1000, "keyframe-kB")
	return c
}

func getFrameTime(startTime time.Time, index int) time.Time {
	return startTime.Add(time.Duration(index) * time.Second / comparisonFrameRate)
}

// sendFrames drops nothing while input blocks, as an encoder with an unlimited buffer.
func (c *trackedClip) sendFrames(input io.Writer, startTime time.Time) {
	for index, frame := range c.frames {
		time.Sleep(time.Until(getFrameTime(startTime, index)))
		_, err := input.Write(frame)
		if err != nil {
			return
		}
	}
}

func (c *trackedClip) receiveFrames(output io.Reader) {
	input := bufio.NewReader(output)
	for _, err := input.Discard(c.container.headerBytes); err == nil; {
		var video []byte
		_, video, _, err = c.container.readUnit(input)
		digest := sha256.Sum256(video)
		c.mutex.Lock()
		if index, isMissing := c.frameIndexes[digest]; isMissing {
			delete(c.frameIndexes, digest)
			c.missingCounts[index], c.arrivalTimes[index] = c.missingCounts[index]-1, time.Now()
		}
		c.mutex.Unlock()
	}
}

func (c *trackedClip) reportDelays(b *testing.B, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	const startIndex, endIndex = comparisonWarmUpSeconds * comparisonFrameRate, comparisonSeconds * comparisonFrameRate
	listDelays := func(firstIndex, endIndex int) (delays []time.Duration) {
		for index := firstIndex; index < endIndex; index++ {
			if c.missingCounts[index] == 0 {
				delays = append(delays, c.arrivalTimes[index].Sub(getFrameTime(startTime, index)))
			}
		}
		return slices.Sorted(slices.Values(delays))
	}
	delays, warmUpDelays := listDelays(startIndex, endIndex), listDelays(0, startIndex)
	if len(warmUpDelays) > 0 {
		b.ReportMetric(float64(slices.Max(warmUpDelays).Milliseconds()), "warm-up-max-ms")
	}
	b.ReportMetric(100-100*float64(len(delays))/(endIndex-startIndex), "lost-%")
	if len(delays) > 0 {
		b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "p50-ms")
		b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "p99-ms")
	}
}

// startCommand returns a function that kills command and returns its CPU time.
func startCommand(b *testing.B, command *exec.Cmd) (input io.Writer, output io.Reader, stop func() time.Duration) {
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err = command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	stop = sync.OnceValue(func() time.Duration {
		_, _ = command.Process.Kill(), command.Wait()
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	})
	b.Cleanup(func() { stop() })
	return input, output, stop
}

func startBatonTransport(b *testing.B, network *uplinkNetwork) comparedTransport {
	spec := localcluster.DefaultSpec(b.TempDir())
	spec.Executable = testenv.BuildBaton(b)
	network.configureCluster(&spec)
	cluster, err := localcluster.Start(b.Context(), spec)
	require.NoError(b, err)
	b.Cleanup(cluster.Close)
	input, _, _ := startCommand(b, network.newAgentCommand(b, cluster))
	time.Sleep(2 * time.Second)
	config := client.Config{Servers: []string{cluster.Nodes[0].URL}, Token: cluster.Token, TLS: cluster.TLS, Dial: network.server.DialContext}
	reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true})
	require.NoError(b, err)
	b.Cleanup(func() { reader.Close() })
	initialCPU := cluster.Nodes[0].GetUsage().CPUTime
	return comparedTransport{input, reader, func() time.Duration { return cluster.Nodes[0].GetUsage().CPUTime - initialCPU }}
}

func newSRTStarter(options string) func(*testing.B, *uplinkNetwork) comparedTransport {
	return func(b *testing.B, network *uplinkNetwork) comparedTransport {
		program := testenv.RequireProgram(b, "srt-live-transmit")
		_, output, stop := startCommand(b, newHostCommand(network.server, program, "-q", "srt://:9000?"+options, "file://con"))
		input, _, _ := startCommand(b, newHostCommand(network.encoder, program, "-q", "-chunk:1316", "file://con", "srt://"+uplinkServerAddress+":9000?"+options))
		time.Sleep(2 * time.Second)
		return comparedTransport{messageWriter{input}, output, stop}
	}
}

// messageWriter makes atomic writes of whole packets, so that a lost SRT message keeps the alignment.
type messageWriter struct{ pipe io.Writer }

func (w messageWriter) Write(data []byte) (int, error) {
	for message := range slices.Chunk(data, 1316) {
		_, err := w.pipe.Write(message)
		if err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func startRTMPTransport(b *testing.B, network *uplinkNetwork) comparedTransport {
	directory := b.TempDir()
	require.NoError(b, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(`load_module /usr/lib/nginx/modules/ngx_rtmp_module.so;
daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
rtmp { access_log off; server { listen 1935; max_message 4M; application live { live on; } } }`), 0o600))
	_, _, stop := startCommand(b, newHostCommand(network.server, testenv.RequireProgram(b, "nginx"), "-p", directory, "-c", "nginx.conf", "-e", "stderr"))
	time.Sleep(time.Second)
	const url = "rtmp://" + uplinkServerAddress + "/live/news"
	formatArguments := func(input, output string) []string {
		return strings.Fields("ffmpeg -v error -probesize 32 -analyzeduration 1 -fpsprobesize 0 -i " + input + " -c copy -flush_packets 1 -f flv " + output)
	}
	_, output, _ := startCommand(b, newHostCommand(network.server, formatArguments(url, "-")...))
	input, _, _ := startCommand(b, newHostCommand(network.encoder, formatArguments("-", "-tcp_nodelay 1 "+url)...))
	time.Sleep(time.Second)
	return comparedTransport{input, output, stop}
}

// startBulkUpload runs one TCP connection as fast as it can over the first modem.
func startBulkUpload(b *testing.B, network *uplinkNetwork, receivedBytes *atomic.Int64) {
	var listener net.Listener
	require.NoError(b, network.server.Run(func() (err error) {
		listener, err = net.Listen("tcp", uplinkServerAddress+":0")
		return err
	}))
	defer listener.Close()
	sender, err := network.encoder.DialContext(b.Context(), "tcp", listener.Addr().String())
	require.NoError(b, err)
	receiver, err := listener.Accept()
	require.NoError(b, err)
	b.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	transferBytes := func(transfer func([]byte) (int, error), total *atomic.Int64) {
		for buffer := make([]byte, 64<<10); ; {
			count, err := transfer(buffer)
			total.Add(int64(count))
			if err != nil {
				return
			}
		}
	}
	go transferBytes(sender.Write, new(atomic.Int64))
	go transferBytes(receiver.Read, receivedBytes)
}
