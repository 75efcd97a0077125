package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/clienthooks"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/link"
	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

// runBroadcaster generates the stream, and returns nil once it is flushed and ended.
func (g *generator) runBroadcaster(ctx context.Context, s *stream) error {
	err := g.clock.SleepUntil(ctx, s.Start)
	if err != nil {
		return err
	}
	recordLag := g.broadcasterLags[s.GroupIndex].RecordLag
	resolver := g.directory.newResolver(s.Client)
	config := g.newClientConfig(func() []*server {
		var lastNode *topology.Node
		s.update(func() { lastNode = s.lastNode })
		return resolver.resolve(g.clock.Now(), s.Group.ReconnectTo, lastNode)
	})
	for index := range s.Group.ListInterfaces() {
		dial := g.newDialer(s.Client, s.Group.ClientGroup, index, link.Config{Drops: s.Drops, DropMode: s.Group.DropMode, RecordLag: recordLag})
		added := client.Interface{Name: fmt.Sprintf("link%d", index), Dial: g.forceHandoffs(s, dial)}
		if g.plan.Packets.IsEnabled { // The other links carry only byte streams.
			added.DialUDP = func(ctx context.Context, address string) (net.Conn, error) { return added.Dial(ctx, "udp", address) }
		}
		config.Interfaces = append(config.Interfaces, added)
	}
	config.Transport = client.Transport(s.Group.Transport)
	publisher, err := client.NewPublisher(config, s.name, g.newPublisherOptions(s))
	if err != nil {
		return err
	}
	defer publisher.Close()
	err = s.Encoder.Run(ctx, g.clock.Start.Add(s.Start), s.ChunkCount, func(ctx context.Context, payload []byte, timestamp time.Duration, flags protocol.ChunkFlags) error {
		recordLag(g.clock.Now() - s.Start - timestamp)
		s.update(func() { s.generatedCount++ })
		return publisher.WriteChunk(ctx, payload, timestamp, flags)
	})
	if err != nil {
		return err
	}
	return publisher.End(ctx)
}

func (g *generator) newPublisherOptions(s *stream) client.PublisherOptions {
	options := client.PublisherOptions{
		MaxBufferBytes: math.MaxInt64, // Generation never waits for acks.
		OnAck:          func(offset protocol.Offset) { s.update(func() { s.history.RecordAck(offset, g.clock.Now()) }) },
		OnDisconnect:   func(err error) { s.update(func() { s.recordConnectionError(err) }) },
		OnResume: func(event client.ResumeEvent) {
			s.update(func() {
				now, node := g.clock.Now(), &g.directory.byAddress[event.Endpoint.Address].Node
				delay := s.recordResume(node, event.Attempt, event.Offset, now)
				if g.job.ReportsResumes {
					s.unreported = append(s.unreported, Resume{now, *node, event.Epoch, event.Offset, delay})
				}
			})
		},
	}
	clienthooks.AttachHooks(&options, clienthooks.Hooks{
		OnAttempt: func() { s.update(func() { s.recordAttempt(g.clock.Now()) }) },
		OnSend: func(header protocol.ChunkHeader) {
			s.update(func() { s.history.RecordSend(header.End(), g.clock.Now()) })
		},
	})
	return options
}

// runReader follows the stream, and returns nil at its end.
func (g *generator) runReader(ctx context.Context, s *stream, r *reader) error {
	err := g.clock.SleepUntil(ctx, r.Start)
	if err != nil {
		return err
	}
	r.isStarted = true
	if r.Group.StartPosition == workload.StartLive {
		s.update(func() { r.log.FirstSequence = len(s.history.AckTimes) })
	}
	resolver := g.directory.newResolver(r.Client)
	config := g.newClientConfig(func() []*server { return resolver.resolve(g.clock.Now(), workload.ReconnectNearest, nil) })
	config.Dial = g.newDialer(r.Client, r.Group.ClientGroup, 0, link.Config{RecordLag: g.readerLags[r.GroupIndex].RecordLag})
	return g.readStream(ctx, config, s.name, client.ReaderOptions{Follow: true}, &r.log, func() {})
}

// readStream records chunks in log, and returns nil at the end of the stream.
func (g *generator) readStream(ctx context.Context, config client.Config, name string, options client.ReaderOptions, log *checker.ReadLog, onChunk func()) error {
	options.Offset = log.GetStartOffset()
	options.OnDisconnect = func(err error) {
		if code := protocol.GetCode(err); code == protocol.CodeOffsetGap || code == protocol.CodeOffsetOverlap || code == protocol.CodeBadChecksum {
			log.RejectedCount++
		}
	}
	streamReader, err := client.NewReader(config, name, options)
	if err != nil {
		return err
	}
	defer streamReader.Close()
	for {
		chunk, err := streamReader.ReadChunk(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		log.RecordChunk(chunk, g.clock.Now())
		onChunk()
	}
}
