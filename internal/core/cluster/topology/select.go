package topology

import (
	"errors"
	"fmt"
)

// SelectNodes returns, in their order, the nodes whose ID or site is one of targets.
// A target that matches no node is an error.
func SelectNodes(nodes []Node, targets []string) ([]Node, error) {
	if len(targets) == 0 {
		return nil, errors.New("targets is empty, expected names of nodes or sites")
	}
	isTarget, isKnown := map[string]bool{}, map[string]bool{}
	for _, target := range targets {
		isTarget[target] = true
	}
	var selected []Node
	for _, node := range nodes {
		isKnown[string(node.ID)], isKnown[node.Site] = true, true
		if isTarget[string(node.ID)] || isTarget[node.Site] {
			selected = append(selected, node)
		}
	}
	for _, target := range targets {
		if !isKnown[target] {
			return nil, fmt.Errorf("no node or site is named %.140q", target)
		}
	}
	return selected, nil
}
