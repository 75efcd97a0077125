package auth

import "strings"

// MayContainCredential reports whether text has the prefix of a stream key or a compact token, and so must not be logged.
func MayContainCredential(text string) bool {
	return strings.Contains(text, streamKeyPrefix) || strings.Contains(text, compactTokenPrefix)
}
