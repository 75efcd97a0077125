package uplink

import (
	"cmp"
	"time"
)

// extremeFilter holds the minimum and maximum of the samples of one to two periods. Samples expire
// only when newer ones replace them.
type extremeFilter[T cmp.Ordered] struct {
	period           time.Duration
	minimum, maximum [2]T
	rotatedAt        time.Duration
	hasSample        bool
}

func (f *extremeFilter[T]) addSample(now time.Duration, sample T) {
	if !f.hasSample {
		f.minimum[0], f.maximum[0] = sample, sample
	}
	if !f.hasSample || now-f.rotatedAt > f.period {
		f.minimum, f.maximum = [2]T{sample, f.minimum[0]}, [2]T{sample, f.maximum[0]}
		f.rotatedAt, f.hasSample = now, true
	}
	f.minimum[0], f.maximum[0] = min(f.minimum[0], sample), max(f.maximum[0], sample)
}

func (f *extremeFilter[T]) getMinimum() T { return min(f.minimum[0], f.minimum[1]) }

func (f *extremeFilter[T]) getMaximum() T { return max(f.maximum[0], f.maximum[1]) }

// A rateMeter averages over 2 s, a typical keyframe interval.
const (
	meterSlotCount    = 8
	meterSlotDuration = 250 * time.Millisecond
)

type rateMeter struct {
	// slots has one more entry for the slot in progress.
	slots [meterSlotCount + 1]struct{ number, byteCount int }
}

func (m *rateMeter) addBytes(now time.Duration, byteCount int) {
	number := int(now / meterSlotDuration)
	slot := &m.slots[number%len(m.slots)]
	if slot.number != number {
		slot.number, slot.byteCount = number, 0
	}
	slot.byteCount += byteCount
}

func (m *rateMeter) getBitsPerSecond(now time.Duration) int64 {
	var byteCount int64
	for _, slot := range m.slots {
		if age := int(now/meterSlotDuration) - slot.number; age >= 1 && age <= meterSlotCount {
			byteCount += int64(slot.byteCount)
		}
	}
	return 8 * byteCount * int64(time.Second/meterSlotDuration) / meterSlotCount
}
