package client

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

// ResumeEvent describes a completed takeover.
type ResumeEvent struct {
	Node     string
	Endpoint Endpoint
	Epoch    protocol.Epoch
	// Offset is the committed offset, from which the stream continues.
	Offset  protocol.Offset
	Attempt uint32
}

// PublisherStatus is a snapshot of a Publisher.
type PublisherStatus struct {
	// IsConnected is set from a Resume until that connection ends.
	IsConnected bool
	// LastResume is the zero value before the first takeover.
	LastResume  ResumeEvent
	AckedOffset protocol.Offset
	// AckedBytes counts the bytes acked to this Publisher.
	AckedBytes   int64
	UnackedBytes int64
	// UnackedDuration is the time since the oldest unacked byte was written.
	UnackedDuration time.Duration
	// LiveDelay is the age of the oldest byte that live readers wait for. Only PublisherOptions.LiveFirst makes it
	// less than UnackedDuration.
	LiveDelay    time.Duration
	IsBufferFull bool
	// IsBacklogFull is set while writes block for PublisherOptions.MaxBacklog.
	IsBacklogFull bool
	// RecommendedBitsPerSecond is the rate of writes at which the backlog clears and stays small, or 0
	// while no limit is known. It counts all tracks and their container. An encoder should follow it
	// every second, up to its own maximum.
	RecommendedBitsPerSecond int64
	// UplinkBitsPerSecond is the sum over Paths. While UnackedDuration grows it is all that the uplink
	// and the node accept, and an encoder catches up only at a bitrate below it.
	UplinkBitsPerSecond int64
	// Paths has an entry for each of Config.Interfaces, or one for the system's route.
	Paths []PathStatus
	// LastError is the latest failure since the last progress, or nil.
	LastError error
	// DiskError is set while the spool or state directory cannot be written. The Publisher then
	// keeps up to DefaultMaxBufferBytes in memory, and tries the directory again every second.
	DiskError error
	// HasSpoolGap reports that the previous Publisher of the spool directory stopped with a DiskError,
	// so what it held in memory is lost. This one delivers the spool, and then starts a new session.
	HasSpoolGap bool
	// RecoveredBytes counts the bytes, acked or not, that earlier Publishers wrote to the spool directory
	// without ending the stream. RepeatedBytes of them are a prefix of PublisherOptions.Input.
	RecoveredBytes, RepeatedBytes int64
}

// GetStatus returns the current state. It includes the backlog of an earlier run while that is being delivered.
func (p *Publisher) GetStatus() PublisherStatus {
	own := p.getOwnStatus()
	predecessor := p.predecessor.Load()
	if predecessor == nil {
		return own
	}
	status := predecessor.getOwnStatus()
	status.AckedBytes, status.UnackedBytes = status.AckedBytes+own.AckedBytes, status.UnackedBytes+own.UnackedBytes
	status.IsBufferFull, status.IsBacklogFull, status.DiskError = own.IsBufferFull, own.IsBacklogFull, own.DiskError
	status.HasSpoolGap, status.RecoveredBytes = false, 0
	return status
}

func (p *Publisher) getOwnStatus() PublisherStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.status
	status.AckedOffset, status.UnackedBytes, status.IsBufferFull = p.session.AckedOffset, p.countUnackedBytes(), p.isBufferFull()
	status.UnackedDuration, status.Paths = p.getUnackedDuration(), p.listPaths()
	liveBytes, liveDelay := p.getLiveBacklog()
	status.LiveDelay, status.IsBacklogFull, status.RecommendedBitsPerSecond = liveDelay, p.isBacklogFull(), p.advisor.RecommendBitrate(liveBytes, liveDelay)
	for _, path := range status.Paths {
		status.UplinkBitsPerSecond += path.BitsPerSecond
	}
	return status
}
