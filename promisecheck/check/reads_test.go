package check

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/promisecheck/history"
)

func TestFollowerIsTrimmedAtItsEndOnlyAfterADeletion(t *testing.T) {
	f := newFixture()
	f.follow.IsComplete, f.follow.Code, f.follow.End = false, "offset_trimmed", toTime(11)
	require.Contains(t, CheckHistory(f.History, true).Violations, "read_error_has_cause")

	deletion := f.addRequest(history.Delete, 8, http.StatusNoContent)
	deletion.Precondition, deletion.PreconditionRead = 2, newInterval(7, 7.3)
	require.NotContains(t, CheckHistory(f.History, true).Violations, "read_error_has_cause")
}
