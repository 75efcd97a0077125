package egress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/engine"
	"github.com/covey-live/baton/internal/sim"
	"github.com/covey-live/baton/internal/sim/world"
)

func TestStaleDescriptorWithAnUnresponsiveReplicaDoesNotDelayARead(t *testing.T) {
	for _, fault := range []string{"crash a", "crash c", "pause b", "isolate c"} {
		t.Run(fault, func(t *testing.T) {
			config := sim.ClusterConfig{Seed: 1, Map: world.NewMap(5, 1, 1), Options: engine.DefaultOptions(), HasArchive: true, EncodeMessages: true}
			config.Options.Repair.ArchiveSurvivesSiteLoss = true
			config.Options.Repair.AuditDelay = time.Second
			require.NoError(t, sim.RunScript(config, `
				connect a => resumed=0
				append a => acked=100
				connect a as=second => resumed=100
				append second => acked=200
				disconnect second
				run 6s # Archiving starts after 8 s.
				follow e => [0, 100) # e caches the descriptors of both segments.
				stored within=4s => 0
				`+fault+`
				follow e offset=100 wait=1s => [100, 200)
			`))
		})
	}
}
