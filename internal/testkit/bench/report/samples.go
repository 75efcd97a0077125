package report

import (
	"encoding/json"
	"maps"
	"slices"
	"time"
)

const (
	// Samples are rounded up to resolution, so that millions of them need little memory.
	resolution = 10 * time.Microsecond
	// Missing is the value of a sample that is unfinished after the drain.
	Missing = 1e9 * time.Millisecond
)

// Samples counts the occurrences of each value. Merging loses nothing. The zero value is empty.
type Samples struct{ Counts map[time.Duration]int }

// Distribution summarizes samples in milliseconds, by nearest rank. Count includes MissingCount.
type Distribution struct {
	Count        int     `json:"count"`
	MissingCount int     `json:"missing_count"`
	P50          float64 `json:"p50"`
	P99          float64 `json:"p99"`
	Max          float64 `json:"max"`
}

// Add adds one sample. A negative value counts as 0.
func (s *Samples) Add(value time.Duration) { s.AddRepeated(value, 1) }

// AddRepeated adds count samples with the same value.
func (s *Samples) AddRepeated(value time.Duration, count int) {
	if count > 0 {
		addCount(&s.Counts, (max(value, 0) + resolution - 1).Truncate(resolution), count)
	}
}

// Merge adds the samples of other.
func (s *Samples) Merge(other Samples) { mergeCounts(&s.Counts, other.Counts) }

// GetDistribution returns the summary of the samples, which is zero if there are none.
func (s Samples) GetDistribution() Distribution {
	distribution := Distribution{MissingCount: s.Counts[Missing], Count: sumCounts(s.Counts)}
	values := slices.Sorted(maps.Keys(s.Counts))
	getPercentile := func(percent int) float64 {
		rank := (distribution.Count*percent + 99) / 100
		for _, value := range values {
			rank -= s.Counts[value]
			if rank <= 0 {
				return float64(value) / float64(time.Millisecond)
			}
		}
		return 0
	}
	distribution.P50, distribution.P99, distribution.Max = getPercentile(50), getPercentile(99), getPercentile(100)
	return distribution
}

// MarshalJSON encodes the Distribution.
func (s Samples) MarshalJSON() ([]byte, error) { return json.Marshal(s.GetDistribution()) }

func addCount[K comparable, V int | float64](counts *map[K]V, key K, count V) {
	if *counts == nil {
		*counts = map[K]V{}
	}
	(*counts)[key] += count
}

func mergeCounts[K comparable, V int | float64](counts *map[K]V, other map[K]V) {
	for key, count := range other {
		addCount(counts, key, count)
	}
}

func sumCounts[K comparable](counts map[K]int) int {
	sum := 0
	for _, count := range counts {
		sum += count
	}
	return sum
}
