//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// measureSleep returns for how long the machine has slept since it booted, or 0 if that is unknown.
func measureSleep() time.Duration {
	var total, awake unix.Timespec
	hasFailed := unix.ClockGettime(clockWithSleep, &total) != nil || unix.ClockGettime(clockWithoutSleep, &awake) != nil
	if hasFailed {
		return 0
	}
	return time.Duration(total.Nano() - awake.Nano())
}
