package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// RandomFaults describes a fault schedule that is drawn from the seed.
type RandomFaults struct {
	// Concurrency is the number of sites that may have a fault at one time. 0 draws no faults.
	Concurrency int   `yaml:"concurrency"`
	Duration    Range `yaml:"duration_s"`
	// Gap is the time from the end of a fault to the start of the one that replaces it.
	Gap Range `yaml:"gap_s"`
	// DataLossSite is the only site whose nodes may restart with an empty or old disk.
	DataLossSite string `yaml:"data_loss_site"`
}

// drawFaults returns faults that all end by duration_s, and never overlap within a site.
func (w *Workload) drawFaults(random *rand.Rand) []Fault {
	nextStarts := make([]time.Duration, w.RandomFaults.Concurrency)
	for index := range nextStarts {
		nextStarts[index] = w.RandomFaults.Gap.drawSample(random)
	}
	var faults []Fault
	faultyUntil := map[string]time.Duration{}
	for slices.Sort(nextStarts); len(nextStarts) > 0 && nextStarts[0] < w.Duration.Duration; slices.Sort(nextStarts) {
		start := nextStarts[0]
		end := min(start+w.RandomFaults.Duration.drawSample(random), w.Duration.Duration)
		healthySites := slices.DeleteFunc(slices.Clone(w.Sites), func(site Site) bool { return faultyUntil[site.Name] > start })
		site := drawElement(random, healthySites...)
		fault := w.drawFault(site, random)
		fault.At, fault.Duration = Seconds{start}, Seconds{end - start}
		faults = append(faults, fault)
		faultyUntil[site.Name], nextStarts[0] = end, end+w.RandomFaults.Gap.drawSample(random)
	}
	return faults
}

func (w *Workload) drawFault(site Site, random *rand.Rand) Fault {
	fault := defaultFault
	node := Selector(fmt.Sprintf("%s/%d", site.Name, 1+random.IntN(site.NodeCount)))
	fault.Target = drawElement(random, node, node, Selector(site.Name))
	fault.Type = drawElement(random, FaultKill, FaultKill, FaultKill, FaultPause, FaultPause, FaultPartition, FaultPartition, FaultPartition, FaultTerminate, FaultSlowDisk)
	switch {
	case fault.Type == FaultPartition:
		otherSites := slices.DeleteFunc(slices.Clone(w.Sites), func(other Site) bool { return other == site })
		fault.Peer = drawElement(random, peerNodes, peerNodes, peerAll, peerClients, Selector(drawElement(random, otherSites...).Name))
		fault.OneWay = random.IntN(3) == 0
	case fault.Type == FaultKill && site.Name == w.RandomFaults.DataLossSite:
		fault.Disk = drawElement(random, DiskEmpty, DiskOld)
	}
	return fault
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
