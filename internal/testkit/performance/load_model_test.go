package performance

import (
	"fmt"
	"math"
	"regexp"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// noTarget is the target of a figure that has none.
const noTarget = math.MaxFloat64

// maxMeanDelayRatio limits the geometric mean of value/baseline, over the delays that vary too
// much for their own limits to detect a factor of 1.5.
const maxMeanDelayRatio = 1.35

type scenario struct {
	name   string
	run    func(seed uint64) figures
	checks []check
}

// checkedSeedCount seeds must all fail a check, because one alone can be several times late by chance.
const checkedSeedCount = 3

// runSeeds omits the seeds that cannot change the result of a check.
func (s scenario) runSeeds() (results runs) {
	isFailing := func(c check) bool { return c.getError(results.listSortedValues(c.figure)...) != nil }
	for len(results) < max(*seedCount, 1) || len(results) < checkedSeedCount && slices.ContainsFunc(s.checks, isFailing) {
		results = append(results, s.run(*firstSeed+uint64(len(results))))
	}
	return results
}

// check holds the expectations for one figure.
type check struct {
	figure string
	// baseline is the median of at least 5 seeds.
	baseline, limit float64
	// target is the limit that the load control of e548b14 met.
	target float64
}

// isExpectedToMiss reports whether the baseline misses the target by clearly more than the seeds vary.
func (c check) isExpectedToMiss() bool { return c.baseline*c.baseline/c.limit > 1.25*c.target }

func (c check) getError(values ...float64) error {
	switch lowest, highest := slices.Min(values), slices.Max(values); {
	case !(lowest <= c.limit): // NaN fails too.
		return fmt.Errorf("%s rose to at least %s, above its limit of %g; its baseline is %g", c.figure, formatValue(lowest), c.limit, c.baseline)
	case c.isExpectedToMiss() && highest <= c.target:
		return fmt.Errorf("%s fell to %s, and now meets its target of %g: lower its baseline and limit in limits_test.go", c.figure, formatValue(highest), c.target)
	default:
		return nil
	}
}

func (c check) describeTarget(value float64) string {
	switch {
	case c.target == noTarget:
		return ""
	case value <= c.target:
		return fmt.Sprint(c.target)
	case c.isExpectedToMiss():
		return fmt.Sprint(c.target, " missed, as expected")
	default:
		return fmt.Sprint(c.target, " missed")
	}
}

var delayPattern = regexp.MustCompile(`_(p50|p99|max)_ms$`)

func (c check) isNoisyDelay() bool {
	return delayPattern.MatchString(c.figure) && c.limit >= 1.5*c.baseline
}

func TestLoadModel(t *testing.T) {
	requireEnabled(t)
	t.Parallel()
	debug.SetGCPercent(300) // The simulator allocates for every event.
	results := make([]runs, len(scenarios))
	t.Cleanup(func() { reportResults(t, results) })
	for index, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			results[index] = s.runSeeds()
			for _, c := range s.checks {
				assert.NoError(t, c.getError(results[index].listSortedValues(c.figure)...))
			}
		})
	}
}

// reportResults prints the scenarios that ran. If all did, it checks their noisy delays together.
func reportResults(t *testing.T, results []runs) {
	rows := []string{"scenario\tfigure\tseeds\tmedian\tfitted limit\tbaseline\tlimit\ttarget"}
	logRatioSum, delayCount, isComplete := 0.0, 0, true
	for index, s := range scenarios {
		if results[index] == nil {
			isComplete = false
			continue
		}
		for _, c := range s.checks {
			value := results[index].getMedian(c.figure)
			rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s\t%s\t%g\t%g\t%s",
				s.name, c.figure, len(results[index]), formatValue(value), formatValue(results[index].fitLimit(c.figure)), c.baseline, c.limit, c.describeTarget(value)))
			if c.isNoisyDelay() {
				logRatioSum += math.Log(max(value, 1) / c.baseline)
				delayCount++
			}
		}
	}
	if isComplete {
		ratio := math.Exp(logRatioSum / float64(delayCount))
		rows = append(rows, fmt.Sprintf("all\tnoisy_delays_over_baselines\t\t%s\t\t1\t%g\t", formatValue(ratio), maxMeanDelayRatio))
		assert.LessOrEqual(t, ratio, maxMeanDelayRatio, "the geometric mean of %d noisy delays over their baselines rose", delayCount)
	}
	printTable(rows)
}

func TestCheckReportsRegressionsAndEndedExpectedFailures(t *testing.T) {
	missed := check{"delay_ms", 1000, 1250, 600}
	assert.NoError(t, missed.getError(1250, 5000))
	assert.NoError(t, missed.getError(500, 601))
	assert.ErrorContains(t, missed.getError(1251, 1300), "delay_ms rose to at least 1251, above its limit of 1250")
	assert.ErrorContains(t, missed.getError(math.NaN()), "NaN")
	assert.ErrorContains(t, missed.getError(600), "now meets its target of 600")
	assert.NoError(t, check{"delay_ms", 1000, 1250, 900}.getError(700), "the seeds alone can meet this target")
}
