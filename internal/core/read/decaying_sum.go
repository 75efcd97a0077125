package read

import "time"

// decayingSum approximates the sum of what was added in the last period.
type decayingSum struct {
	value     int
	updatedAt time.Duration
}

func (d *decayingSum) getValue(now, period time.Duration) int {
	return int(int64(d.value) * period.Microseconds() / (period + now - d.updatedAt).Microseconds())
}

func (d *decayingSum) add(amount int, now, period time.Duration) {
	*d = decayingSum{d.getValue(now, period) + amount, now}
}
