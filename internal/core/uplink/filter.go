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
	meterPeriod       = 2 * time.Second
	meterSlotDuration = 100 * time.Millisecond
)

// rateMeter measures from one delivery to another, because a single one can be a large chunk.
type rateMeter struct {
	// samples has the last delivery of each recent slot.
	samples    []meterSample
	totalBytes int64
}

type meterSample struct {
	at         time.Duration
	totalBytes int64
}

func (m *rateMeter) addBytes(now time.Duration, byteCount int) {
	m.totalBytes += int64(byteCount)
	if last := len(m.samples) - 1; last > 0 && m.samples[last].at/meterSlotDuration == now/meterSlotDuration {
		m.samples = m.samples[:last]
	}
	for m.samples = append(m.samples, meterSample{now, m.totalBytes}); len(m.samples) > 1 && now-m.samples[1].at >= meterPeriod; {
		m.samples = m.samples[1:]
	}
}

func (m *rateMeter) getBitsPerSecond(now time.Duration) int64 {
	if len(m.samples) < 2 {
		return 0
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if now-last.at > meterPeriod {
		return 0
	}
	return int64(8 * float64(last.totalBytes-first.totalBytes) / max(last.at-first.at, meterSlotDuration).Seconds())
}
