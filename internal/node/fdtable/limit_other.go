//go:build !unix

package fdtable

import "math"

// GetLimit returns a value above any count, because this system has no descriptor limit.
func GetLimit() int { return math.MaxInt32 }
