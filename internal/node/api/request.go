package api

import (
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/covey-live/baton/protocol"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
	tokenParameter  = "token"
)

// parseStreamName returns a copy of the path value "name". The original is a substring of the
// request line, which it would retain with the token for as long as the node knows the stream.
func parseStreamName(r *http.Request) (string, error) {
	stream := r.PathValue("name")
	err := protocol.ValidateStreamName(stream)
	if err != nil {
		return "", err
	}
	return strings.Clone(stream), nil
}

// checkParameters refuses a query parameter that is repeated, or is neither "token" nor one of names.
func checkParameters(r *http.Request, names ...string) error {
	query, names := r.URL.Query(), slices.Concat(names, []string{tokenParameter})
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(names, name) {
			return protocol.Errorf(protocol.CodeBadRequest, "query parameter %.40q is unknown, expected one of: %s", name, strings.Join(names, ", "))
		}
		if count := len(query[name]); count > 1 {
			return protocol.Errorf(protocol.CodeBadRequest, "query parameter %q occurs %d times, expected once", name, count)
		}
	}
	return nil
}

// parseIntegerParameter returns the query parameter name, or defaultValue if it is absent.
func parseIntegerParameter(r *http.Request, name string, defaultValue, minValue, maxValue uint64) (uint64, error) {
	texts := r.URL.Query()[name]
	if len(texts) == 0 {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(texts[0], 10, 64)
	if err != nil || value < minValue || value > maxValue {
		return 0, protocol.Errorf(protocol.CodeBadRequest, "parameter %s=%.40q is not an integer from %d to %d", name, texts[0], minValue, maxValue)
	}
	return value, nil
}

func parseOffsetParameter(r *http.Request, name string, defaultValue protocol.Offset) (protocol.Offset, error) {
	value, err := parseIntegerParameter(r, name, uint64(defaultValue), 0, math.MaxInt64)
	return protocol.Offset(value), err
}

func parsePageSize(r *http.Request) (int, error) {
	value, err := parseIntegerParameter(r, "limit", defaultPageSize, 1, maxPageSize)
	return int(value), err
}

// parseBooleanParameter returns the query parameter name, or false if it is absent.
func parseBooleanParameter(r *http.Request, name string) (bool, error) {
	texts := r.URL.Query()[name]
	if len(texts) == 0 {
		return false, nil
	}
	value, err := strconv.ParseBool(texts[0])
	if err != nil {
		return false, protocol.Errorf(protocol.CodeBadRequest, "parameter %s=%.40q is neither true nor false", name, texts[0])
	}
	return value, nil
}

// decodeBody decodes a JSON body of at most maxBytes, and refuses unknown fields.
func decodeBody(w http.ResponseWriter, r *http.Request, maxBytes int64, target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if err != nil {
		return protocol.Errorf(protocol.CodeBadRequest, "decode the request body: %.200s", err)
	}
	return nil
}
