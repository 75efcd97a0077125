package main

// Model A: the segment layer and takeover over a 3-acceptor register with intact acceptor disks.
//
// A sent request can be delivered at any later time, repeatedly, or never. Its reply is recorded on
// delivery; a delayed reply is equivalent to a paused receiver. A Prepare or Fence with a lost reply
// only disables transitions, so it is omitted. Readers are eager: CheckState reads all that S6 permits.
//
// Proposer p creates record and segment 2p+1 (takeover) and 2p+2 (roll or seal). ID 0 means none.

import (
	"math/bits"
	"slices"
)

const (
	maxProposers = 4
	maxIDs       = 2*maxProposers + 1
	maxNodes     = 4
	maxChunks    = 3
)

type segmentConfig struct {
	Options
	Epochs                                      []uint8 // epoch of each proposer
	NodeCount, ReplicaCount                     int     // the write quorum is always 2
	ChunkCount, RestartCount, RollCount         uint8
	BufferedWrites, Deletion, Watermarks, Kinds bool // Kinds adds resume and expiry to new-session takeovers
	Witness                                     bool // adds restarts of the process alone; see segment_witness.go
	SlowTails                                   bool // lets a recovery ignore its longest reply; see segment_tail.go
	Resends                                     bool // lets a recovery take the tail's payloads from its encoder; see segment_tail.go
	Retries                                     bool // lets a proposer retry an earlier proposal; see segment_retry.go
}

type segment struct {
	replicas, restarted, lost uint8            // node bitmasks; restarted means that the boot ID differs
	start, written, committed uint8            // offsets at the writer
	content                   [maxChunks]uint8 // session<<4 | epoch label
	stored, buffered          [maxNodes]uint8  // offset bitmasks: synced, and not yet synced
	acknowledged, watermark   [maxNodes]uint8
	witnessed                 [maxNodes]uint8 // length in each node's witness
	covered                   uint8           // restarted nodes whose witness covers the boot that the segment names
	duplicates                uint8           // offsets at which a replica already had a chunk when the writer sent a new one
}

type record struct {
	session, open, sealedEnd, acceptedBy uint8            // session 0 means not proposed
	sealed                               [maxChunks]uint8 // segment ID of each offset below sealedEnd
	emptyStarts                          uint8            // start offsets of empty sealed descriptors
}

const (
	idle = iota
	preparing
	recovering
	copying
	proposed
	serving
	retried
)

const (
	newSession = iota
	resume
	expiry
)

type takeover struct {
	phase, kind, session, token, helloAcked uint8
	promises, base, target, end, cut        uint8
	replies, authoritative, maxWatermark    uint8
	lengths                                 [maxNodes]uint8
	ownRecord, ownEnd                       uint8 // the proposal that this one retries, and the end of its log
}

type segmentState struct {
	promised, accepted  [3]uint8
	fencedRank          [maxNodes]uint8
	segments            [maxIDs]segment
	records             [maxIDs]record
	proposers           [maxProposers]takeover
	observed            [maxChunks]uint8 // content that was acked or read
	restartCount, rolls uint8
	violation           uint8
}

const (
	changedContent = iota + 1
	twoWinners
	staleFence
	falseDataLoss
)

var segmentViolations = []string{"", "acked or read chunk changed content or epoch label", "two winners of one epoch",
	"obsolete expiry fenced the live segment", "Refuse(data_loss) although no data was lost"}

func countBits(mask uint8) int          { return bits.OnesCount8(mask) }
func hasBit(mask uint8, index int) bool { return mask>>index&1 == 1 }

func (config *segmentConfig) getEpoch(id uint8) uint8 { return config.getRank(id) / 2 }

// getRank orders records and segments by (epoch, version).
func (config *segmentConfig) getRank(id uint8) uint8 {
	if id == 0 {
		return 0
	}
	return config.Epochs[(id-1)/2]*2 + (id-1)%2
}

func (state *segmentState) isChosen(id uint8) bool {
	return countBits(state.records[id].acceptedBy) >= 2
}

func (segment *segment) getLength(offsets uint8) uint8 {
	return max(segment.start, uint8(bits.Len8(offsets)))
}

func getSecondHighest(values [maxNodes]uint8) uint8 {
	slices.Sort(values[:])
	return values[maxNodes-2]
}

func (config *segmentConfig) syncReplica(segment *segment, node int) {
	if segment.buffered[node] == 0 {
		return
	}
	segment.stored[node] |= segment.buffered[node]
	segment.buffered[node] = 0
	segment.acknowledged[node] = max(segment.acknowledged[node], uint8(bits.Len8(segment.stored[node])))
	if config.Witness && !config.Has(noW1BeforeAck) {
		segment.witnessed[node] = segment.acknowledged[node]
	}
}

func (record *record) getSegment(offset uint8) uint8 {
	if offset < record.sealedEnd {
		return record.sealed[offset]
	}
	return record.open
}

func (config *segmentConfig) sealOpenSegment(record *record, end uint8) {
	if record.open != 0 && end == record.sealedEnd && config.Has(keepEmptyDescriptors) {
		record.emptyStarts |= 1 << end
	}
	for ; record.sealedEnd < end; record.sealedEnd++ {
		record.sealed[record.sealedEnd] = record.open
	}
	record.open, record.acceptedBy = 0, 0
}

func (state *segmentState) observeChunk(id, offset uint8) {
	content := state.segments[id].content[offset]
	if state.observed[offset] != 0 && state.observed[offset] != content || hasBit(state.segments[id].duplicates, int(offset)) {
		state.violation = changedContent
	}
	state.observed[offset] = content
}

func (config *segmentConfig) CreateInitialState() (state segmentState) {
	state.promised, state.accepted = [3]uint8{1, 1, 0}, [3]uint8{1, 1, 0}
	state.segments[1].replicas = 1<<config.ReplicaCount - 1
	state.records[1] = record{session: 1, open: 1, acceptedBy: 7}
	state.proposers[0] = takeover{phase: serving, session: 1}
	return state
}

func (config *segmentConfig) EmitSuccessors(state *segmentState, emit func(Step, segmentState)) {
	for index := range config.Epochs {
		switch state.proposers[index].phase {
		case idle:
			if state.proposers[index-1].phase != idle {
				config.emitHello(state, index, emit)
				config.emitRetry(state, index, emit)
			}
		case retried:
		case preparing:
			config.emitPrepare(state, index, emit)
			config.emitFence(state, index, emit)
		case recovering:
			config.emitFence(state, index, emit)
			config.emitIgnoredReply(state, index, emit)
			config.emitRecovery(state, index, emit)
		default:
			config.emitRecoveryInSameEpoch(state, index, emit)
			config.emitOwnerSteps(state, index, emit)
		}
	}
	for id := uint8(1); int(id) <= 2*len(config.Epochs); id++ {
		config.emitAccept(state, id, emit)
		for node := range config.NodeCount {
			if hasBit(state.segments[id].replicas, node) {
				config.emitReplicaSteps(state, id, node, emit)
				config.emitWitnessSteps(state, id, node, emit)
			}
		}
	}
	if state.restartCount < config.RestartCount {
		for node := range config.NodeCount {
			config.emitRestart(state, node, func(step Step, next segmentState) { config.emitWitnessOutcomes(state, node, step, next, emit) })
		}
	}
}

func (config *segmentConfig) emitHello(state *segmentState, index int, emit func(Step, segmentState)) {
	next := *state
	next.proposers[index] = takeover{phase: preparing, kind: newSession, session: uint8(index + 1)}
	emit(Step{"p%d: Hello, new session", index, 0, 0}, next)
	for id := uint8(1); config.Kinds && int(id) <= 2*index; id++ {
		owner, segment := &state.proposers[(id-1)/2], &state.segments[id]
		if segment.replicas == 0 || config.getEpoch(id) >= config.Epochs[index] {
			continue
		}
		next.proposers[index] = takeover{phase: preparing, kind: expiry, token: id, target: id}
		emit(Step{"p%d: expiry of segment %d", index, int(id), 0}, next)
		if owner.phase == serving && state.isChosen(id) {
			next.proposers[index] = takeover{phase: preparing, kind: resume, session: owner.session, token: id, target: id}
			if config.Has(checkDataLoss) {
				next.proposers[index].helloAcked = segment.committed
			}
			emit(Step{"p%d: Hello, resume with the token of segment %d", index, int(id), 0}, next)
		}
	}
}

// isObsolete implements L4 for the stored record id.
func (config *segmentConfig) isObsolete(state *segmentState, proposer *takeover, id uint8) bool {
	if config.Has(noL4) || config.getRank(id) <= config.getRank(proposer.token) {
		return false
	}
	return proposer.kind == expiry || proposer.kind == resume && state.records[id].session != proposer.session
}

func (config *segmentConfig) emitPrepare(state *segmentState, index int, emit func(Step, segmentState)) {
	epoch := config.Epochs[index]
	for acceptor, id := range state.accepted {
		promised := state.promised[acceptor]
		if hasBit(state.proposers[index].promises, acceptor) || epoch < promised || epoch == promised && !config.Has(noL1Strict) ||
			config.isObsolete(state, &state.proposers[index], id) {
			continue
		}
		next := *state
		proposer := &next.proposers[index]
		next.promised[acceptor] = epoch
		proposer.promises |= 1 << acceptor
		if config.getRank(id) > config.getRank(proposer.base) && (!config.Has(noL1Highest) || proposer.base == 0) {
			proposer.base = id
		}
		if countBits(proposer.promises) == 2 {
			proposer.phase, proposer.promises, proposer.token = recovering, 0, 0
			if open := state.records[proposer.base].open; open != proposer.target {
				proposer.target = open
				if !config.Has(noRefence) {
					proposer.replies, proposer.authoritative, proposer.maxWatermark, proposer.lengths = 0, 0, 0, [maxNodes]uint8{}
				}
			}
			for other := range config.Epochs {
				if other != index && config.Epochs[other] == epoch && state.proposers[other].phase >= recovering {
					next.violation = twoWinners
				}
			}
		}
		emit(Step{"p%d: Prepare(%d) promised by acceptor %d", index, int(epoch), acceptor}, next)
	}
}

func (config *segmentConfig) emitFence(state *segmentState, index int, emit func(Step, segmentState)) {
	id := state.proposers[index].target
	for node := range config.NodeCount {
		if !hasBit(state.segments[id].replicas, node) || hasBit(state.proposers[index].replies, node) {
			continue
		}
		next := *state
		proposer, segment, rank := &next.proposers[index], &next.segments[id], config.getRank(id)
		if config.Has(fenceByEpoch) {
			rank |= 1
		}
		if !config.Has(noS3Unseen) || segment.stored[node]|segment.buffered[node] != 0 {
			next.fencedRank[node] = max(next.fencedRank[node], rank)
		}
		if !config.Has(noS3Sync) {
			config.syncReplica(segment, node)
		}
		proposer.replies |= 1 << node
		proposer.lengths[node] = segment.getLength(segment.stored[node] | segment.buffered[node])
		proposer.maxWatermark = max(proposer.maxWatermark, segment.watermark[node])
		if !hasBit(segment.restarted, node) || config.matchesWitness(segment, node) || config.Has(noS3Authoritative) {
			proposer.authoritative |= 1 << node
		}
		if live := state.records[config.getLatestChosen(state)].open; config.Has(checkStaleFence) && proposer.kind == expiry &&
			config.getRank(live) > config.getRank(id) && hasBit(state.segments[live].replicas, node) &&
			state.fencedRank[node] < config.getRank(live) && next.fencedRank[node] >= config.getRank(live) {
			next.violation = staleFence
		}
		emit(Step{"p%d: Fence of segment %d at node %d", index, int(id), node}, next)
	}
}

func (config *segmentConfig) emitRecovery(state *segmentState, index int, emit func(Step, segmentState)) {
	proposer := &state.proposers[index]
	old, start := &state.segments[proposer.target], state.records[proposer.base].sealedEnd
	required := config.ReplicaCount - 1
	if config.Has(noS4Quorum) {
		required--
	}
	if proposer.target != 0 && countBits(proposer.authoritative) < required && proposer.replies != old.replicas {
		return
	}
	end, cut := max(start, slices.Max(proposer.lengths[:])), start
	if !config.Has(noS4CutLength) {
		cut = max(cut, getSecondHighest(proposer.lengths))
	}
	if !config.Has(noS4CutWatermark) {
		cut = max(cut, proposer.maxWatermark)
	}
	if config.Has(noS4Tail) || cut > end {
		end = cut
	} else if config.Has(noS4Copy) {
		cut = end
	}
	if config.omitsEarlyData(proposer) && end >= proposer.ownEnd {
		cut, end = proposer.ownEnd, proposer.ownEnd
	}
	if proposer.helloAcked > end {
		promised := state.promised
		slices.Sort(promised[:])
		if config.Has(unconfirmedDataLoss) || promised[1] <= config.Epochs[index] {
			next := *state
			next.violation = falseDataLoss
			emit(Step{"p%d: Refuse(data_loss), acked %d, end %d", index, int(proposer.helloAcked), int(end)}, next)
		}
		return
	}
	created := segment{start: cut, written: end, committed: cut}
	isRebuilt := config.rebuildTail(state, index, &created)
	if isRebuilt {
		config.emitTailCopies(state, index, &created, emit)
	}
	for offset := cut; offset < end; offset++ {
		if !hasBit(old.getStoredOffsets(), int(offset)) {
			return // no replica can supply the tail
		}
		created.content[offset] = old.content[offset]
		if config.Has(noS4Labels) {
			created.content[offset] = old.content[offset]&0xf0 | config.Epochs[index]
		}
	}
	config.emitTailCopies(state, index, &created, emit)
}

// emitTailCopies opens created, which has the recovered tail, on each replica set.
func (config *segmentConfig) emitTailCopies(state *segmentState, index int, created *segment, emit func(Step, segmentState)) {
	proposer, cut, end := &state.proposers[index], created.start, created.written
	for created.replicas = range uint8(1) << config.NodeCount {
		if countBits(created.replicas) == config.ReplicaCount {
			next := *state
			next.segments[2*index+1].openWriter(created)
			next.proposers[index] = takeover{phase: copying, kind: proposer.kind, session: proposer.session, base: proposer.base, cut: cut, end: end}
			emit(Step{"p%d: recover, cut %d, end %d", index, int(cut), int(end)}, next)
		}
	}
}

func (config *segmentConfig) emitOwnerSteps(state *segmentState, index int, emit func(Step, segmentState)) {
	proposer, first := &state.proposers[index], uint8(2*index+1)
	hasRolled, current := state.records[first+1].session != 0, first
	if hasRolled {
		current = state.records[first+1].open
	}
	if proposer.phase == copying && (proposer.cut == proposer.end || config.Has(noS4Durable) ||
		getSecondHighest(state.segments[first].acknowledged) >= proposer.end) {
		next := *state
		record := &next.records[first]
		*record = state.records[proposer.base]
		config.sealOpenSegment(record, proposer.cut)
		record.open = first
		if proposer.kind == expiry {
			config.sealOpenSegment(record, proposer.end)
		} else {
			record.session = proposer.session
		}
		next.proposers[index].phase, next.proposers[index].base, next.proposers[index].cut = proposed, 0, 0
		emit(Step{"p%d: propose record %d", index, int(first), 0}, next)
	}
	if proposer.kind == expiry {
		return
	}
	if proposer.phase == proposed && !hasRolled && (state.isChosen(first) || config.Has(noAcceptAfterChosen)) {
		next := *state
		next.proposers[index] = takeover{phase: serving, session: proposer.session}
		next.segments[first].committed = proposer.end
		for offset := range proposer.end {
			next.observeChunk(state.records[first].getSegment(offset), offset)
		}
		emit(Step{"p%d: reply Accept(offset %d) to the encoder", index, int(proposer.end), 0}, next)
	}
	if written := state.segments[current].written; current != 0 && written < config.ChunkCount && (proposer.phase == serving || proposer.kind == resume) {
		next := *state
		next.segments[current].content[written] = proposer.session<<4 | config.Epochs[index]
		next.segments[current].duplicates |= state.segments[current].getStoredOffsets() & (1 << written)
		next.segments[current].written++
		emit(Step{"p%d: send chunk %d of segment %d", index, int(written), int(current)}, next)
	}
	for id := first; id <= first+1 && proposer.phase == serving; id++ {
		segment := &state.segments[id]
		durable := getSecondHighest(segment.acknowledged)
		if config.Has(noS2Quorum) {
			durable = slices.Max(segment.acknowledged[:])
		}
		if durable > segment.committed && (id == current || config.Has(noS5Stop)) && (state.isChosen(id) || config.Has(noS2Chosen)) {
			next := *state
			next.observeChunk(id, segment.committed)
			next.segments[id].committed++
			emit(Step{"p%d: commit and ack chunk %d of segment %d", index, int(segment.committed), int(id)}, next)
		}
	}
	if !hasRolled && state.rolls < config.RollCount && (proposer.phase == serving || proposer.phase == proposed && config.Has(noL2OneInFlight)) {
		config.emitRoll(state, index, emit)
	}
}

func (config *segmentConfig) emitRoll(state *segmentState, index int, emit func(Step, segmentState)) {
	first := uint8(2*index + 1)
	old := &state.segments[first]
	end := old.committed
	if config.Has(noS5SealAtCommitted) {
		end = old.written
	}
	next := *state
	next.rolls++
	next.records[first+1] = state.records[first]
	config.sealOpenSegment(&next.records[first+1], end)
	emit(Step{"p%d: propose record %d, seal at %d", index, int(first + 1), int(end)}, next)
	next.records[first+1].open = first + 1
	for replicas := range uint8(1) << config.NodeCount {
		if countBits(replicas) == config.ReplicaCount {
			next.segments[first+1] = segment{replicas: replicas, start: end, committed: end, written: old.written}
			copy(next.segments[first+1].content[end:], old.content[end:])
			emit(Step{"p%d: propose record %d, roll at %d", index, int(first + 1), int(end)}, next)
		}
	}
}

func (config *segmentConfig) emitAccept(state *segmentState, id uint8, emit func(Step, segmentState)) {
	for acceptor, stored := range state.accepted {
		if state.records[id].session == 0 || stored == id ||
			config.getEpoch(id) < state.promised[acceptor] && !config.Has(noL2Promise) ||
			config.getRank(id) < config.getRank(stored) && !config.Has(noL2Version) {
			continue
		}
		next := *state
		next.accepted[acceptor] = id
		if !config.Has(acceptKeepsPromise) {
			next.promised[acceptor] = max(state.promised[acceptor], config.getEpoch(id))
		}
		next.records[id].acceptedBy = addVote(state.records[id].acceptedBy, acceptor)
		emit(Step{"record %d accepted by acceptor %d", int(id), acceptor, 0}, next)
	}
}

func (config *segmentConfig) emitReplicaSteps(state *segmentState, id uint8, node int, emit func(Step, segmentState)) {
	segment := &state.segments[id]
	length := segment.getLength(segment.stored[node] | segment.buffered[node])
	isWritable := (config.getRank(id) > state.fencedRank[node] || config.Has(noS1Fence)) && (!hasBit(segment.restarted, node) || config.Has(noS1BootID))
	for offset := length; isWritable && offset < segment.written && (offset == length || config.Has(noS1Contiguous)); offset++ {
		next := *state
		next.segments[id].buffered[node] |= 1 << offset
		if config.Has(noS1Sync) {
			next.segments[id].acknowledged[node] = offset + 1
		} else if !config.BufferedWrites {
			config.syncReplica(&next.segments[id], node)
		}
		emit(Step{"append chunk %d of segment %d at node %d", int(offset), int(id), node}, next)
	}
	if segment.buffered[node] != 0 {
		next := *state
		config.syncReplica(&next.segments[id], node)
		emit(Step{"sync segment %d at node %d", int(id), node, 0}, next)
	}
	if watermark := max(segment.start, segment.watermark[node]) + 1; config.Watermarks && watermark <= segment.committed {
		next := *state
		next.segments[id].watermark[node] = watermark
		emit(Step{"watermark %d of segment %d at node %d", int(watermark), int(id), node}, next)
	}
	// S7: a chosen record shows that the last stored offset belongs to another segment.
	for evidence := uint8(1); config.Deletion && segment.stored[node] != 0 && int(evidence) <= 2*len(config.Epochs); evidence++ {
		record, offset := &state.records[evidence], uint8(bits.Len8(segment.stored[node])-1)
		isSuperseded := offset < record.sealedEnd || config.getRank(evidence) > config.getRank(id) || config.Has(noS7Evidence)
		if state.isChosen(evidence) && record.getSegment(offset) != id && isSuperseded {
			next := *state
			next.segments[id].stored[node] &^= 1 << offset
			emit(Step{"delete chunk %d of segment %d at node %d", int(offset), int(id), node}, next)
			break
		}
	}
}

const emptyDiskFormat = "restart node %d, empty disk"

// emitRestart restarts node with an intact disk, an empty disk, or without the last chunk of one segment.
// At most one replica of each segment ever loses state, because the model has no repair.
func (config *segmentConfig) emitRestart(state *segmentState, node int, emit func(Step, segmentState)) {
	intact, bit := *state, uint8(1)<<node
	intact.restartCount++
	intact.fencedRank[node] = 0
	for id := range intact.segments {
		segment := &intact.segments[id]
		segment.restarted |= segment.replicas & bit
		segment.buffered[node], segment.watermark[node] = 0, 0
	}
	emit(Step{"restart node %d, intact disk", node, 0, 0}, intact)
	wiped, canWipe := intact, true
	for id := range intact.segments {
		if segment := &intact.segments[id]; segment.stored[node] != 0 {
			if segment.lost&^bit != 0 {
				canWipe = false
				continue
			}
			wiped.segments[id].stored[node], wiped.segments[id].lost = 0, bit
			next := intact
			next.segments[id].stored[node] &^= 1 << (bits.Len8(segment.stored[node]) - 1)
			next.segments[id].lost = bit
			emit(Step{"restart node %d, last chunk of segment %d rolled back or corrupt", node, id, 0}, next)
		}
	}
	if canWipe {
		emit(Step{emptyDiskFormat, node, 0, 0}, wiped)
	}
}

func (config *segmentConfig) getLatestChosen(state *segmentState) (latest uint8) {
	for id := uint8(1); int(id) <= 2*len(config.Epochs); id++ {
		if state.isChosen(id) && config.getRank(id) > config.getRank(latest) {
			latest = id
		}
	}
	return latest
}

// readChunks observes every chunk that S6 and L3 allow a reader to get from a replica.
func (config *segmentConfig) readChunks(state *segmentState) {
	for id := uint8(1); int(id) <= 2*len(config.Epochs); id++ {
		record, segment := &state.records[id], &state.segments[id]
		if state.isChosen(id) || record.acceptedBy != 0 && config.Has(noL3Majority) {
			for offset := range record.sealedEnd {
				state.observeChunk(record.sealed[offset], offset)
			}
		}
		for node := 0; node < config.NodeCount && segment.replicas != 0; node++ {
			limit := segment.watermark[node]
			if config.Has(noS6Watermark) {
				limit = maxChunks
			}
			for other := 0; config.Has(watermarkPerStream) && other < maxIDs; other++ {
				limit = max(limit, state.segments[other].watermark[node])
			}
			for offset := range limit {
				if hasBit(segment.stored[node], int(offset)) {
					state.observeChunk(id, offset)
				}
			}
		}
	}
}

func (config *segmentConfig) CheckState(state *segmentState) string {
	config.readChunks(state)
	if state.violation != 0 {
		return segmentViolations[state.violation]
	}
	latest := &state.records[config.getLatestChosen(state)]
	for id := range uint8(2*len(config.Epochs) + 1) {
		if session := state.records[id].session; state.isChosen(id) && session > latest.session {
			return "a replaced session was resumed"
		}
	}
	if latest.emptyStarts&(1<<latest.sealedEnd-1) != 0 {
		return "two sealed descriptors have the same key (stream, start offset)"
	}
	for offset, content := range state.observed {
		if content == 0 {
			continue
		}
		if offset > 0 && state.observed[offset-1] == 0 {
			return "gap below an acked or read chunk"
		}
		segment := &state.segments[latest.getSegment(uint8(offset))]
		if segment.content[offset] != content {
			return "acked or read chunk is not in the latest chosen log"
		}
		holders := segment.lost
		for node, stored := range segment.stored {
			holders |= stored >> offset & 1 << node
		}
		if countBits(holders) < 2 { // at most one holder is lost, so two holders imply one readable copy
			return "acked or read chunk is not durable on two replicas"
		}
	}
	return ""
}
