package demo

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/load"
)

func TestFaultsTargetTheCurrentOwner(t *testing.T) {
	n := newProgressPrinter(io.Discard, nil)
	for _, step := range []struct {
		elapsed                    time.Duration
		resumedSite, expectedFault string
	}{
		{time.Second, "Amsterdam", ""},
		{4 * time.Second, "Madrid", ""},
		{8 * time.Second, "", "kill Madrid"},
		{12 * time.Second, "", ""}, // The publisher has not left the killed node.
		{13 * time.Second, "Stockholm", "pause Stockholm"},
		{14 * time.Second, "Milan", ""},
	} {
		var progress load.Progress
		if step.resumedSite != "" {
			progress.Resumes = []load.Resume{{Time: step.elapsed, Node: topology.Node{Site: step.resumedSite}}}
		}
		n.printProgress(step.elapsed, &progress)
		started := ""
		if len(n.startedFaults) > 0 {
			fault := <-n.startedFaults
			started = string(fault.Type) + " " + string(fault.Target)
		}
		require.Equal(t, step.expectedFault, started, "at %v", step.elapsed)
	}
}
