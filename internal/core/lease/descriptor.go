package lease

import (
	"cmp"
	"maps"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// newDescriptorID identifies a descriptor register by its end offset, so that the key alone says
// whether the register is trimmed. Sealed segments are disjoint, so that offset is unique.
func newDescriptorID(stream string, end protocol.Offset) registerID {
	return registerID{Name: stream, Position: min(uint64(end), valuePosition-1)}
}

// CreateDescriptor implements Client.
func (s *Service) CreateDescriptor(stream string, sealed record.Descriptor, done func(error)) {
	s.startMerge(newDescriptorID(stream, sealed.End), 1, encodeValue(sealed), done)
}

// SwapDescriptor implements Client.
func (s *Service) SwapDescriptor(stream string, next record.Descriptor, done func(error)) {
	isReplaceable := func(current []byte) bool {
		return len(current) > 0 && decodeValue[record.Descriptor](current).Version+1 == next.Version
	}
	s.swapRegister(newDescriptorID(stream, next.End), encodeValue(next), next.Version, isReplaceable, done)
}

// TrimDescriptors implements Client.
func (s *Service) TrimDescriptors(stream string, start protocol.Offset, done func(error)) {
	last := newDescriptorID(stream, start)
	s.startMerge(last.withPosition(trimPosition), last.Position, nil, done)
}

// GetLocalTrimOffset returns the highest start of TrimDescriptors that this node has stored. It is a hint.
func (s *Service) GetLocalTrimOffset(stream string) protocol.Offset {
	return protocol.Offset(s.getLocalRegister(newDescriptorID(stream, 0).withPosition(trimPosition)).Revision.Version)
}

// ListDescriptors implements Client.
func (s *Service) ListDescriptors(stream string, from protocol.Offset, maxCount int, done func([]record.Descriptor, error)) {
	s.readDescriptorPage(&descriptorListing{stream: stream, cursor: from, maxCount: max(maxCount, 0), done: done})
}

// ListDescriptorsBefore implements Client.
func (s *Service) ListDescriptorsBefore(stream string, end protocol.Offset, maxCount int, done func([]record.Descriptor, error)) {
	s.readDescriptorPage(&descriptorListing{stream: stream, cursor: end, isReverse: true, maxCount: max(maxCount, 0), done: done})
}

// descriptorListing is a range read in progress.
type descriptorListing struct {
	stream    string
	cursor    protocol.Offset
	isReverse bool
	maxCount  int
	// found is ordered by distance from the first cursor.
	found []record.Descriptor
	done  func([]record.Descriptor, error)
}

// listedRegister is one descriptor register as a majority reports it.
type listedRegister struct {
	summary
	descriptor record.Descriptor
}

func (s *Service) readDescriptorPage(listing *descriptorListing) {
	pageSize := min(listing.maxCount-len(listing.found), maxListCount)
	s.startRound(&round{
		register: newDescriptorID(listing.stream, listing.cursor),
		newRequest: func(header roundHeader) env.Message {
			if listing.isReverse { // The first register above the cursor may start below it.
				return &listRequest{roundHeader: header, BelowCount: pageSize, AboveCount: 1}
			}
			return &listRequest{roundHeader: header, AboveCount: pageSize}
		},
		done: func(replies *tally) {
			err := replies.checkMajority()
			if err != nil {
				listing.done(nil, err)
				return
			}
			s.resolveDescriptorPage(listing, replies, pageSize)
		},
	})
}

// listPositions returns, ascending, the positions in the replies to a listRequest.
func (t *tally) listPositions() (positions []uint64) {
	for _, reply := range t.replies {
		if reply != nil {
			positions = slices.AppendSeq(positions, maps.Keys(reply.Listed))
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// selectPage returns the pageSize registers nearest to the cursor. Each reply lists that many of
// its acceptor's own, so an acceptor that omits one of these does not have it.
func (l *descriptorListing) selectPage(replies *tally, pageSize int) (page []listedRegister) {
	positions := replies.listPositions()
	if l.isReverse {
		slices.Reverse(positions)
	}
	for _, position := range positions {
		if len(page) == pageSize {
			break
		}
		result := replies.summarizeStates(func(reply *roundReply) register { return reply.Listed[position] })
		if descriptor := decodeValue[record.Descriptor](result.highest.Value); !l.isReverse || descriptor.Start < l.cursor {
			page = append(page, listedRegister{summary: result, descriptor: descriptor})
		}
	}
	return page
}

func (s *Service) resolveDescriptorPage(listing *descriptorListing, replies *tally, pageSize int) {
	page := listing.selectPage(replies, pageSize)
	trimOffset := protocol.Offset(replies.getTrimOffset())
	hasMore := pageSize > 0 && len(page) == pageSize
	if hasMore && listing.isReverse {
		listing.cursor = page[pageSize-1].descriptor.Start
		hasMore = listing.cursor > trimOffset
	} else if hasMore {
		listing.cursor = max(page[pageSize-1].descriptor.End, trimOffset)
	}
	page = slices.DeleteFunc(page, func(listed listedRegister) bool { return listed.descriptor.End <= trimOffset })
	s.resolveDescriptors(listing.stream, page, func(chosen []record.Descriptor, err error) {
		listing.found = append(listing.found, chosen...)
		switch {
		case err != nil:
			listing.done(nil, err)
		case hasMore && len(listing.found) < listing.maxCount:
			s.readDescriptorPage(listing)
		default:
			if listing.isReverse {
				slices.Reverse(listing.found)
			}
			listing.done(listing.found, nil)
		}
	})
}

// resolveDescriptors resolves the registers of page concurrently, and omits any trimmed meanwhile.
func (s *Service) resolveDescriptors(stream string, page []listedRegister, done func([]record.Descriptor, error)) {
	descriptors := make([]record.Descriptor, len(page))
	pendingCount := 1
	var firstErr error
	completeOne := func(err error) {
		firstErr = cmp.Or(firstErr, err)
		pendingCount--
		if pendingCount == 0 {
			done(slices.DeleteFunc(descriptors, func(descriptor record.Descriptor) bool { return descriptor.End == 0 }), firstErr)
		}
	}
	for index, listed := range page {
		if listed.isChosen {
			descriptors[index] = listed.descriptor
			continue
		}
		pendingCount++
		s.resolveValue(newDescriptorID(stream, listed.descriptor.End), listed.summary, func(chosen []byte, err error) {
			descriptors[index] = decodeValue[record.Descriptor](chosen)
			completeOne(err)
		})
	}
	completeOne(nil)
}
