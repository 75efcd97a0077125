package oracle

import (
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Conservation says that every chunk which a surviving node or publisher received is in the stream, in a listed
// remainder, still with its sender, or was deleted on request or by retention.
const Conservation Property = "conservation"

// ObserveDiscard must be called when the sender of chunks drops them without an ack of the stream.
func (s *Stream) ObserveDiscard(chunks []protocol.Chunk) {
	s.discarded = append(s.discarded, chunks...)
}

// CheckRemainderAck checks that the remainder of epoch durably has chunks, which are contiguous.
func (s *Stream) CheckRemainderAck(epoch protocol.Epoch, chunks []protocol.Chunk) {
	if len(chunks) == 0 {
		return
	}
	s.getLiveLog(epoch).checkRangeContent(protocol.OffsetRange{Start: chunks[0].Offset, End: chunks[len(chunks)-1].End()})
	if s.remainders == nil {
		s.remainders = map[protocol.Epoch][]protocol.Chunk{}
	}
	s.remainders[epoch] = append(s.remainders[epoch], chunks...)
}

// CheckConservation follows a read of the whole stream. listed is what a status reports. Other checks cover acked
// chunks, and the trims of both kinds of log. A chunk that a live log has committed may have been on air, so
// its publisher's copy does not count.
func (s *Stream) CheckConservation(listed []protocol.LiveLogStatus) {
	logEpochs, received := map[uint64]protocol.Epoch{}, slices.Clone(s.discarded)
	for _, log := range append(s.listLiveLogs(), s.listRemainders()...) {
		isListed := slices.ContainsFunc(listed, func(status protocol.LiveLogStatus) bool { return status.Epoch == log.epoch })
		if isListed && log.isDeleted() {
			s.failf(Conservation, "the live log of epoch %d is listed after a deletion", log.epoch)
		}
		for _, chunk := range slices.Concat(log.committed, s.remainders[log.epoch]) {
			received = append(received, chunk)
			if isListed {
				logEpochs[getPayloadID(chunk)] = log.epoch
			}
		}
	}
	for _, chunk := range received {
		source := s.produced[getPayloadID(chunk)]
		session := s.getLiveLog(s.findFirstEpoch(source.session))
		end, _ := session.findSessionEnd()
		if source.End() > end && logEpochs[getPayloadID(chunk)] == 0 && !session.isDeleted() {
			s.failf(Conservation, "the chunk %+v of session %04x, which ends at offset %d, is in none of the live logs %+v", source.ChunkHeader, uint16(source.session), end, listed)
		}
	}
}

// listRemainders returns, ascending, the logs in which direct sessions have committed chunks.
func (s *Stream) listRemainders() (logs []liveLog) {
	for _, epoch := range slices.Sorted(maps.Keys(s.remainders)) {
		logs = append(logs, s.getLiveLog(epoch))
	}
	return logs
}

func (l liveLog) isDeleted() bool {
	return l.stream.hasEffectiveDeletion(func(deletion *record.Record) bool { return deletion.Revision.Epoch > l.epoch })
}

// hasEffectiveDeletion also counts a deletion that no majority accepted, but on which a chosen record builds.
func (s *Stream) hasEffectiveDeletion(matches func(deletion *record.Record) bool) bool {
	return slices.ContainsFunc(s.records.proposals, func(deletion *proposal[*record.Record]) bool {
		buildsOnDeletion := func(chosen *record.Record) bool { return chosen.DeletionEpoch == deletion.ballot.Epoch }
		return deletion.value.Deleted && matches(deletion.value) && (deletion.isChosen || s.hasChosenRecord(buildsOnDeletion))
	})
}
