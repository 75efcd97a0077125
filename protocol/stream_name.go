package protocol

import (
	"regexp"
	"slices"
	"strings"
)

const streamNameSyntax = `[A-Za-z0-9][A-Za-z0-9._-]{0,127}`

var streamNamePattern = regexp.MustCompile(`^` + streamNameSyntax + `$`)

// MatchStream reports whether patterns include stream, or a prefix of it followed by "*".
func MatchStream(patterns []string, stream string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if prefix, isPrefix := strings.CutSuffix(pattern, "*"); isPrefix {
			return strings.HasPrefix(stream, prefix)
		}
		return pattern == stream
	})
}

// MatchSearch reports whether the name of stream contains search, in any letter case.
func MatchSearch(search, stream string) bool {
	return search == "" || strings.Contains(strings.ToLower(stream), strings.ToLower(search))
}

// ValidateStreamName returns an error with CodeBadStreamName unless name is a valid stream name.
func ValidateStreamName(name string) error {
	if !streamNamePattern.MatchString(name) {
		if path, _, hasQuery := strings.Cut(name, "?"); hasQuery { // A pasted URL has its token there.
			name = path + "?..."
		}
		return Errorf(CodeBadStreamName, "stream name %.140q does not match %s", name, streamNameSyntax)
	}
	return nil
}
