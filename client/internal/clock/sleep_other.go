//go:build !linux && !darwin

package clock

import "time"

// measureSleep is 0 on Windows, whose monotonic clock includes sleep, and where it is unknown.
func measureSleep() time.Duration { return 0 }

func findBoot() (id string, startedAt time.Time) { return "", Read() }
