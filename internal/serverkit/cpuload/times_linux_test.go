package cpuload

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testStat = `cpu  300 600 900 1200 0 0 0 0 0 0
cpu0 100 200 300 400 100 100 100 100 7 7
cpu1 200 400 600 800 0 0 0 0 0 0
intr 1 2 3
`

func TestNiceTimeIsBusyOnlyForANiceProcess(t *testing.T) {
	isFirst := func(index int) bool { return index == 0 }
	require.Equal(t, cpuTimes{busySeconds: 7, idleSeconds: 7}, sumCPULines(testStat, isFirst, false))
	require.Equal(t, cpuTimes{busySeconds: 9, idleSeconds: 5}, sumCPULines(testStat, isFirst, true))
}

func TestTimesOfThisHostArePositive(t *testing.T) {
	times, err := readCPUTimes()
	require.NoError(t, err)
	require.Positive(t, min(times.busySeconds+times.idleSeconds, times.processSeconds))
}

func FuzzSumCPULines(f *testing.F) {
	f.Add(testStat)
	f.Fuzz(func(t *testing.T, stat string) {
		times := sumCPULines(stat, func(int) bool { return true }, false)
		require.GreaterOrEqual(t, min(times.busySeconds, times.idleSeconds), 0.0)
	})
}

func TestNiceProcessThatFillsItsCPUIsSaturated(t *testing.T) {
	for isNice, expected := range map[bool]float64{true: 1, false: 0.25} {
		times := sumCPULines("cpu0 0 75 25 0 0 0 0 0\n", func(int) bool { return true }, isNice)
		require.Equal(t, expected, new(sample).computeNext(times, time.Time{}.Add(time.Second), 1, math.Inf(1)).hostUtilization)
	}
}
