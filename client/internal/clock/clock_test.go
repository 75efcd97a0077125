package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepOrAgeInvalidatesASample(t *testing.T) {
	const age = 30 * time.Millisecond
	require.True(t, isSampleCurrent(age, age+time.Microsecond))
	require.False(t, isSampleCurrent(age, age+Resolution/2), "a sleep that Read would add")
	require.False(t, isSampleCurrent(age, age-time.Hour), "a step of the calendar may hide a sleep")
	require.False(t, isSampleCurrent(time.Second, time.Second))
}

func TestReadReplacesAnOldSample(t *testing.T) {
	const wrongSleep = 100_000 * time.Hour
	latestSample.Store(&sleepSample{time.Now().Add(-time.Second), wrongSleep})
	require.InDelta(t, measureSleep(), time.Until(Read()), float64(time.Minute))
}
