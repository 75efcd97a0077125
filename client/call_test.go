package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestRefusalAfterAnUnansweredChangeIsAnUnknownOutcome(t *testing.T) {
	const lostReply = protocol.Code("")
	for name, test := range map[string]struct {
		firstReply, laterReply, expectedCode protocol.Code
	}{
		"refused at once":         {protocol.CodeConflict, protocol.CodeConflict, protocol.CodeConflict},
		"refused after a 503":     {protocol.CodeNoQuorum, protocol.CodeConflict, protocol.CodeOutcomeUnknown},
		"refused after no reply":  {lostReply, protocol.CodeConflict, protocol.CodeOutcomeUnknown},
		"never reaching a quorum": {protocol.CodeNoQuorum, protocol.CodeNoQuorum, protocol.CodeNoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					assert.NoError(t, json.NewEncoder(w).Encode(protocol.StreamEpoch{Epoch: 1}))
					return
				}
				code := test.laterReply
				if requestCount.Add(1) == 1 {
					code = test.firstReply
				}
				if code == lostReply {
					panic(http.ErrAbortHandler)
				}
				w.WriteHeader(map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusConflict}[code.IsRetryable()])
				assert.NoError(t, json.NewEncoder(w).Encode(protocol.Errorf(code, "the cause")))
			}))
			defer server.Close()
			err := DeleteStream(t.Context(), Config{Servers: []string{server.URL}, Token: "token"}, "news")
			require.Equal(t, test.expectedCode, protocol.GetCode(err))
			require.Equal(t, test.firstReply != protocol.CodeConflict, strings.Contains(err.Error(), "outcome unknown"), err)
		})
	}
}
