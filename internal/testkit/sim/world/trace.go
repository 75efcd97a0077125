package world

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// maxTracedBytes is the size above which the trace omits the contents of a message.
const maxTracedBytes = 256 << 10

// Tracef writes a line with the current time to Config.Trace, if that is set.
func (w *World) Tracef(format string, arguments ...any) {
	if w.config.Trace != nil {
		fmt.Fprintf(w.config.Trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *World) tracePacket(outcome string, packet Packet) {
	if w.config.Trace == nil {
		return
	}
	// JSON, unlike %v, follows pointers, so the trace holds no addresses and is reproducible.
	var body []byte
	var err error
	if byteCount := env.CountQueuedBytes(packet.Message); byteCount > maxTracedBytes {
		body = fmt.Appendf(nil, "bytes=%d", byteCount)
	} else {
		body, err = json.Marshal(packet.Message)
		if err != nil {
			body = []byte(err.Error())
		}
	}
	w.Tracef("%s -> %s %s %T #%04x %s", packet.From.Node, packet.To, outcome, packet.Message, uint16(packet.RequestID), body)
}

func (w *World) newLogger(id topology.NodeID) *slog.Logger {
	if w.config.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{w, id}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

// logWriter copies the log records of a node to the trace.
type logWriter struct {
	world *World
	id    topology.NodeID
}

func (l logWriter) Write(line []byte) (int, error) {
	l.world.Tracef("%s log %s", l.id, strings.TrimSuffix(string(line), "\n"))
	return len(line), nil
}
