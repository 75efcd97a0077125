package cluster

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// releaseStatus is the part of GET /v1/cluster that describes an upgrade.
type releaseStatus struct {
	MinRelease int `json:"min_release"`
	Nodes      []struct {
		Name    string `json:"name"`
		Release int    `json:"release"`
	} `json:"nodes"`
}

// UpgradeNodes restarts one node at a time with executable, over about duration. withFaults adds faults before
// each step and after the last, so that they meet every mix of releases. The minimum release must rise
// after the last step, and no earlier.
func (s *Schedule) UpgradeNodes(executable string, duration time.Duration, withFaults bool) {
	runStep := func() {
		stepEnd := time.Now().Add(duration / time.Duration(len(s.cluster.Nodes)+1))
		if withFaults {
			s.injectConcurrentFaults(2)
			s.waitUntilReady()
		}
		time.Sleep(time.Until(stepEnd))
	}
	var upgraded []*Node
	for _, index := range s.random.Perm(len(s.cluster.Nodes)) {
		runStep()
		for _, node := range upgraded {
			s.cluster.waitForMinRelease(node, false)
		}
		node := s.cluster.Nodes[index]
		s.cluster.injectFault("upgrade", []*Node{node}, 0, func(f *fault) {
			node.terminate()
			node.Executable = executable
			node.start()
			f.record.IsSiteOutage = true
		})
		upgraded = append(upgraded, node)
	}
	for _, node := range upgraded {
		s.cluster.waitForMinRelease(node, true)
	}
	runStep()
}

// waitForMinRelease records a failure unless node reports a minimum release that is its own, or with isRaised=false a lower one.
func (c *Cluster) waitForMinRelease(node *Node, isRaised bool) {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	var status releaseStatus
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		statusCode := c.Call(ctx, node, http.MethodGet, "/v1/cluster", &status)
		if statusCode != http.StatusOK {
			continue
		}
		for _, listed := range status.Nodes {
			if listed.Name == node.Name && listed.Release > 0 && (status.MinRelease == listed.Release) == isRaised {
				return
			}
		}
	}
	node.recordFailure(fmt.Sprintf("unexpected min_release, is_raised=%t: %+v", isRaised, status))
}
