package sim

import (
	"io"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// maxLinkEventDelay limits the time until a peer notices that a connection opened or broke.
const maxLinkEventDelay = 200 * time.Millisecond

// ClusterConfig describes a Cluster.
type ClusterConfig struct {
	Seed    uint64
	Map     *topology.Map
	Options engine.Options
	// HasArchive gives all nodes a simulated object store as Options.Archive.
	HasArchive bool
	// HasReceiver gives all nodes a simulated webhook receiver as Options.Receiver.
	HasReceiver bool
	// EncodeMessages round-trips every message through the codec.
	EncodeMessages bool
	// HasClockEpochs is as in world.Config.
	HasClockEpochs bool
	// HasLinkEvents tells peers of each start and crash, as connection setup and resets do.
	HasLinkEvents bool
	// WitnessSurvivalProbability is the fraction of random crashes that end only the process.
	WitnessSurvivalProbability float64
	Trace                      io.Writer
}

// Cluster runs a production engine on each node of a world, under the checks of an oracle.
// A failed check panics with an oracle.Violation.
type Cluster struct {
	*world.World
	config  ClusterConfig
	oracle  *oracle.Oracle
	engines map[*world.Node]*engine.Engine
	// destroyedNodes never start again.
	destroyedNodes []*world.Node
	webhooks       webhookFaults
	// receiverTimes sums the receiver's latency over the first delivery of each event.
	receiverTimes map[*oracle.Stream]time.Duration
}

// NewCluster returns a cluster whose nodes have just started on empty disks.
func NewCluster(config ClusterConfig) *Cluster {
	c := &Cluster{config: config, engines: map[*world.Node]*engine.Engine{}, receiverTimes: map[*oracle.Stream]time.Duration{}}
	c.World = world.NewStopped(world.Config{
		Seed: config.Seed, Map: config.Map, OnStart: c.startEngine, EncodeMessages: config.EncodeMessages, HasClockEpochs: config.HasClockEpochs, Trace: config.Trace,
	})
	var thirdCopyDelay time.Duration
	if config.Options.Repair.OmitsThirdCopy {
		thirdCopyDelay = 12 * config.Options.Repair.AuditDelay // The documented 2 minutes.
	}
	c.oracle = oracle.New(c.World, oracle.Policy{
		MaxAge:                  config.Options.Repair.Retention.MaxAge,
		MaxStreamBytes:          config.Options.Repair.Retention.MaxStreamBytes,
		HasArchive:              config.HasArchive,
		ThirdCopyDelay:          thirdCopyDelay,
		ArchiveSurvivesSiteLoss: config.Options.Repair.ArchiveSurvivesSiteLoss,
	})
	for _, node := range c.Nodes {
		node.Start()
	}
	return c
}

// GetEngine returns the engine of the node's latest boot.
func (c *Cluster) GetEngine(node *world.Node) *engine.Engine { return c.engines[node] }

func (c *Cluster) startEngine(node *world.Node) {
	c.oracle.ObserveBoot(node)
	options := c.config.Options
	if c.config.HasArchive {
		options.Archive = c.oracle.Archive.NewArchive(node.Env, node.Chunks)
	}
	if c.config.HasReceiver {
		options.Receiver = webhookClient{c, node.Env}
	}
	started, err := engine.New(node.Env, node.Chunks, node.Registers, options)
	if err != nil {
		oracle.Failf(oracle.Progress, "node %s cannot start: %v", node.ID, err)
	}
	c.engines[node] = started
	node.Env.Topology.OnChange(c.destroyRemovedNodes)
	sender := env.Sender{Node: node.ID, Boot: node.Env.Boot}
	c.sendLinkEvent(node, func(peer *engine.Engine) { peer.HandleConnect(sender) })
}

func (c *Cluster) isDestroyed(node *world.Node) bool { return slices.Contains(c.destroyedNodes, node) }

func (c *Cluster) startNode(node *world.Node) {
	if !c.isDestroyed(node) && !node.IsRunning() {
		node.Start()
	}
}

func (c *Cluster) destroyNode(node *world.Node) {
	c.destroyedNodes = append(c.destroyedNodes, node)
	c.crashNode(node)
	node.Disk.Wipe()
}

// loseNode destroys a node as a data loss of the fault model.
func (c *Cluster) loseNode(node *world.Node) {
	c.crashNode(node)
	c.oracle.InjectDataLoss(node, func() { c.destroyNode(node) })
}

// destroyRemovedNodes discards a machine as soon as any node reports it removed. That is not a
// data loss of the fault model: the oracle exempts none of its copies.
func (c *Cluster) destroyRemovedNodes(current *topology.Map) {
	for _, member := range current.Nodes {
		if node := c.GetNode(member.ID); member.State == topology.NodeRemoved && !c.isDestroyed(node) {
			c.AfterFunc(0, func() {
				c.oracle.Counters["removed_nodes"]++
				c.destroyNode(node)
				c.oracle.CheckDurability()
			})
		}
	}
}

// crashNode ends the node's boot. Some of its unsynced writes may survive, and so may its witness.
func (c *Cluster) crashNode(node *world.Node) {
	if node.IsRunning() {
		node.KillProcess()
		if !c.DrawBool(c.config.WitnessSurvivalProbability) {
			node.Crash()
		}
		c.sendLinkEvent(node, func(peer *engine.Engine) { peer.Peers.HandleDisconnect(node.ID) })
	}
}

func (c *Cluster) sendLinkEvent(from *world.Node, notify func(*engine.Engine)) {
	for _, peer := range c.Nodes {
		if c.config.HasLinkEvents && peer != from && !c.Network.IsBlocked(from.ID, peer.ID) {
			c.AfterFunc(c.DrawDuration(maxLinkEventDelay), func() { c.runOnEngine(peer, notify) })
		}
	}
}

// runOnEngine runs action as an event of the node's current boot, if it has one.
func (c *Cluster) runOnEngine(node *world.Node, action func(*engine.Engine)) {
	node.Run(func() { action(c.engines[node]) })
}

// isCaughtUp reports whether the node runs and has completed L5.
func (c *Cluster) isCaughtUp(node *world.Node) bool {
	return node.IsRunning() && c.engines[node].Lease.GetStatus().IsCaughtUp
}

func (c *Cluster) selectNodes(isSelected func(*world.Node) bool) (nodes []*world.Node) {
	for _, node := range c.Nodes {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *Cluster) listSiteNodes(site string) []*world.Node {
	return c.selectNodes(func(node *world.Node) bool { return node.Site == site })
}
