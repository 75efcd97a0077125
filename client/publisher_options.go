package client

import (
	"io"
	"time"

	"github.com/covey-live/baton/internal/clienthooks"
	"github.com/covey-live/baton/protocol"
)

// PublisherOptions configures a Publisher. The zero value is a good default.
type PublisherOptions struct {
	// MaxBufferBytes is the amount of unacked payload at which writes block. 0 means
	// DefaultMaxBufferBytes, or DefaultMaxSpoolBytes with either directory.
	MaxBufferBytes int64
	// SpoolDirectory, if set, holds the session and its unacked chunks instead of memory. A later
	// Publisher with the same directory resumes that session. If the session was ended or replaced
	// and had no unacked bytes, it starts a new one. Otherwise see Publisher.Close.
	// While the directory cannot be written, chunks stay in memory: see PublisherStatus.DiskError.
	SpoolDirectory string
	// Input, if set, is the file that the caller writes to the Publisher, from its first byte on. If the
	// session of the SpoolDirectory already has a prefix of it, those bytes are skipped when they are
	// written again. That includes the last finished upload, so a repetition stores nothing, and fails if the
	// stream has had another session since. NewPublisher reads the whole file, to identify it.
	Input *io.SectionReader
	// StateDirectory, if set, gets a spool of this Publisher alone, for which no send waits. Any number may share it.
	// Close exports what is unacked. After a crash, the next Publisher of the stream with one of the same Config.Servers
	// delivers it before its own input if its broadcast is still open, and otherwise exports it. With LiveFirst, it
	// exports what is left after that input has waited for 2 s. A power loss erases about the last 2 s. If the directory
	// cannot be written at the start, a MaxBufferBytes that is not 0 applies to memory. With SpoolDirectory or Input,
	// the Publisher only reports what earlier ones have left there.
	StateDirectory string
	// IsLive says that the input cannot be read again. The Publisher then retries until Timeout what it
	// otherwise takes for a wrong configuration before its first connection: an untrusted certificate,
	// the absence of all Config.Interfaces, and the refusal of a token from Config.GetToken.
	IsLive bool
	// MaxBacklog, if not 0, makes writes block while UnackedDuration exceeds it, and paces them at the
	// uplink's rate before that. It is for an encoder that lowers its bitrate when its output blocks. Writes
	// then block during an outage too, so a live encoder loses what it cannot queue. It is at least MinMaxBacklog.
	MaxBacklog time.Duration
	// LiveFirst lets new video overtake a backlog that would take over 3 s to clear, for readers with
	// ReaderOptions.Live. It needs chunks with protocol.FlagKeyframe. The Publisher keeps that video until the backlog
	// has cleared, so give it a directory: from half of MaxBufferBytes on, nothing overtakes. MaxBacklog and the
	// recommended bitrate then go by PublisherStatus.LiveDelay. The flags protocol.LiveFirstFlags are dropped.
	LiveFirst bool
	// Timeout, if not 0, stops the Publisher after this long without progress. Its error then
	// has the code of the last failure.
	Timeout time.Duration

	// The callbacks are optional. They run on several goroutines, and must neither block nor
	// call a method other than GetStatus.

	// OnResume reports that a node has taken over the stream.
	OnResume func(ResumeEvent)
	// OnAck reports each increase of the acked offset.
	OnAck func(protocol.Offset)
	// OnDisconnect reports a lost or abandoned connection, or a failed round of attempts.
	OnDisconnect func(error)
	// OnBufferFull reports a write that blocks at MaxBufferBytes.
	OnBufferFull func()
	// OnWarning reports the files of earlier Publishers in StateDirectory, and what becomes of them. The default is slog.Warn.
	OnWarning func(text string)

	hooks clienthooks.Hooks
	// isPredecessor marks a Publisher that only delivers its spool.
	isPredecessor bool
	// previousEpoch is that in which the predecessor before this one has delivered its spool.
	previousEpoch protocol.Epoch
}

func init() {
	clienthooks.AttachHooks = func(options any, hooks clienthooks.Hooks) { options.(*PublisherOptions).hooks = hooks }
	clienthooks.StopPublisher = func(publisher any, cause error) { publisher.(*Publisher).stop(cause) }
}
