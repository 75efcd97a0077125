package dial

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestErrorOfAGatewayIsNoRefusalOfANode(t *testing.T) {
	for body, isFromNode := range map[string]bool{
		`{"code": "forbidden", "message": "", "retryable": false}`:          true,
		`{"code": "SERVICE_UNAVAILABLE", "message": "no healthy upstream"}`: false,
		`{"code": "not_found"}`: false,
		`{"code": 503}`:         false,
		`<html>`:                false,
	} {
		err := new(Link).decodeErrorResponse(&http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(body))})
		_, isReported := errors.AsType[*protocol.Error](err)
		require.Equal(t, isFromNode, isReported, body)
	}
}
