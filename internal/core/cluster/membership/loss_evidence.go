package membership

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// overrideHint ends every refusal that a waiver can end.
const overrideHint = `to proceed at the risk of a loss, name each obstacle in --accept-data-loss (see "Evidence" in docs/membership.md)`

// nodeObstacle is an obstacle of one node. predicate follows a list of nodes.
type nodeObstacle struct {
	kind      ObstacleKind
	predicate string
}

// checkOtherCopies requires evidence that everything on the declared nodes has a copy elsewhere (D1), and a waiver for
// each gap in that evidence. Either a complete count has found those copies, or every node that could hold one
// reports an intact disk and has read those that would become the last.
func (s *Service) checkOtherCopies(d *declaration, result *statusPoll) error {
	current := s.env.Topology.Map() // It has the declarations that the poll revealed.
	var refusal ObstacleError
	addObstacle := func(applies bool, obstacle Obstacle, explanation string) {
		if applies && !d.applyWaivers(obstacle, current) {
			refusal.addFinding(explanation, obstacle)
		}
	}
	declaredSites, found := listSites(current, d.Nodes), d.eraseCheck
	addObstacle(len(declaredSites) > 1, newSitesObstacle(declaredSites), explainSiteCount(declaredSites))
	canErase := len(d.Nodes) == 0 || len(found.Reasons) == 0 && d.eraseCheckMap == current
	if !canErase {
		d.addNodeFindings(&refusal, current, result)
	}
	addObstacle(found.LastCopyCount > 0, Obstacle{ObstacleLastCopies, strconv.FormatInt(found.LastCopyCount, 10)},
		fmt.Sprintf("%d segments have no complete copy on any other node; see stream %q", found.LastCopyCount, found.LastCopyStream))
	if unscannedCount := found.UncheckedShardCount; unscannedCount > 0 && !canErase {
		addObstacle(true, Obstacle{Kind: ObstacleUnread}, fmt.Sprintf("%d shards have not been searched for last copies yet, which needs a majority of their acceptors", unscannedCount))
	} else {
		addObstacle(found.UnreadCopyCount > 0, Obstacle{Kind: ObstacleUnread}, fmt.Sprintf("%d copies that would become the last have not been read yet", found.UnreadCopyCount))
	}
	if len(refusal.Obstacles) == 0 {
		return nil
	}
	return protocol.Errorf(protocol.CodeConflict, "%v may hold the only copy of acked data: %w. Start %v if that is possible, and wait for repair; %s", d.Nodes, &refusal, d.Nodes, overrideHint)
}

// applyWaivers reports whether the operator has named obstacle.
func (d *declaration) applyWaivers(obstacle Obstacle, clusterMap *topology.Map) bool {
	isWaived := d.waivers.includesObstacle(obstacle, clusterMap)
	d.mayLoseData = d.mayLoseData || isWaived
	return isWaived
}

func newSitesObstacle(sites []string) Obstacle {
	return Obstacle{ObstacleSites, strings.Join(sites, siteSeparator)}
}

func explainSiteCount(sites []string) string {
	return fmt.Sprintf("the lost nodes would span the sites %q, but acked data is only promised to survive the loss of one", sites)
}

func (d *declaration) addNodeFindings(refusal *ObstacleError, current *topology.Map, result *statusPoll) {
	obstaclesByPredicate, declaredSites := map[string][]Obstacle{}, listSites(current, d.Nodes)
	for _, node := range current.Nodes {
		if d.includesNode(node.ID) || slices.Equal(declaredSites, []string{node.Site}) { // No two copies share a site.
			continue
		}
		for _, found := range listNodeObstacles(node, result.replies[node.ID]) {
			if obstacle := (Obstacle{found.kind, string(node.ID)}); !d.applyWaivers(obstacle, current) {
				obstaclesByPredicate[found.predicate] = append(obstaclesByPredicate[found.predicate], obstacle)
			}
		}
	}
	for _, predicate := range slices.Sorted(maps.Keys(obstaclesByPredicate)) {
		var nodes []string
		for _, obstacle := range obstaclesByPredicate[predicate] {
			nodes = append(nodes, obstacle.Subject)
		}
		refusal.addFinding(fmt.Sprintf("%v %s", nodes, predicate), obstaclesByPredicate[predicate]...)
	}
}

// listNodeObstacles returns none if node has all that it acknowledged, or if other nodes have taken that over.
// reply is nil if node sent none.
func listNodeObstacles(node topology.Node, reply *statusReply) (obstacles []nodeObstacle) {
	switch {
	case node.IsUnrepaired():
		return []nodeObstacle{{ObstacleUnrepaired, "are lost, and their data is not repaired yet (wait until their declare-lost exits 0)"}}
	case node.State == topology.NodeLost, node.State == topology.NodeRemoved:
		return nil
	case reply == nil:
		return []nodeObstacle{{ObstacleUnreachable, "did not report on their disks (start or reconnect them, or send the command to a node that reaches them)"}}
	case reply.Loss.MayLackData:
		obstacles = []nodeObstacle{{ObstacleUnrestored, "may have lost data that is not restored yet"}}
	case reply.Loss.IsUnconfirmed:
		obstacles = []nodeObstacle{{ObstacleUnconfirmed, "may have lost data: they rebooted or are new, and no audit has confirmed their disks yet (they have lost none unless those were erased or rolled back)"}}
	}
	if stream := reply.Loss.DamagedStream; stream != "" {
		obstacles = append(obstacles, nodeObstacle{ObstacleDamaged, fmt.Sprintf("have unreadable copies that are not repaired yet, as of stream %q", stream)})
	}
	return obstacles
}
