package mpegts

const (
	// MaxCopiedSetBytes holds every ID of H.264 with usual sets, which take 15 KB by ParameterSets.CountBytes.
	MaxCopiedSetBytes = 64 << 10
	// MaxSetCopyRatio lets a keyframe of one packet get 750 bytes of sets. Those of x264 and x265 count 100 to 200.
	MaxSetCopyRatio = 4
)

// SetCopyLimiter keeps the copies of parameter sets linear in the input: any part of the input causes at most
// MaxCopiedSetBytes plus MaxSetCopyRatio times its size. The zero value is ready for use.
type SetCopyLimiter struct{ excessBytes int }

// AddInput counts byteCount bytes of input.
func (l *SetCopyLimiter) AddInput(byteCount int) {
	l.excessBytes = max(l.excessBytes-MaxSetCopyRatio*byteCount, 0)
}

// AdmitCopy counts one copy of sets, unless that would exceed the limit.
func (l *SetCopyLimiter) AdmitCopy(sets ParameterSets) (isAdmitted bool) {
	excessBytes := l.excessBytes + sets.CountBytes()
	if excessBytes > MaxCopiedSetBytes {
		return false
	}
	l.excessBytes = excessBytes
	return true
}
