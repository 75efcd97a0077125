package mobile

import (
	"errors"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

const (
	// MPEG-TS adds about this much to a track of audio, and this percentage to video.
	audioOverheadBitsPerSecond, videoOverheadPercent = 50_000, 5
	minVideoBitsPerSecond                            = 100_000
)

// Status is a snapshot of a Publisher.
type Status struct {
	Connected bool
	// Stopped is set after End, Close, or a failure that no retry can fix.
	Stopped bool
	// Node is that of the last connection.
	Node                     string
	AckedBytes, UnackedBytes int64
	// BacklogMilliseconds is the age of the oldest unacked frame.
	BacklogMilliseconds int64
	// BufferFull is set while writes block.
	BufferFull bool
	// RecommendedVideoBitsPerSecond is the setting for the video encoder. Apply it every second.
	RecommendedVideoBitsPerSecond int64
	// ErrorCode and ErrorMessage describe why the Publisher has failed, or else what it is retrying.
	ErrorCode, ErrorMessage string
	// SpoolErrorMessage is set while the spool cannot be written, so that frames are only in memory.
	SpoolErrorMessage string
	// Warning is the last defect of the frames.
	Warning string
}

// GetStatus returns the current state.
func (p *Publisher) GetStatus() *Status {
	current, stopError := p.publisher.GetStatus(), p.publisher.Err()
	status := &Status{
		Connected: current.IsConnected && stopError == nil, Stopped: stopError != nil, Node: current.LastResume.Node,
		AckedBytes: current.AckedBytes, UnackedBytes: current.UnackedBytes, BacklogMilliseconds: current.UnackedDuration.Milliseconds(),
		BufferFull: current.IsBufferFull, RecommendedVideoBitsPerSecond: p.config.chooseVideoBitrate(current.RecommendedBitsPerSecond), Warning: *p.lastWarning.Load(),
	}
	failure := current.LastError
	if stopError != nil {
		failure = stopError
	}
	if failure != nil && !errors.Is(failure, client.ErrClosed) {
		status.ErrorCode, status.ErrorMessage = string(protocol.GetCode(failure)), failure.Error()
	}
	if current.DiskError != nil {
		status.SpoolErrorMessage = current.DiskError.Error()
	}
	return status
}

// chooseVideoBitrate takes client.PublisherStatus.RecommendedBitsPerSecond.
func (c *Config) chooseVideoBitrate(totalBitsPerSecond int64) int64 {
	if totalBitsPerSecond == 0 {
		return c.VideoBitsPerSecond
	}
	if c.AudioCodec != "" {
		totalBitsPerSecond -= c.AudioBitsPerSecond + audioOverheadBitsPerSecond
	}
	return min(c.VideoBitsPerSecond, max(totalBitsPerSecond*100/(100+videoOverheadPercent), minVideoBitsPerSecond))
}
