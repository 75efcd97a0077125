package protocol

import (
	"errors"
	"fmt"
	"strings"
)

// Code is the stable, machine-readable cause of an Error.
type Code string

// Codes after which the same request can succeed, on this node or another.
const (
	CodeNoQuorum    Code = "no_quorum"
	CodeLeaseLost   Code = "lease_lost"
	CodeOverloaded  Code = "overloaded"
	CodeDraining    Code = "draining"
	CodeRedirected  Code = "redirected"
	CodeUnavailable Code = "unavailable"
	CodeTimeout     Code = "timeout"
	CodeInternal    Code = "internal"
	CodeCopyFailed  Code = "copy_failed"
)

// Codes after which the same request fails again.
const (
	CodeSessionReplaced Code = "session_replaced"
	CodeStaleAttempt    Code = "stale_attempt"
	CodeStreamEnded     Code = "stream_ended"
	CodeDataLoss        Code = "data_loss"
	CodeNotFound        Code = "not_found"
	CodeConflict        Code = "conflict"
	CodeIncomplete      Code = "incomplete"
	CodeOffsetTrimmed   Code = "offset_trimmed"
	CodeOffsetGap       Code = "offset_gap"
	CodeOffsetOverlap   Code = "offset_overlap"
	CodeBadOffset       Code = "bad_offset"
	CodeBadChecksum     Code = "bad_checksum"
	CodeBadStreamName   Code = "bad_stream_name"
	CodeBadRequest      Code = "bad_request"
	CodeMalformedFrame  Code = "malformed_frame"
	CodeFrameTooLarge   Code = "frame_too_large"
	CodeInvalidToken    Code = "invalid_token"
	CodeTokenExpired    Code = "token_expired"
	CodeTokenRevoked    Code = "token_revoked"
	CodeForbidden       Code = "forbidden"
)

// CodeOutcomeUnknown means that a request may have taken effect, and that a repetition cannot tell.
const CodeOutcomeUnknown Code = "outcome_unknown"

const outcomeUnknownPrefix = "outcome unknown, the request may have taken effect or may still do so: "

// MarkOutcomeUnknown returns the error of a request that failed with cause after it may have changed
// something. A retryable code stays; any other would claim that nothing has changed. nil stays nil.
func MarkOutcomeUnknown(cause error) error {
	if cause == nil {
		return nil
	}
	reported, found := errors.AsType[*Error](cause)
	if !found {
		return fmt.Errorf("%s%w", outcomeUnknownPrefix, cause)
	}
	code := reported.Code
	if !code.IsRetryable() {
		code = CodeOutcomeUnknown
	}
	message := outcomeUnknownPrefix + strings.TrimPrefix(reported.Message, outcomeUnknownPrefix)
	return &Error{Code: code, Message: message, Retryable: code.IsRetryable(), cause: reported.cause}
}

// IsRetryable reports whether a request that failed with this code can succeed unchanged.
func (c Code) IsRetryable() bool {
	switch c {
	case CodeNoQuorum, CodeLeaseLost, CodeOverloaded, CodeDraining, CodeRedirected, CodeUnavailable, CodeTimeout, CodeInternal, CodeCopyFailed:
		return true
	default:
		return false
	}
}

// Error is a failure that a node reports to a client.
type Error struct {
	Code      Code   `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
	// EndOffset, with CodeStreamEnded, is the end of the stream.
	EndOffset *Offset `json:"end_offset,omitempty"`
	// cause is not sent over the network.
	cause error
}

// Errorf returns an *Error with the given code and a formatted message. The verb %w wraps a cause.
func Errorf(code Code, format string, arguments ...any) error {
	formatted := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: formatted.Error(), Retryable: code.IsRetryable(), cause: errors.Unwrap(formatted)}
}

// Unwrap returns the local cause, such as a *net.OpError, or nil.
func (e *Error) Unwrap() error { return e.cause }

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetCode returns the code of the *Error that err wraps, "" for nil, and CodeInternal otherwise.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	if protocolError, found := errors.AsType[*Error](err); found {
		return protocolError.Code
	}
	return CodeInternal
}
