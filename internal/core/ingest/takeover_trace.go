package ingest

import "time"

var takeoverStateNames = [...]string{
	statePrepare: "prepare", stateBackOff: "back_off", stateConfirmRefusal: "confirm_refusal", stateCheckKey: "check_key",
	stateRestoreHistory: "restore_history", stateRecoverLog: "recover_log", stateConfirmDataLoss: "confirm_data_loss",
	stateShortenRecord: "shorten_record", stateReadTail: "read_tail", stateWriteTail: "write_tail", statePropose: "propose", stateDone: "done",
}

// takeoverTrace sums the time that a takeover spends in each state.
type takeoverTrace struct {
	enteredAt time.Duration
	durations [len(takeoverStateNames)]time.Duration
}

// traceTransition precedes each change of state, and logs the trace at the last one.
func (t *takeover) traceTransition(next takeoverState) {
	now := t.env.Now()
	if t.transitionCount > 0 {
		t.trace.durations[t.state] += now - t.trace.enteredAt
	}
	t.trace.enteredAt = now
	if next != stateDone || t.state == stateDone {
		return
	}
	attributes := []any{"stream", t.stream, "epoch", t.epoch, "has_encoder", t.claim.Session != 0}
	for state, duration := range t.trace.durations {
		if duration >= time.Millisecond {
			attributes = append(attributes, takeoverStateNames[state]+"_ms", duration.Milliseconds())
		}
	}
	t.env.Logger.Debug("takeover ended", attributes...)
}
