package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestStatusNamesTheNodesThatDelayAnUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		minRelease int
		other      protocol.NodeStatus
		expected   string
	}{
		"finished":      {4, protocol.NodeStatus{}, "minimum release\t4\n"},
		"older node":    {3, protocol.NodeStatus{Release: 3, IsReachable: true}, "minimum release\t3\nupgrade unfinished\tnot running release 4: b/1\n"},
		"stopped node":  {3, protocol.NodeStatus{Release: 4}, "minimum release\t3\nupgrade unfinished\tnot running release 4: b/1\n"},
		"lost node":     {3, protocol.NodeStatus{State: "lost"}, "minimum release\t3\nupgrade unfinished\tevery node runs release 4; the minimum rises within seconds\n"},
		"refused node":  {4, protocol.NodeStatus{IsRefused: true}, "minimum release\t4\nrefused\tolder than release 4: b/1\n"},
		"older replier": {0, protocol.NodeStatus{}, ""},
	} {
		var output strings.Builder
		test.other.Name = "b/1"
		printReleases(&output, protocol.ClusterStatus{MinRelease: test.minRelease, Nodes: []protocol.NodeStatus{{Name: "a/1", Release: 4, IsReachable: true}, test.other}})
		require.Equal(t, test.expected, output.String(), name)
	}
}
