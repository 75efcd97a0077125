package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"slices"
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
	// The clip has 6 Mbps, with a keyframe of 312 KB every 2 s, in messages of SRT's usual size.
	comparisonFrameRate, comparisonKeyframeInterval = 30, 60
	messageBytes, keyframeMessages, groupMessages   = 1316, 237, 1140
	comparisonSeconds, comparisonWarmUpSeconds      = 40, 3
	// A frame is lost if any byte of it is missing comparisonDrainTime after the last one was sent.
	comparisonDrainTime = 5 * time.Second
)

// comparedTransport is a running sender and receiver.
type comparedTransport struct {
	input  io.Writer
	output io.Reader
}

type comparedLink struct {
	name   string
	modems []modem
	// runSecond, if set, is called at the start of each second.
	runSecond     func(n *uplinkNetwork, second int)
	hasCompetitor bool
}

// scheduleFault applies fault to a modem from startSecond until endSecond.
func scheduleFault(modemIndex, startSecond, endSecond int, fault pathFault) func(*uplinkNetwork, int) {
	return func(n *uplinkNetwork, second int) {
		switch second {
		case startSecond:
			n.setFault(modemIndex, fault)
		case endSecond:
			n.setFault(modemIndex)
		}
	}
}

func limitUDP(megabitsPerSecond float64) pathFault {
	policer := &packetnet.Bottleneck{BitsPerSecond: 1e6 * megabitsPerSecond, MaxQueueDelay: 20 * time.Millisecond}
	return func(path *packetnet.Path, _ int, isUplink bool) {
		if isUplink {
			path.UDP = &packetnet.Path{Delay: path.Delay, Bottleneck: policer}
		}
	}
}

func listComparedLinks() []comparedLink {
	const ms = time.Millisecond
	plain := func(megabitsPerSecond float64) modem {
		return modem{megabitsPerSecond: megabitsPerSecond, roundTrip: 80 * ms}
	}
	jittery := func(reorders bool) []modem {
		return []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, jitter: &packetnet.Jitter{MaxDelay: 40 * ms, Reorders: reorders}}}
	}
	rates := rand.New(rand.NewPCG(1, 2))
	return []comparedLink{
		{name: "clean", modems: []modem{plain(12)}},
		{name: "loss-1", modems: []modem{{megabitsPerSecond: 12, roundTrip: 80 * ms, lossPercent: 1}}},
		{name: "loss-3", modems: []modem{{megabitsPerSecond: 12, roundTrip: 100 * ms, lossPercent: 3}}},
		{name: "shallow", modems: []modem{{megabitsPerSecond: 9, roundTrip: 80 * ms, queueDelay: 10 * ms}}},
		{name: "distant", modems: []modem{{megabitsPerSecond: 12, roundTrip: 300 * ms, lossPercent: 0.5}}},
		{name: "shared-16", modems: []modem{plain(16)}, hasCompetitor: true},
		{name: "shared-4", modems: []modem{plain(4)}, hasCompetitor: true},
		{name: "varying", modems: []modem{plain(12)}, runSecond: func(n *uplinkNetwork, _ int) { n.bottlenecks[0].SetRate(4e6 + 16e6*rates.Float64()) }},
		{name: "jitter", modems: jittery(false)},
		{name: "reordering", modems: jittery(true)},
		{name: "drop-2s", modems: []modem{plain(12)}, runSecond: scheduleFault(0, 15, 17, dropAll)},
		{name: "udp-blocked", modems: []modem{plain(12)}, runSecond: scheduleFault(0, 15, comparisonSeconds, dropUDP)},
		{name: "udp-limited", modems: []modem{plain(12)}, runSecond: scheduleFault(0, 15, comparisonSeconds, limitUDP(2))},
		{name: "narrow", modems: []modem{plain(4.5), plain(4.5)}},
		{name: "alternating", modems: []modem{plain(10), plain(10)}, runSecond: func(n *uplinkNetwork, second int) {
			scheduleFault(0, 10, 14, dropAll)(n, second)
			scheduleFault(1, 20, 24, dropAll)(n, second)
		}},
		{name: "good-and-slow", modems: []modem{plain(12), {megabitsPerSecond: 0.5, roundTrip: 60 * ms, queueDelay: 3 * time.Second}}},
		{name: "good-and-bad", modems: []modem{plain(12), {megabitsPerSecond: 0.5, roundTrip: 300 * ms, lossPercent: 5, queueDelay: 3 * time.Second}}},
	}
}

// BenchmarkUplinkComparison sends one clip over the same packet links with `baton publish` and with
// libsrt. A frame's delay lasts until a reader on the server has all its bytes.
func BenchmarkUplinkComparison(b *testing.B) {
	for index, named := range listComparedLinks() {
		for _, transport := range []struct {
			name  string
			start func(*testing.B, *uplinkNetwork) comparedTransport
		}{
			{"auto", newBatonStarter(client.TransportAuto)},
			{"tcp", newBatonStarter(client.TransportTCP)},
			{"srt", newSRTStarter("tsbpdmode=0&tlpktdrop=0")},
			{"srt-latency", newSRTStarter(fmt.Sprintf("latency=%d", 4*named.modems[0].roundTrip.Milliseconds()))},
		} {
			b.Run(named.name+"/"+transport.name, func(b *testing.B) {
				link := listComparedLinks()[index]
				network := startUplinkNetwork(b, link.modems...)
				link.measureTransport(b, network, transport.start(b, network))
			})
		}
	}
}

func (l comparedLink) measureTransport(b *testing.B, network *uplinkNetwork, running comparedTransport) {
	clip, competitorBytes := newTrackedClip(), new(atomic.Int64)
	go clip.receiveFrames(running.output)
	if l.hasCompetitor {
		startBulkUpload(b, network, competitorBytes)
	}
	startTime := time.Now()
	go clip.sendFrames(running.input, startTime)
	for second := range comparisonSeconds {
		if l.runSecond != nil {
			l.runSecond(network, second)
		}
		time.Sleep(time.Until(startTime.Add(time.Duration(second+1) * time.Second)))
	}
	b.ReportMetric(float64(clip.receivedBytes.Load())*8e-6/comparisonSeconds, "Mbit/s")
	b.ReportMetric(float64(competitorBytes.Load())*8e-6/comparisonSeconds, "other-flow-Mbit/s")
	time.Sleep(comparisonDrainTime)
	clip.reportDelays(b, startTime)
}

// trackedClip has messages that start with the index of their frame. Without MPEG-TS's sync byte, the
// agent holds none of them back.
type trackedClip struct {
	frames        [][]byte
	receivedBytes atomic.Int64

	mutex        sync.Mutex
	missingBytes []int
	arrivalTimes []time.Time
}

func newTrackedClip() *trackedClip {
	c := &trackedClip{}
	// The clip is a second longer than the counted part, because a sender may hold back its last frames.
	for index := range (comparisonSeconds + 1) * comparisonFrameRate {
		position, messageCount := index%comparisonKeyframeInterval, keyframeMessages
		if position > 0 {
			const otherMessages, otherFrames = groupMessages - keyframeMessages, comparisonKeyframeInterval - 1
			messageCount = position*otherMessages/otherFrames - (position-1)*otherMessages/otherFrames
		}
		message := make([]byte, messageBytes)
		binary.BigEndian.PutUint32(message, uint32(2*index))
		c.frames, c.missingBytes = append(c.frames, bytes.Repeat(message, messageCount)), append(c.missingBytes, messageCount*messageBytes)
	}
	c.arrivalTimes = make([]time.Time, len(c.frames))
	return c
}

func getFrameTime(startTime time.Time, index int) time.Time {
	return startTime.Add(time.Duration(index) * time.Second / comparisonFrameRate)
}

// sendFrames drops nothing while input blocks, as an encoder with an unlimited buffer.
func (c *trackedClip) sendFrames(input io.Writer, startTime time.Time) {
	for index, frame := range c.frames {
		time.Sleep(time.Until(getFrameTime(startTime, index)))
		if _, err := input.Write(frame); err != nil {
			return
		}
	}
}

func (c *trackedClip) receiveFrames(output io.Reader) {
	for message := make([]byte, messageBytes); ; {
		if _, err := io.ReadFull(output, message); err != nil {
			return
		}
		index := binary.BigEndian.Uint32(message) / 2
		c.receivedBytes.Add(messageBytes)
		c.mutex.Lock()
		c.missingBytes[index], c.arrivalTimes[index] = c.missingBytes[index]-messageBytes, time.Now()
		c.mutex.Unlock()
	}
}

func (c *trackedClip) reportDelays(b *testing.B, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	const endIndex = comparisonSeconds * comparisonFrameRate
	listDelays := func(startIndex int) (delays []time.Duration) {
		for index := startIndex; index < endIndex; index++ {
			if c.missingBytes[index] == 0 {
				delays = append(delays, c.arrivalTimes[index].Sub(getFrameTime(startTime, index)))
			}
		}
		return slices.Sorted(slices.Values(delays))
	}
	all, steady := listDelays(0), listDelays(comparisonWarmUpSeconds*comparisonFrameRate)
	b.ReportMetric(100-100*float64(len(all))/endIndex, "lost-%")
	if len(steady) > 0 {
		b.ReportMetric(float64(all[len(all)/2].Milliseconds()), "p50-ms")
		b.ReportMetric(float64(all[len(all)*99/100].Milliseconds()), "p99-ms")
		b.ReportMetric(float64(steady[len(steady)*99/100].Milliseconds()), "steady-p99-ms")
	}
}

func startCommand(b *testing.B, command *exec.Cmd) (input io.Writer, output io.Reader) {
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err = command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return input, output
}

func newBatonStarter(transport client.Transport) func(*testing.B, *uplinkNetwork) comparedTransport {
	return func(b *testing.B, network *uplinkNetwork) comparedTransport {
		spec := localcluster.DefaultSpec(b.TempDir())
		spec.Executable = testenv.BuildBaton(b)
		network.configureCluster(&spec)
		cluster, err := localcluster.Start(b.Context(), spec)
		require.NoError(b, err)
		b.Cleanup(cluster.Close)
		agent := network.newAgentCommand(cluster)
		if transport != client.TransportAuto {
			agent.Args = append(agent.Args, "--transport", string(transport))
		}
		input, _ := startCommand(b, agent)
		time.Sleep(2 * time.Second)
		dial := cluster.HTTPClient.Transport.(*http.Transport).DialContext
		config := client.Config{Token: cluster.Token, TLS: cluster.TLS, Dial: dial, Resolve: func(context.Context) ([]client.Endpoint, error) {
			return []client.Endpoint{{URL: cluster.Nodes[0].URL}}, nil
		}}
		reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true})
		require.NoError(b, err)
		b.Cleanup(func() { reader.Close() })
		return comparedTransport{input, reader}
	}
}

func newSRTStarter(options string) func(*testing.B, *uplinkNetwork) comparedTransport {
	return func(b *testing.B, network *uplinkNetwork) comparedTransport {
		program := testenv.RequireProgram(b, "srt-live-transmit")
		_, output := startCommand(b, newHostCommand(network.server, program, "-q", "srt://:9000?"+options, "file://con"))
		input, _ := startCommand(b, newHostCommand(network.encoder, program, "-q", "-chunk:1316", "file://con", "srt://"+uplinkServerAddress+":9000?"+options))
		time.Sleep(2 * time.Second)
		return comparedTransport{messageWriter{input}, output}
	}
}

// messageWriter makes atomic writes of whole packets, so that a lost SRT message keeps the alignment.
type messageWriter struct{ pipe io.Writer }

func (w messageWriter) Write(data []byte) (int, error) {
	for message := range slices.Chunk(data, messageBytes) {
		if _, err := w.pipe.Write(message); err != nil {
			return 0, err
		}
	}
	return len(data), nil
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
			if total.Add(int64(count)); err != nil {
				return
			}
		}
	}
	go transferBytes(sender.Write, new(atomic.Int64))
	go transferBytes(receiver.Read, receivedBytes)
}
