package check

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/promisecheck/history"
)

// corruptions holds, for each rule, a change to the fixture that violates it.
var corruptions = map[string]func(*fixture){
	"nodes_recover":                func(f *fixture) { f.NodeFailures = []string{"exited"} },
	"running_node_is_not_erasable": func(f *fixture) { f.EraseAnswers[0].CanErase = true },
	"stream_is_readable":           func(f *fixture) { f.stream.Audits[0].IsComplete = false },
	"acked_bytes_survive":          func(f *fixture) { f.stream.Audits[0].EndOffset = 400 },
	"observed_bytes_survive":       func(f *fixture) { f.status.Reply.CommittedOffset = 600 },
	"run_commits_data":             func(f *fixture) { f.stream.Reads = nil },
	"session_finishes":             func(f *fixture) { f.moved.EndedAt = 0 },
	"agent_succeeds":               func(f *fixture) { f.agentStream.Agent.Error = "exit status 1" },
	"isolated_site_commits_nothing": func(f *fixture) {
		f.Faults = []history.Fault{{Nodes: []string{"ams/1"}, Isolation: newInterval(1.9, 2.5)}}
	},

	"resume_covers_known_bytes":      func(f *fixture) { f.moved.ResumeOffset = 100 },
	"ack_is_end_of_sent_chunk":       func(f *fixture) { f.first.Acks[1].Offset = 50 },
	"ended_covers_all_input":         func(f *fixture) { f.moved.EndOffset = 300 },
	"replaced_session_never_resumes": func(f *fixture) { f.moved.Epoch = 4 },
	"highest_attempt_wins":           func(f *fixture) { f.first.Number = 3 },
	"epochs_increase":                func(f *fixture) { f.moved.Epoch = 1 },
	"stale_owner_acks_nothing":       func(f *fixture) { f.first.Acks = append(f.first.Acks, history.Ack{At: toTime(4.5), Offset: 300}) },

	"retryable_matches_code":  func(f *fixture) { f.refused.Retryable = true },
	"final_refusal_has_cause": func(f *fixture) { f.refused.Code = "session_replaced" },
	"refusal_is_final":        func(f *fixture) { f.first.RefusedAt, f.first.Code = toTime(3.15), "stream_ended" },

	"reply_is_well_formed":         func(f *fixture) { f.audit.FormatError = "wrong checksum" },
	"read_is_contiguous":           func(f *fixture) { f.audit.Ranges = slices.Delete(f.audit.Ranges, 1, 2) },
	"chunk_never_changes":          func(f *fixture) { f.audit.Ranges[1].Epoch = 2 },
	"read_matches_input":           func(f *fixture) { f.audit.Ranges[4].Checksum = f.audit.Ranges[0].Checksum },
	"chunk_keeps_length_and_flags": func(f *fixture) { f.audit.Ranges[4].Flags = 1 },
	"one_epoch_per_range":          func(f *fixture) { f.follow.Ranges[2].Epoch, f.follow.Ranges[2].Attempt = 1, 1 },
	"read_covers_acks":             func(f *fixture) { f.audit.Ranges = f.audit.Ranges[:4] },
	"follow_stops_only_at_end":     func(f *fixture) { f.follow.Ranges = f.follow.Ranges[:3] },
	"read_error_has_cause":         func(f *fixture) { f.audit.IsComplete, f.audit.Code = false, "offset_trimmed" },
	"clip_matches_times":           func(f *fixture) { f.clip.StartTime = toTime(2.5) },

	"live_read_matches_input": func(f *fixture) { f.live.Ranges[1].Checksum++ },
	"live_read_moves_forward": func(f *fixture) { f.live.Ranges[1].Flags = 1 },
	"live_log_survives":       func(f *fixture) { f.stream.Remainders = nil },
	"replaced_session_leaves_the_air": func(f *fixture) {
		f.stream.Sessions[0].Chunks = append(f.stream.Sessions[0].Chunks, history.SourceChunk{CreatedAt: toTime(12), Offset: 400, Length: 100})
		f.moved.LiveRanges = []history.LiveRange{{StartOffset: 400, EndOffset: 500}}
	},

	"status_covers_acks":      func(f *fixture) { f.status.Reply.CommittedOffset = 300 },
	"state_is_current":        func(f *fixture) { f.status.Reply.State = "live" },
	"trim_has_cause":          func(f *fixture) { f.status.Reply.StartOffset = 100 },
	"segments_are_contiguous": func(f *fixture) { f.status.Reply.Segments[0].EndOffset = 300 },
	"replicas_span_sites":     func(f *fixture) { f.status.Reply.Segments[0].Replicas[1] = "ams/2" },
	"not_found_has_cause":     func(f *fixture) { f.status.StatusCode = http.StatusNotFound },
	"conflict_has_cause":      func(f *fixture) { f.end.StatusCode = http.StatusConflict },
	"end_stops_publisher":     func(f *fixture) { f.end.Interval = newInterval(10.5, 10.9) },
	"outdated_end_conflicts":  func(f *fixture) { f.end.Precondition, f.end.PreconditionRead = 2, newInterval(7, 8) },
	"deleted_bytes_are_gone":  func(f *fixture) { f.end.Kind = history.Delete },

	"key_changes_once_per_reset": func(f *fixture) {
		f.addRequest(history.GetKey, 17, http.StatusOK).Reply = history.Reply{Key: "three", Generation: 3}
	},
	"key_never_reverts":     func(f *fixture) { f.reset.Reply.Key = "one" },
	"reset_stops_publisher": func(f *fixture) { f.reset.Interval = newInterval(8, 9) },

	"resume_within_2s":     func(f *fixture) { f.second.HelloAt = toTime(8) },
	"lease_loss_has_cause": func(f *fixture) { f.first.RefusedAt, f.first.Code = toTime(3.15), "lease_lost" },
	"read_within_3s":       func(f *fixture) { f.follow.Ranges[3].At = toTime(8.5) },

	"agent_run_is_one_broadcast":  func(f *fixture) { f.agentStream.ListedBroadcasts = nil },
	"event_is_signed":             func(f *fixture) { f.stream.Deliveries[0].HasValidSignature = false },
	"event_is_true":               func(f *fixture) { f.stream.Deliveries[1].Data.Offset = 100 },
	"repeated_event_is_identical": func(f *fixture) { f.stream.Deliveries[1].ID = f.stream.Deliveries[0].ID },
	"events_arrive_in_order":      func(f *fixture) { slices.Reverse(f.stream.Deliveries[1:3]) },
	"event_sequence_has_no_gap":   func(f *fixture) { f.stream.Deliveries[1].WasAccepted = false },
	"event_is_delivered":          func(f *fixture) { f.stream.Deliveries = f.stream.Deliveries[:4] },
	"list_reflects_events":        func(f *fixture) { f.listing.Reply.Broadcasts[0].EndOffset = 0 },
	"listed_broadcast_is_real":    func(f *fixture) { f.stream.ListedBroadcasts[1].EndOffset = 450 },
}

func TestCorrectHistoryHasNoViolation(t *testing.T) {
	report := CheckHistory(newFixture().History, true)
	require.Empty(t, report.Violations)
	for rule := range report.CaseCounts {
		require.Contains(t, corruptions, rule)
	}
}

func TestEachRuleDetectsItsViolation(t *testing.T) {
	for rule, corrupt := range corruptions {
		t.Run(rule, func(t *testing.T) {
			f := newFixture()
			corrupt(f)
			require.Contains(t, CheckHistory(f.History, true).Violations, rule)
		})
	}
}

func TestAttemptMayContinueInALaterEpoch(t *testing.T) {
	f := newFixture()
	f.stream.Deliveries = append(f.stream.Deliveries[:5:5],
		newDelivery(11.4, interrupted, "b", 3, 400), newDelivery(11.45, resumed, "b", 4, 400), newDelivery(14, ended, "b", 5, 500))
	require.Contains(t, CheckHistory(f.History, true).Violations, "event_is_true", "the chunk at offset 400 has epoch 3")
	f.audit.Ranges[4].Epoch = 4
	require.NotContains(t, CheckHistory(f.History, true).Violations, "event_is_true")
	f.stream.Deliveries = slices.Delete(f.stream.Deliveries, 6, 7)
	require.Contains(t, CheckHistory(f.History, true).Violations, "event_is_true", "no event resumes the attempt")
}

func TestLiveReadNeedsDurableChunksAndACauseForItsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt      func(*fixture)
		expectedRule string
	}{
		"a false not_found":      {func(f *fixture) { f.live.Code = "not_found" }, "read_error_has_cause"},
		"a false offset_trimmed": {func(f *fixture) { f.live.Code = "offset_trimmed" }, "read_error_has_cause"},
		"a false incomplete":     {func(f *fixture) { f.live.Code = "incomplete" }, "read_error_has_cause"},
		"a false Ended":          {func(f *fixture) { f.live.IsComplete, f.live.End = true, toTime(5.1) }, "follow_stops_only_at_end"},
		"a chunk that neither log has": {func(f *fixture) {
			f.stream.LiveReads, f.stream.Remainders, f.second.LiveRanges = f.stream.Remainders, nil, nil
		}, "live_log_survives"},
		"a remainder is missing from a long list": {func(f *fixture) {
			f.stream.Remainders = slices.Repeat([]*history.Read{{}}, 16)
		}, "live_log_survives"},
	} {
		f := newFixture()
		test.corrupt(f)
		require.Contains(t, CheckHistory(f.History, true).Violations, test.expectedRule, name)
	}
}

func TestTimeLimitsApplyOnlyInNormalOperation(t *testing.T) {
	interval := newInterval(9, 9.5)
	otherSite := history.Fault{Interval: interval, Nodes: []string{"mil/1"}, IsSiteOutage: true}
	for name, test := range map[string]struct {
		faults        []history.Fault
		stalls        []history.Interval
		expectedCount int
	}{
		"another site is down": {faults: []history.Fault{otherSite}, expectedCount: 1},
		"two faults overlap":   {faults: []history.Fault{otherSite, otherSite}},
		"the node is down":     {faults: []history.Fault{{Interval: interval, Nodes: []string{"ams/1"}, IsSiteOutage: true}}},
		"the checker stalled":  {stalls: []history.Interval{interval}},
	} {
		f := newFixture()
		corruptions["resume_within_2s"](f)
		f.Faults, f.Stalls = test.faults, test.stalls
		require.Len(t, CheckHistory(f.History, true).Violations["resume_within_2s"], test.expectedCount, name)
	}
}

func TestOnlyARebootDuringAnOutageMayBlockAResume(t *testing.T) {
	const outage, reboot = 0, 1
	for name, change := range map[string]func(*fixture){
		"":                              func(*fixture) {},
		"only the process restarted":    func(f *fixture) { f.Faults[reboot].Kind = "kill" },
		"the reboot preceded it":        func(f *fixture) { f.Faults[outage].Start = toTime(12) },
		"the awaited node rebooted":     func(f *fixture) { f.Faults[reboot].Nodes = f.Faults[outage].Nodes },
		"the outage has ended":          func(f *fixture) { f.Faults[outage].End = toTime(10) },
		"another node is down":          func(f *fixture) { f.Faults[outage].Nodes = []string{"ist/1"} },
		"the refusal awaits no replica": func(f *fixture) { f.refused.Message = "acceptors [mil/1]" },
		"a running node is awaited too": func(f *fixture) { f.refused.Message = "awaits the replicas [ist/1 mil/1] of segment 9.1" },
		"no replica rebooted":           func(f *fixture) { f.Faults[reboot].Nodes = []string{"ist/1"} },
		"a commit followed the reboot":  func(f *fixture) { f.Faults[reboot].End = toTime(5) },
	} {
		f := newFixture()
		f.refused.Failure = history.Failure{Code: "no_quorum", Retryable: true, Message: "awaits the replicas [mil/1] of segment 9.1"}
		f.status.Reply.Segments = []history.Segment{{Epoch: 9, EndOffset: 500, Replicas: []string{"ams/1", "mil/1", "sto/1"}}}
		f.Faults = []history.Fault{
			outage: {Interval: newInterval(4, 24), Kind: "pause", Nodes: []string{"mil/1"}, IsSiteOutage: true},
			reboot: {Interval: newInterval(3, 10.5), Kind: "empty_disk", Nodes: []string{"sto/1"}, IsSiteOutage: true},
		}
		change(f)
		require.Equal(t, name == "", len(CheckHistory(f.History, true).Violations["resume_within_2s"]) == 0, name)
	}
}

func TestRulesHaveNoUndocumentedException(t *testing.T) {
	for name, test := range map[string]struct {
		expectedRule string
		corrupt      func(*fixture)
	}{
		"the owner fails after the ack": {"read_within_3s", func(f *fixture) {
			corruptions["read_within_3s"](f)
			f.Faults = []history.Fault{{Interval: newInterval(5.2, 9), Nodes: []string{"ams/1"}, IsSiteOutage: true}}
		}},
		"sessions race": {"resume_within_2s", func(f *fixture) {
			corruptions["resume_within_2s"](f)
			f.stream.Sessions = append(f.stream.Sessions, newSession(3, 8, 0, 0, &history.Attempt{Number: 1, HelloAt: toTime(8.1), ClosedAt: toTime(8.2)}))
		}},
		"a retryable refusal is quick": {"resume_within_2s", func(f *fixture) { f.refused.Failure = history.Failure{Code: "unavailable", Retryable: true} }},
		"a node refuses for overload": {"resume_within_2s", func(f *fixture) {
			f.refused.Failure = history.Failure{Code: "overloaded", Retryable: true}
		}},
		"a later attempt follows 2 s of silence": {"resume_within_2s", func(f *fixture) {
			f.second.HelloAt, f.refused.HelloAt, f.refused.RefusedAt = toTime(8), toTime(10.2), toTime(10.3)
		}},
		"the first connection is short": {"clip_matches_times", func(f *fixture) {
			corruptions["clip_matches_times"](f)
			f.first.Acks = f.first.Acks[:2]
		}},
		"the ended session was empty": {"end_stops_publisher", func(f *fixture) {
			f.end.Precondition, f.end.PreconditionRead, f.end.Interval = 2, newInterval(10.5, 10.6), newInterval(10.7, 10.9)
		}},
		"a range of an ended stream is incomplete": {"read_error_has_cause", func(f *fixture) {
			f.clip.IsComplete, f.clip.Code, f.clip.Ranges = false, "incomplete", f.audit.Ranges[1:]
		}},
	} {
		f := newFixture()
		test.corrupt(f)
		require.Contains(t, CheckHistory(f.History, true).Violations, test.expectedRule, name)
	}
}
