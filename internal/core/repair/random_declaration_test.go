package repair_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

var declarationSeedCount = flag.Uint64("declaration-seeds", 24, "number of seeds of TestDeclarationLosesNothingThatItsWaiversDoNotName")

// diskState is what a node can return to: a disk, and the witness that it had then.
type diskState struct {
	image  world.DiskImage
	memory witness.Words
}

func saveDiskState(node *world.Node) diskState {
	node.KillProcess()
	return diskState{node.Disk.TakeSnapshot(), slices.Clone(node.WitnessMemory.(witness.Words))}
}

// damageDisk injects one random fault into the stopped node, and returns the waivers that an operator
// who knows that fault may give because their risk is absent.
func (c *testCluster) damageDisk(node *world.Node, earlier diskState, sealed record.Descriptor) (safeWaivers []string) {
	switch c.Random.IntN(5) {
	case 0:
		return []string{"unconfirmed", "unread"}
	case 1:
		node.Disk.CorruptChunk(getKey(sealed), sealed.Start)
		return []string{"unconfirmed", "damaged:" + string(node.ID)}
	case 2:
		node.Disk.Wipe()
	default:
		node.Disk.RestoreSnapshot(earlier.image)
	}
	return []string{"unread", "damaged:" + string(node.ID)}
}

// Two sites have faults here, which is beyond the model of package sim: one is declared lost, and in another a node
// starts on any disk with any witness. The operator waives every obstacle that is harmless in that run.
func TestDeclarationLosesNothingThatItsWaiversDoNotName(t *testing.T) {
	testenv.SkipSlowTest(t)
	var declaredCount atomic.Uint64
	t.Cleanup(func() {
		require.Positive(t, declaredCount.Load())
		require.Less(t, declaredCount.Load(), *declarationSeedCount)
	})
	for seed := range *declarationSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(3+2*int(seed%2), 1, 2), withoutScrubber())
			*c.Random = *rand.New(rand.NewPCG(seed, 0))
			if c.declareAfterRandomFaults() {
				declaredCount.Add(1)
			}
			c.Network.Filter = nil
			c.RunFor(time.Minute)
			c.requireReadable(0)
		})
	}
}

// declareAfterRandomFaults starts the declared node again if the declaration is refused.
func (c *testCluster) declareAfterRandomFaults() (isDeclared bool) {
	damaged, holder, others := c.Nodes[0], c.Nodes[1], c.Nodes[2:]
	c.publishSegments(1)
	c.RunFor(2 * time.Minute)
	earlier := saveDiskState(damaged)
	missesBoot := c.DrawBool(0.6)
	if missesBoot {
		damaged.Crash()
		if c.DrawBool(0.5) {
			damaged.Disk.Wipe()
		}
	}
	damaged.Start()
	c.RunFor(2 * time.Minute)

	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return hasType(packet, "*read.fetchRequest") || hasType(packet, "*segment.Append") && packet.To != damaged.ID && packet.To != holder.ID
	})
	sealed := c.publishSegments(1)
	holder.KillProcess()
	damaged.KillProcess()
	names := c.damageDisk(damaged, earlier, sealed)
	switch c.Random.IntN(3) {
	case 0:
		damaged.Crash()
	case 1:
		if missesBoot {
			damaged.WitnessMemory = earlier.memory
		}
	}
	if c.DrawBool(0.7) { // No peer remembers the node's boots.
		for _, node := range others {
			node.KillProcess()
			node.Start()
		}
	}
	damaged.Start()
	c.RunFor(2*time.Second + c.DrawDuration(20*time.Second))
	for _, node := range others {
		names = append(names, "unconfirmed:"+string(node.ID))
	}
	waivers, err := membership.ParseWaivers(names, damaged.Env.Topology.Map())
	require.NoError(c.t, err)
	err = c.awaitDeclaration(holder, waivers...)
	if err != nil {
		require.ErrorContains(c.t, err, "--accept-data-loss")
		holder.Start()
	}
	return err == nil
}
