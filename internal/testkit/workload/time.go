package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// Forever is later than the end of any run. A sum of a few such values does not overflow.
const Forever = 1e9 * time.Second

// Seconds is a duration written as a number of seconds.
type Seconds struct{ time.Duration }

// Milliseconds is a duration written as a number of milliseconds.
type Milliseconds struct{ time.Duration }

// UnmarshalYAML decodes a non-negative number.
func (s *Seconds) UnmarshalYAML(node *yaml.Node) error {
	return decodeDuration(node, time.Second, &s.Duration)
}

// UnmarshalYAML decodes a non-negative number.
func (m *Milliseconds) UnmarshalYAML(node *yaml.Node) error {
	return decodeDuration(node, time.Millisecond, &m.Duration)
}

func decodeDuration(node *yaml.Node, unit time.Duration, duration *time.Duration) error {
	var value float64
	err := node.Decode(&value)
	if err != nil {
		return err
	}
	if !isNonNegative(value) {
		return fmt.Errorf("line %d, column %d: time %s must be a finite number of at least 0", node.Line, node.Column, node.Value)
	}
	*duration = time.Duration(math.Round(min(value*float64(unit), float64(Forever))))
	return nil
}

// Range is a uniform distribution of durations, written in seconds as a number or [min, max].
type Range struct{ Min, Max time.Duration }

// UnmarshalYAML decodes a number or [min, max].
func (r *Range) UnmarshalYAML(node *yaml.Node) error {
	bounds := node.Content
	if node.Kind != yaml.SequenceNode {
		bounds = []*yaml.Node{node, node}
	}
	if len(bounds) != 2 {
		return fmt.Errorf("line %d: range has %d elements, expected a number or [min, max]", node.Line, len(bounds))
	}
	err := cmp.Or(decodeDuration(bounds[0], time.Second, &r.Min), decodeDuration(bounds[1], time.Second, &r.Max))
	if err != nil {
		return err
	}
	if r.Min > r.Max {
		return fmt.Errorf("line %d: range has min=%v above max=%v", node.Line, r.Min, r.Max)
	}
	return nil
}

func (r Range) drawSample(random *rand.Rand) time.Duration {
	return r.Min + time.Duration(random.Float64()*float64(r.Max-r.Min))
}

// Interval is the time from Start up to, but excluding, End. Both count from the start of the run.
type Interval struct{ Start, End time.Duration }

// Contains reports whether at is in the interval.
func (i Interval) Contains(at time.Duration) bool { return i.Start <= at && at < i.End }

// Intervals is a sorted list of disjoint intervals.
type Intervals []Interval

// MergeIntervals returns the union of the lists, which may be unsorted.
func MergeIntervals(lists ...[]Interval) Intervals {
	sorted := slices.Concat(lists...)
	slices.SortFunc(sorted, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	var merged Intervals
	for _, interval := range sorted {
		if last := len(merged) - 1; last >= 0 && interval.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, interval.End)
		} else {
			merged = append(merged, interval)
		}
	}
	return merged
}

// FindNext returns the first interval that ends after at, or an empty one that starts at Forever.
func (s Intervals) FindNext(at time.Duration) Interval {
	for _, interval := range s {
		if interval.End > at {
			return interval
		}
	}
	return Interval{Forever, Forever}
}

// Contains reports whether at is in one of the intervals.
func (s Intervals) Contains(at time.Duration) bool { return s.FindNext(at).Contains(at) }

// GetTimeOutside returns how much of the time from 0 to at is in none of the intervals.
func (s Intervals) GetTimeOutside(at time.Duration) time.Duration {
	outside := at
	for _, interval := range s {
		if interval.Start >= at {
			break
		}
		outside -= min(interval.End, at) - interval.Start
	}
	return outside
}
