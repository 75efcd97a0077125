package provision

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// CompareInitialMap refuses a layout that describes a node differently than the initial map in directory,
// if there is one. It returns the nodes that are in neither that map nor directory, and those that layout lacks.
func CompareInitialMap(directory string, layout *config.Topology) (added, omitted []topology.NodeID, err error) {
	path := filepath.Join(directory, config.InitialMapFileName)
	if isMissing(path) {
		return nil, nil, nil
	}
	var initial config.Topology
	if err := config.LoadFile(path, &initial); err != nil {
		return nil, nil, err
	}
	unmatched := initial.ListNodes()
	for _, node := range layout.ListNodes() {
		switch index := slices.IndexFunc(unmatched, func(other topology.Node) bool { return other.ID == node.ID }); {
		case index >= 0 && unmatched[index] != node:
			return nil, nil, fmt.Errorf("node %s has region=%q, peer_address=%q and client_url=%q in %s, which the topology cannot change: "+
				"restore those values or, if no node has started yet, delete that file and run 'baton init'",
				node.ID, unmatched[index].Region, unmatched[index].PeerAddress, unmatched[index].ClientURL, path)
		case index >= 0:
			unmatched = slices.Delete(unmatched, index, index+1)
		case isMissing(GetNodeDirectory(directory, node.ID)):
			added = append(added, node.ID)
		}
	}
	for _, node := range unmatched {
		omitted = append(omitted, node.ID)
	}
	return added, omitted, nil
}
