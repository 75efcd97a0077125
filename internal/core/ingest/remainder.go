package ingest

import (
	"math"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Remainders is the part of the lease layer that lists the remainders of direct sessions.
type Remainders interface {
	AddRemainder(stream string, epoch protocol.Epoch, done func(error))
	ListRemainders(stream string, after protocol.Epoch, done func([]record.LiveLog, error))
	TrimRemainders(stream string, deletionEpoch protocol.Epoch, done func(error))
}

// CreateRemainder lists a remainder for the unacked chunks of a direct session that can no longer write to stream.
// epoch is one at which that session has resumed. The chunks are contiguous, and only their headers are read.
// done gets the number of them that the stream has after all. If that is all of them, nothing is listed.
// The error has protocol.CodeNotFound if a deletion covers them, and is retryable otherwise.
func (s *Service) CreateRemainder(stream string, epoch protocol.Epoch, chunks []protocol.Chunk, done func(storedCount int, err error)) {
	s.ResolveRecord(stream, func(chosen record.Record, err error) {
		switch {
		case err != nil:
			done(0, protocol.Errorf(protocol.CodeUnavailable, "the record of stream %q could not be read: %v", stream, err))
		case !chosen.Exists() || chosen.HasDeletedEpoch(epoch):
			done(0, newDeletedEpochError(stream, epoch))
		default:
			s.countStoredChunks(stream, max(chosen.SealedEnd, chosen.SessionStart), chunks, 0, func(storedCount int) {
				switch {
				case storedCount == len(chunks):
					done(storedCount, nil)
				case !s.env.HasMinRelease(topology.Release5): // Repair on a node of release 4 would delete the log.
					done(0, protocol.Errorf(protocol.CodeUnavailable, "a remainder of stream %q needs the minimum release %d", stream, topology.Release5))
				default:
					s.lease.AddRemainder(stream, epoch, func(err error) { done(storedCount, err) })
				}
			})
		}
	})
}

// CheckFencedSession fails with protocol.CodeTokenRevoked after a reset of the key of keyGeneration, which is 0 for a
// token, and with protocol.CodeNotFound after a deletion that covers epoch. Any other error leaves both unknown.
func (s *Service) CheckFencedSession(stream string, epoch protocol.Epoch, keyGeneration uint64, done func(error)) {
	s.readKeyState(stream, func(current uint64, snapshot lease.Snapshot, err error) {
		current = max(current, snapshot.Record.GetMinKeyGeneration())
		switch {
		case err != nil:
		case keyGeneration != 0 && keyGeneration < current:
			err = newRevokedKeyError(stream, keyGeneration, current)
		case snapshot.Record.HasDeletedEpoch(epoch):
			err = newDeletedEpochError(stream, epoch)
		}
		done(err)
	})
}

func newDeletedEpochError(stream string, epoch protocol.Epoch) error {
	return protocol.Errorf(protocol.CodeNotFound, "stream %q was deleted after epoch=%d", stream, epoch)
}

// countStoredChunks returns the length of the prefix of chunks that stream has below end, which is at least count.
// A recovery may have committed them without an ack. After a failed read, the remainder repeats some of them.
func (s *Service) countStoredChunks(stream string, end protocol.Offset, chunks []protocol.Chunk, count int, done func(int)) {
	if count == len(chunks) || chunks[count].End() > end {
		done(count)
		return
	}
	s.LiveLogs.Read(stream, chunks[count].Offset, min(end, chunks[len(chunks)-1].End()), func(stored []protocol.Chunk, _ error) {
		for _, chunk := range stored {
			if !hasSameContent(chunk.ChunkHeader, chunks[count].ChunkHeader) { // V6: a later session has other bytes there
				end = 0
				break
			}
			count++
		}
		if len(stored) == 0 {
			end = 0
		}
		s.countStoredChunks(stream, end, chunks, count, done)
	})
}

// RemainderSession serves one attempt to write a remainder. All its offsets are those of the stream.
type RemainderSession struct {
	*Owner
	target       Encoder
	mapping      record.LiveRange
	streamOffset protocol.Offset
}

// ConnectRemainder is Connect for a Hello with a RemainderEpoch. Writes must follow Resume.
func (s *Service) ConnectRemainder(hello Hello, encoder Encoder) *RemainderSession {
	session := &RemainderSession{target: encoder}
	session.Owner = s.Connect(Hello{
		Stream: protocol.FormatLiveLogName(hello.Stream, hello.RemainderEpoch), Attempt: hello.Attempt, ClockMilliseconds: hello.ClockMilliseconds, CannotResend: true,
		State:     ResumeState{Session: hello.State.Session, Attempt: hello.Attempt, AdmittedAt: hello.State.AdmittedAt},
		liveStart: &liveStart{streamEpoch: hello.RemainderEpoch, offset: hello.AckedOffset},
	}, (*remainderEncoder)(session))
	return session
}

// Write is that of Owner.
func (r *RemainderSession) Write(chunk protocol.Chunk) {
	if chunk.End() > r.streamOffset {
		chunk.Offset = r.mapping.ConvertToLog(chunk.Offset)
		r.Owner.Write(chunk)
	}
}

// remainderEncoder is the Encoder of the Owner of a RemainderSession.
type remainderEncoder RemainderSession

func (e *remainderEncoder) Resume(state ResumeState, committed protocol.Offset) {
	e.mapping = e.chosen.Live.GetLastRange()
	e.streamOffset = e.mapping.ConvertToStream(committed)
	e.target.Resume(state, e.streamOffset)
}

func (e *remainderEncoder) Ack(committed protocol.Offset) {
	e.target.Ack(e.mapping.ConvertToStream(committed))
}

func (*remainderEncoder) UpdateState(ResumeState) {}
func (e *remainderEncoder) Close(err error)       { e.target.Close(err) }

// trimDeletedRemainders follows a deletion, and makes repair free the remainders that it covers. Repair finds one
// that is written later at its seal, and after a failure at the next scan of the shard.
func (s *Service) trimDeletedRemainders(stream string, chosen record.Record) {
	s.lease.ListRemainders(stream, 0, func(logs []record.LiveLog, _ error) {
		for _, log := range logs {
			if chosen.HasDeletedEpoch(log.Epoch) {
				s.TrimStream(protocol.FormatLiveLogName(stream, log.Epoch), math.MaxUint64, func(error) {})
			}
		}
		if len(logs) > 0 {
			s.lease.TrimRemainders(stream, chosen.DeletionEpoch, func(error) {})
		}
	})
}
