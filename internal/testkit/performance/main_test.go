package performance

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

var (
	isEnabled = flag.Bool("measure", false, "run the load model and check the budgets")
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of each scenario")
	seedCount = flag.Int("seed-count", 1, "the least number of seeds of each scenario of the load model")
)

func TestMain(m *testing.M) { testenv.RunMain(m) }

func requireEnabled(t *testing.T) {
	t.Helper()
	if !*isEnabled {
		t.Skip("this test takes several CPU minutes, and requires -measure")
	}
}

// runs holds the figures of each seed or round.
type runs []figures

func (r runs) listSortedValues(figure string) (values []float64) {
	for _, result := range r {
		value, found := result[figure]
		if !found {
			panic(fmt.Sprintf("the run has no figure %q", figure))
		}
		values = append(values, value)
	}
	slices.Sort(values)
	return values
}

func (r runs) getMedian(figure string) float64 { return r.listSortedValues(figure)[(len(r)-1)/2] }

// fitLimit applies the rule of journal/load-model.md, for a new baseline.
func (r runs) fitLimit(figure string) float64 {
	offset := 2.0 // It keeps the logarithm of a count finite.
	if strings.Contains(figure, "_ratio") || strings.Contains(figure, "_rate") || strings.HasPrefix(figure, "handoffs_per_") {
		offset = 0.01
	}
	var sum, squareSum float64
	for _, value := range r.listSortedValues(figure) {
		logarithm := math.Log(value + offset)
		sum, squareSum = sum+logarithm, squareSum+logarithm*logarithm
	}
	count := float64(len(r))
	deviation := math.Sqrt(max(0, squareSum-sum*sum/count) / max(1, count-1))
	return max(math.Exp(sum/count+2.2*deviation)-offset, 1.25*r.getMedian(figure), offset)
}

// cacheRuns lets several tests share the runs of a scenario.
func cacheRuns(runScenario func(seed uint64) figures) func(seed uint64) figures {
	var results sync.Map
	return func(seed uint64) figures {
		getResult, _ := results.LoadOrStore(seed, sync.OnceValue(func() figures { return runScenario(seed) }))
		return getResult.(func() figures)()
	}
}

// formatValue keeps three significant digits, and all of the integer part.
func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprint(math.Round(value))
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

// printTable takes rows of tab-separated cells.
func printTable(rows []string) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(rows, "\n"))
	table.Flush()
	fmt.Print(text.String())
}
