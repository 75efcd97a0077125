package topology

import (
	"fmt"
	"slices"
)

// MaxShardCount keeps a map, which lists every group, within one control message.
const MaxShardCount = 4096

// Validate returns an error that names the first violated constraint of the map.
func (m *Map) Validate() error {
	if m.ShardCount < 1 || m.ShardCount > MaxShardCount {
		return fmt.Errorf("shard_count=%d is outside 1 to %d", m.ShardCount, MaxShardCount)
	}
	err := m.validateNodes()
	if err != nil {
		return err
	}
	// A later version has fewer sites while a lost site awaits its replacement.
	if siteCount := m.CountActiveSites(); siteCount < MinSiteCount && m.Version == 1 {
		return fmt.Errorf("surviving the loss of a site needs active nodes in at least %d sites: site_count=%d", MinSiteCount, siteCount)
	}
	if len(m.Shards) != m.ShardCount {
		return fmt.Errorf("map has %d groups for shard_count=%d", len(m.Shards), m.ShardCount)
	}
	for index, shard := range m.Shards {
		err := m.validateShard(shard)
		if err != nil {
			return fmt.Errorf("shard %d: %w", index, err)
		}
	}
	return nil
}

func (m *Map) validateNodes() error {
	siteRegions := map[string]string{}
	addressOwners := map[string]NodeID{}
	for index, node := range m.Nodes {
		if node.ID == "" || node.Site == "" || node.Region == "" {
			return fmt.Errorf("node has an empty field: name=%q, site=%q, region=%q", node.ID, node.Site, node.Region)
		}
		if index > 0 && node.ID <= m.Nodes[index-1].ID {
			return fmt.Errorf("node name %q is duplicated or out of order", node.ID)
		}
		if m.IsLost(node.ID) {
			continue
		}
		if region, found := siteRegions[node.Site]; found && region != node.Region {
			return fmt.Errorf("site %q is in both region %q and region %q", node.Site, region, node.Region)
		}
		if owner, found := addressOwners[node.PeerAddress]; found && node.PeerAddress != "" {
			return fmt.Errorf("nodes %q and %q have the same peer_address=%q", owner, node.ID, node.PeerAddress)
		}
		siteRegions[node.Site], addressOwners[node.PeerAddress] = node.Region, node.ID
	}
	return nil
}

func (m *Map) validateShard(shard Shard) error {
	err := m.validateGroup(shard.Group)
	if err != nil || shard.Move == nil {
		return err
	}
	if len(shard.Move.Boots) != len(shard.Group.Members) {
		return fmt.Errorf("move has %d boot IDs for %d members", len(shard.Move.Boots), len(shard.Group.Members))
	}
	return m.validateGroup(shard.Move.From)
}

func (m *Map) validateGroup(group Group) error {
	if len(group.Members) < MinSiteCount || len(group.Members) > MaxGroupSize {
		return fmt.Errorf("member_count=%d is outside %d to %d", len(group.Members), MinSiteCount, MaxGroupSize)
	}
	var sites []string
	for _, id := range group.Members {
		node, found := m.FindNode(id)
		if !found || slices.Contains(sites, node.Site) {
			return fmt.Errorf("member %q is unknown or shares its site with another member", id)
		}
		sites = append(sites, node.Site)
	}
	return nil
}
