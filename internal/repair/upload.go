package repair

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/machine"
	"github.com/covey-live/baton/internal/record"
)

// intentPrefix starts the versioned keys of upload intents in the register store.
const intentPrefix = "upload-intent/1/"

// uploadIntent is synced before an upload, which may complete after the purge of its segment.
// It is removed once a record that was read after the upload retains the segment, or the object is deleted.
type uploadIntent struct {
	Stream  string            `cbor:"1,keyasint"`
	Segment record.Descriptor `cbor:"2,keyasint"`
}

func (s *Service) uploadSegment(stream string, sealed record.Descriptor, done func(error)) {
	key, intent := fmt.Sprintf("%s%016x", intentPrefix, s.env.Random.Uint64()), uploadIntent{stream, sealed}
	encoded, err := cbor.Marshal(intent)
	if err != nil {
		panic(fmt.Sprintf("encode the upload intent of stream %q: %v", stream, err))
	}
	s.node.Registers.Write([]machine.KeyValue{{Key: key, Value: encoded}}, continueWith(done, func() {
		s.node.Archive.Upload(stream, sealed, func(err error) {
			if err == nil {
				s.env.Metrics.Add(archivedBytesCounter, int(sealed.End-sealed.Start))
			} else {
				s.env.Metrics.Add(archiveFailuresCounter, 1)
				s.env.Logger.Warn("archive upload failed", "stream", stream, "error", err)
			}
			s.resolveIntent(key, intent, 0)
			done(err)
		})
	}))
}

// recoverIntents resolves the uploads that an earlier boot left unresolved.
func (s *Service) recoverIntents() {
	entries, err := s.node.Registers.Scan(intentPrefix, intentPrefix+"\xff", math.MaxInt16)
	if err != nil {
		s.env.Logger.Error("reading the upload intents failed", "error", err)
	}
	for _, entry := range entries {
		var intent uploadIntent
		if err := cbor.Unmarshal(entry.Value, &intent); err != nil {
			s.env.Logger.Error("decoding an upload intent failed", "key", entry.Key, "error", err)
			continue
		}
		// The store may still be processing that boot's request.
		s.env.AfterFunc(s.getRetryDelay(0), func() { s.resolveIntent(entry.Key, intent, 0) })
	}
}

func (s *Service) resolveIntent(key string, intent uploadIntent, retryCount int) {
	finish := continueWith(func(error) {
		s.env.AfterFunc(s.getRetryDelay(retryCount), func() { s.resolveIntent(key, intent, retryCount+1) })
	}, func() {
		// After a failed write, the next boot resolves the intent again.
		s.node.Registers.Write([]machine.KeyValue{{Key: key}}, func(error) {})
	})
	s.readChosenRecord(intent.Stream, func(chosen record.Record, err error) {
		if err == nil && intent.Segment.End <= chosen.StartOffset {
			s.deleteObject(intent.Stream, intent.Segment, finish)
		} else {
			finish(err)
		}
	})
}
