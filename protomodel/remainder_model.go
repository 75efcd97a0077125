package main

// Model R: the remainder of a fenced direct session (V6). Its node lists and writes it at any later time, while
// the stream is deleted and its name is reused. Each change of the stream's record is one step with a new epoch.

// The stream was deleted at epoch 1, and the session has resumed at remainderSessionEpoch.
const remainderSessionEpoch, remainderEpochCount = 2, 6

const (
	readableAfterDeletion = "input from before a deletion is readable after it"
	lostRemainder         = "a remainder was deleted without a deletion of its stream"
)

var (
	noV6Deletion       = defineOption("noV6Deletion")
	obsoleteByFlag     = defineOption("obsoleteByFlag")
	epochAtListing     = defineOption("epochAtListing")
	writeBeforeListing = defineOption("writeBeforeListing")
)

type remainderConfig struct{ Options }

type remainderState struct {
	// These are the fields of the stream's record.
	epoch, deletionEpoch uint8
	isDeleted            bool
	// hasChecked is set once the node has read a record that shows no deletion of its session.
	hasChecked bool
	// entryEpoch is that of the entry in the list of remainders, or 0. trimEpoch is the trim position of that list.
	entryEpoch, trimEpoch uint8
	isWritten, isTrimmed  bool
}

func (*remainderConfig) CreateInitialState() remainderState {
	return remainderState{epoch: remainderSessionEpoch, deletionEpoch: 1}
}

func (*remainderConfig) Canonicalize(state remainderState) remainderState { return state }

func (config *remainderConfig) isObsolete(state *remainderState) bool {
	switch {
	case state.entryEpoch <= state.trimEpoch:
		return true
	case config.Has(noV6Deletion):
		return false
	case config.Has(obsoleteByFlag):
		return state.isDeleted
	default:
		return state.entryEpoch < state.deletionEpoch
	}
}

func (config *remainderConfig) EmitSuccessors(state *remainderState, emit func(Step, remainderState)) {
	emitIf := func(isEnabled bool, description string, apply func(next *remainderState)) {
		if next := *state; isEnabled {
			apply(&next)
			emit(Step{description + " at epoch %d", int(next.epoch), 0, 0}, next)
		}
	}
	emitIf(state.epoch < remainderEpochCount, "a session begins", func(next *remainderState) { next.epoch, next.isDeleted = state.epoch+1, false })
	emitIf(state.epoch < remainderEpochCount, "the stream is deleted", func(next *remainderState) {
		next.epoch, next.deletionEpoch, next.isDeleted = state.epoch+1, state.epoch+1, true
	})
	emitIf(true, "the list is trimmed", func(next *remainderState) { next.trimEpoch = state.deletionEpoch })
	emitIf(state.epoch > remainderSessionEpoch && state.deletionEpoch < remainderSessionEpoch, "the fenced node reads the record", func(next *remainderState) { next.hasChecked = true })
	emitIf(state.hasChecked && state.entryEpoch == 0, "it lists the remainder", func(next *remainderState) {
		next.entryEpoch = remainderSessionEpoch
		if config.Has(epochAtListing) {
			next.entryEpoch = state.epoch
		}
	})
	emitIf(state.entryEpoch != 0 || state.hasChecked && config.Has(writeBeforeListing), "it writes the remainder", func(next *remainderState) { next.isWritten = true })
	emitIf(state.isWritten && config.isObsolete(state), "repair trims the remainder", func(next *remainderState) { next.isTrimmed = true })
}

func (config *remainderConfig) CheckState(state *remainderState) string {
	switch isSessionDeleted := state.deletionEpoch > remainderSessionEpoch; {
	case isSessionDeleted && state.isWritten && !state.isTrimmed && !config.isObsolete(state):
		return readableAfterDeletion
	case !isSessionDeleted && state.isTrimmed:
		return lostRemainder
	default:
		return ""
	}
}
