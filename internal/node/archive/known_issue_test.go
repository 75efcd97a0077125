package archive

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// The store has the true time, and this process is 30 minutes ahead of it.
func TestKnownIssueNodeWithAWrongClockCannotUseTheArchive(t *testing.T) {
	knownissue.ExpectFailure(t, "K1058", "RequestTimeTooSkewed")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(-30 * time.Minute)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if signedAt, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); signedAt.Sub(now).Abs() > 15*time.Minute {
			http.Error(w, "<Error><Code>RequestTimeTooSkewed</Code><Message>RequestTimeTooSkewed</Message></Error>", http.StatusForbidden)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	store, err := OpenS3(S3Config{Endpoint: server.URL, Region: "test", Bucket: "baton"})
	require.NoError(t, err)
	require.NoError(t, store.DeleteObject(t.Context(), "news/0"))
}
