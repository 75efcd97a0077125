package provision

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// LoadTopology reads the topology file at path. Only a directory without an initial map needs enough sites for a new
// cluster: one that has lost a site must still get certificates, keys and settings.
func LoadTopology(path, directory string) (*config.Topology, error) {
	layout := &config.Topology{}
	if isMissing(filepath.Join(directory, config.InitialMapFileName)) {
		return layout, config.LoadFile(path, (*newTopology)(layout))
	}
	return layout, config.LoadFile(path, (*existingTopology)(layout))
}

// newTopology is the topology of a cluster that has no initial map yet.
type newTopology config.Topology

func (t *newTopology) Validate() error {
	layout := (*config.Topology)(t)
	return cmp.Or(layout.Validate(), topology.CheckSpelling(nil, layout.ListNodes()))
}

// existingTopology is the topology of a cluster that has an initial map.
type existingTopology config.Topology

func (t *existingTopology) Validate() error { return (*config.Topology)(t).ValidateNodes() }

func getAddedNodePath(directory string, node topology.NodeID) string {
	return filepath.Join(directory, "added", string(node)+".yaml")
}

// RecordAddedNodes stores the entries that the cluster has accepted, in the format of the initial map.
// Each has its own file, so that concurrent additions lose none.
func RecordAddedNodes(directory string, added *config.Topology) error {
	for _, node := range added.ListNodes() {
		err := WriteYAML(getAddedNodePath(directory, node.ID), config.NewTopology([]topology.Node{node}))
		if err != nil {
			return err
		}
	}
	return nil
}

func compareAddedNode(directory string, node topology.Node) error {
	path := getAddedNodePath(directory, node.ID)
	if isMissing(path) {
		return nil
	}
	var recorded addedNodeFile
	err := config.LoadFile(path, &recorded)
	if err != nil {
		return err
	}
	if expected := recorded.ListNodes()[0]; expected != node {
		return newChangedNodeError(expected, path, "or add the machine under a new name")
	}
	return nil
}

type addedNodeFile struct {
	config.Topology `yaml:",inline"`
}

// Validate replaces that of config.Topology, which requires a whole cluster.
func (f *addedNodeFile) Validate() error {
	if len(f.Nodes) != 1 {
		return fmt.Errorf("nodes has %d entries, expected 1", len(f.Nodes))
	}
	return nil
}

func newChangedNodeError(expected topology.Node, path, alternative string) error {
	return fmt.Errorf("node %s has region=%q, peer_address=%q and client_url=%q in %s, which the topology cannot change: restore those values %s",
		expected.ID, expected.Region, expected.PeerAddress, expected.ClientURL, path, alternative)
}

// CompareInitialMap refuses a layout that describes a node differently than the initial map in directory, if there is
// one, or than RecordAddedNodes did. It returns the nodes that are in neither that map nor directory, and those that layout lacks.
func CompareInitialMap(directory string, layout *config.Topology) (added, omitted []topology.NodeID, err error) {
	path := filepath.Join(directory, config.InitialMapFileName)
	if isMissing(path) {
		return nil, nil, nil
	}
	var initial config.Topology
	err = config.LoadFile(path, &initial)
	if err != nil {
		return nil, nil, err
	}
	unmatched := initial.ListNodes()
	for _, node := range layout.ListNodes() {
		switch index := slices.IndexFunc(unmatched, func(other topology.Node) bool { return other.ID == node.ID }); {
		case index >= 0 && unmatched[index] != node:
			return nil, nil, newChangedNodeError(unmatched[index], path, "or, if no node has started yet, delete that file and run 'baton init'")
		case index >= 0:
			unmatched = slices.Delete(unmatched, index, index+1)
		default:
			err := compareAddedNode(directory, node)
			if err != nil {
				return nil, nil, err
			}
			if isMissing(GetNodeDirectory(directory, node.ID)) {
				added = append(added, node.ID)
			}
		}
	}
	for _, node := range unmatched {
		omitted = append(omitted, node.ID)
	}
	isAdded := func(node topology.Node) bool { return slices.Contains(added, node.ID) }
	return added, omitted, topology.CheckSpelling(slices.DeleteFunc(layout.ListNodes(), isAdded), layout.ListNodes())
}
