package sim

import (
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (f *injector) drawStream() *streamWorkload { return drawElement(f.Random, f.streams...) }

func (f *injector) resetConnection(*world.Node) { f.resetConnections(f.drawStream()) }

func (f *injector) resetConnections(stream *streamWorkload) {
	for _, p := range stream.listPublishers() {
		if p.connection != nil {
			p.connection.discardUplink()
			p.connection.close()
		}
		p.reconnect()
	}
}

func (f *injector) stallConnection(*world.Node) {
	for _, p := range f.drawStream().listPublishers() {
		f.detachConnection(p, true)
		p.reconnect()
	}
}

// delayHello makes a Hello, and any early data, arrive after a later attempt.
func (f *injector) delayHello(*world.Node) {
	for _, p := range f.drawStream().listPublishers() {
		for range 2 {
			f.detachConnection(p, true)
			p.reconnect()
		}
	}
}

// raceTakeovers starts up to three attempts within the duration of one takeover.
func (f *injector) raceTakeovers(*world.Node) {
	for _, p := range f.drawStream().listPublishers() {
		for range 1 + f.Random.IntN(3) {
			f.AfterFunc(f.DrawDuration(4*f.scenario.maxLinkLatency), func() {
				if !f.isStopped && !p.isStopped {
					f.detachConnection(p, false)
					p.reconnect()
				}
			})
		}
	}
}

// detachConnection leaves the publisher's connection half open: its node notices only later. With
// isStalled, the frames in flight also arrive only then.
func (f *injector) detachConnection(p *publisher, isStalled bool) {
	if detached := p.connection; detached != nil {
		p.connection, detached.isAbandoned, detached.isStalled = nil, true, isStalled
		f.scheduleReversal(func() {
			detached.resumeUplink()
			f.scheduleReversal(detached.close)
		})
	}
}

func (f *injector) startSession(*world.Node) { f.addPublisher(f.drawStream()) }

func (f *injector) addPublisher(stream *streamWorkload) {
	const maxPublisherCount = 3
	if !stream.isAbandoned && len(stream.listPublishers()) < maxPublisherCount {
		f.startPublisher(stream)
	}
}

// abandonStream loses the encoders of a stream. In half of the cases no other ever follows.
func (f *injector) abandonStream(*world.Node) {
	stream := f.drawStream()
	if stream.GetAckedOffset() == 0 {
		return
	}
	stream.isAbandoned = true
	for _, p := range stream.listPublishers() {
		p.isStopped = true
		f.detachConnection(p, false)
	}
	if f.DrawBool(0.5) {
		f.scheduleReversal(func() { stream.isAbandoned = false })
	}
}

func (f *injector) endSession(*world.Node) {
	for _, p := range f.drawStream().listPublishers() {
		p.isEndRequested = p.hasResumed
	}
}

func (f *injector) requestEnd(node *world.Node) {
	f.endStream(node, f.drawStream().Stream, 0, f.trackRequest(node))
}

func (f *injector) requestDelete(node *world.Node) {
	f.deleteStream(node, f.drawStream().Stream, 0, f.trackRequest(node))
}

func (f *injector) requestTrim(node *world.Node) {
	stream := f.drawStream().Stream
	f.trimStream(node, stream, protocol.Offset(f.Random.Uint64N(uint64(stream.GetAckedOffset())+1)), f.trackRequest(node))
}

func (f *injector) requestFullRead(node *world.Node) {
	done := f.trackRequest(node)
	f.readStream(node, f.drawStream().Stream, func(_ read.Snapshot, err error) { done(err) })
}
