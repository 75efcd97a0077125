package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
)

func TestSecondSpellingIsRefusedOnlyForNewNodes(t *testing.T) {
	nodes := []config.TopologyNode{{Name: "ams/1", Region: "us-west", Host: "a"}, {Name: "mil/1", Host: "b"}, {Name: "lis/1", Host: "c"}}
	for expected, node := range map[string]config.TopologyNode{
		`region "US_West" is also spelled "us-west"`: {Name: "sto/1", Region: "US_West", Host: "d"},
		`site "AMS" is also spelled "ams"`:           {Name: "AMS/2", Region: "us-west", Host: "d"},
	} {
		path, layout := filepath.Join(t.TempDir(), "topology.yaml"), &config.Topology{Nodes: append(nodes[:3:3], node)}
		require.NoError(t, WriteYAML(path, config.NewTopology(layout.ListNodes())))
		_, err := LoadTopology(path, t.TempDir())
		require.ErrorContains(t, err, expected)

		extended, existing := t.TempDir(), t.TempDir()
		require.NoError(t, WriteCluster(extended, &config.Topology{Nodes: nodes}))
		_, _, err = CompareInitialMap(extended, layout)
		require.ErrorContains(t, err, expected)

		require.NoError(t, WriteCluster(existing, layout))
		_, err = LoadTopology(path, existing)
		require.NoError(t, err)
		_, _, err = CompareInitialMap(existing, layout)
		require.NoError(t, err)
	}
}
