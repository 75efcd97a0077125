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

// findBoot returns the result of Read at the boot. The id is empty if either is unknown.
func findBoot() (id string, startedAt time.Time) {
	var uptime unix.Timespec
	id, err := readBootID()
	if err != nil || unix.ClockGettime(clockWithSleep, &uptime) != nil {
		return "", Read()
	}
	return id, Read().Add(-time.Duration(uptime.Nano()))
}
