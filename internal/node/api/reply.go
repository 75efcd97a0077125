package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/covey-live/baton/protocol"
)

func writeJSON(w http.ResponseWriter, value any) { writeJSONWithStatus(w, http.StatusOK, value) }

func writeJSONWithStatus(w http.ResponseWriter, status int, value any) {
	writeJSONHeader(w, status)
	_ = json.NewEncoder(w).Encode(value) // It fails only if the client is gone.
}

func writeJSONHeader(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
}

// writeError replies with the *protocol.Error that err wraps, or else with a timeout or an
// internal error.
func writeError(w http.ResponseWriter, err error) {
	reply, found := errors.AsType[*protocol.Error](err)
	if !found {
		reply = &protocol.Error{Code: protocol.CodeInternal, Message: err.Error(), Retryable: true}
		if errors.Is(err, context.DeadlineExceeded) {
			reply.Code = protocol.CodeTimeout
		}
	}
	if unsatisfiable, found := errors.AsType[unsatisfiableRangeError](err); found {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", unsatisfiable.completeLength))
	}
	status := getHTTPStatus(reply.Code)
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	writeJSONWithStatus(w, status, reply)
}

func getHTTPStatus(code protocol.Code) int {
	switch code {
	case protocol.CodeInvalidToken, protocol.CodeTokenExpired, protocol.CodeTokenRevoked:
		return http.StatusUnauthorized
	case protocol.CodeForbidden:
		return http.StatusForbidden
	case protocol.CodeNotFound:
		return http.StatusNotFound
	case protocol.CodeConflict, protocol.CodeIncomplete, protocol.CodeSessionReplaced, protocol.CodeStaleAttempt, protocol.CodeStreamEnded:
		return http.StatusConflict
	case protocol.CodeOffsetTrimmed:
		return http.StatusGone
	case protocol.CodeFrameTooLarge:
		return http.StatusRequestEntityTooLarge
	case protocol.CodeBadOffset:
		return http.StatusRequestedRangeNotSatisfiable
	case protocol.CodeInternal, protocol.CodeDataLoss:
		return http.StatusInternalServerError
	}
	if code.IsRetryable() || code == protocol.CodeOutcomeUnknown {
		return http.StatusServiceUnavailable
	}
	return http.StatusBadRequest
}

func writeResult(w http.ResponseWriter, value any, err error) {
	if err != nil {
		writeError(w, err)
		return
	}
	writeJSON(w, value)
}

func writeEmptyResult(w http.ResponseWriter, err error) {
	if err != nil {
		writeError(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
