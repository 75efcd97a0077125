package config

import (
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
)

// ByteSize is a number of bytes, written with an optional unit: 500MB, 128MiB.
type ByteSize int64

// UnmarshalText refuses a comma, which may be a decimal or a thousands separator.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 || slices.Contains(text, ',') {
		return fmt.Errorf("%.40q is not a size such as 500MB or 1.5GiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// String uses a unit only if the result is exact.
func (s ByteSize) String() string {
	for _, text := range []string{humanize.IBytes(uint64(s)), humanize.Bytes(uint64(s))} {
		size, err := humanize.ParseBytes(text)
		if err == nil && size == uint64(s) {
			return text
		}
	}
	return fmt.Sprintf("%d B", int64(s))
}
