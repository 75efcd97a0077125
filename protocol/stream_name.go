package protocol

import "regexp"

const streamNameSyntax = `[A-Za-z0-9][A-Za-z0-9._-]{0,127}`

var streamNamePattern = regexp.MustCompile(`^` + streamNameSyntax + `$`)

// ValidateStreamName returns an error with CodeBadStreamName unless name is a valid stream name.
func ValidateStreamName(name string) error {
	if !streamNamePattern.MatchString(name) {
		return Errorf(CodeBadStreamName, "stream name %.140q does not match %s", name, streamNameSyntax)
	}
	return nil
}
