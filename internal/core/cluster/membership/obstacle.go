package membership

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// ObstacleKind classifies the ways in which a declaration may lose acked data.
type ObstacleKind string

// The subject of these kinds is a node. In a waiver it may be a site.
const (
	// ObstacleUnconfirmed is a disk that no audit has confirmed (D2). A waiver without a subject covers all nodes.
	ObstacleUnconfirmed ObstacleKind = "unconfirmed"
	// ObstacleUnreachable is a node that sent no report.
	ObstacleUnreachable ObstacleKind = "unreachable"
	// ObstacleUnrestored is a disk that is known to be empty, old or failed. Only its waiver lets an empty node vote.
	ObstacleUnrestored ObstacleKind = "unrestored"
	// ObstacleDamaged is a node with unreadable copies.
	ObstacleDamaged ObstacleKind = "damaged"
	// ObstacleUnrepaired is a lost node whose data has not been repaired.
	ObstacleUnrepaired ObstacleKind = "unrepaired"
)

const (
	// ObstacleSites is a loss of several sites. Its subject joins them with siteSeparator.
	ObstacleSites ObstacleKind = "sites"
	// ObstacleLastCopies has the count of the segments that are known to have no other complete copy.
	ObstacleLastCopies ObstacleKind = "last-copies"
	// ObstacleUnread says that not every copy which would become the last has been found and read. It has no subject.
	ObstacleUnread ObstacleKind = "unread"

	siteSeparator = "+"
)

// Obstacle is one reason to refuse a declaration. Its text form is KIND or KIND:SUBJECT.
type Obstacle struct {
	Kind    ObstacleKind
	Subject string
}

func (o Obstacle) String() string {
	return strings.TrimSuffix(string(o.Kind)+":"+o.Subject, ":")
}

// Waivers are the obstacles whose risk an operator has accepted.
type Waivers []Obstacle

// ParseWaivers refuses an unknown kind, and a subject that clusterMap lacks.
func ParseWaivers(texts []string, clusterMap *topology.Map) (waivers Waivers, err error) {
	for _, text := range texts {
		kind, subject, hasSubject := strings.Cut(text, ":")
		switch ObstacleKind(kind) {
		case ObstacleUnconfirmed, ObstacleUnreachable, ObstacleUnrestored, ObstacleDamaged, ObstacleUnrepaired:
			if hasSubject || ObstacleKind(kind) != ObstacleUnconfirmed {
				_, err = topology.SelectNodes(clusterMap.Nodes, []string{subject})
			}
		case ObstacleSites:
			_, err = topology.SelectNodes(clusterMap.Nodes, strings.Split(subject, siteSeparator))
		case ObstacleLastCopies:
			_, err = strconv.ParseUint(subject, 10, 63)
		case ObstacleUnread:
			if hasSubject {
				err = errors.New("expected no subject")
			}
		default:
			err = errors.New("expected a name from the refusal of declare-lost")
		}
		if err != nil {
			return nil, fmt.Errorf("obstacle %.140q: %w", text, err)
		}
		waivers = append(waivers, Obstacle{ObstacleKind(kind), subject})
	}
	return waivers, nil
}

func (w Waivers) includesObstacle(obstacle Obstacle, clusterMap *topology.Map) bool {
	return slices.ContainsFunc(w, func(waiver Obstacle) bool {
		return waiver.Kind == obstacle.Kind && waiver.includesSubject(obstacle.Subject, clusterMap) // D1: only what the operator names.
	})
}

func (o Obstacle) includesSubject(subject string, clusterMap *topology.Map) bool {
	switch o.Kind {
	case ObstacleSites:
		waived := strings.Split(o.Subject, siteSeparator)
		return !slices.ContainsFunc(strings.Split(subject, siteSeparator), func(site string) bool { return !slices.Contains(waived, site) })
	case ObstacleLastCopies:
		waivedCount, _ := strconv.ParseInt(o.Subject, 10, 64)
		count, _ := strconv.ParseInt(subject, 10, 64)
		return count <= waivedCount
	default:
		node, _ := clusterMap.FindNode(topology.NodeID(subject))
		return o.Subject == subject || o.Subject == node.Site || o == Obstacle{Kind: ObstacleUnconfirmed}
	}
}

// ObstacleError is the cause of a refusal that a waiver ends. A scan, an audit or a repair may end it too.
type ObstacleError struct {
	// Obstacles has those that are not waived.
	Obstacles []Obstacle
	// findings explain Obstacles.
	findings []finding
}

// finding is a group of obstacles with one explanation.
type finding struct {
	explanation string
	obstacles   []Obstacle
}

func (e *ObstacleError) Error() string {
	var parts []string
	for _, found := range e.findings {
		var names []string
		for _, obstacle := range found.obstacles {
			names = append(names, obstacle.String())
		}
		parts = append(parts, fmt.Sprintf("%s [obstacle %s]", found.explanation, strings.Join(names, ",")))
	}
	return strings.Join(parts, "; ")
}

func (e *ObstacleError) addFinding(explanation string, obstacles ...Obstacle) {
	e.Obstacles, e.findings = append(e.Obstacles, obstacles...), append(e.findings, finding{explanation, obstacles})
}
