// This program is built within the sources of commit 42c205a. It fails if a stream_ended is not final.
package main

import (
	"log"

	"github.com/covey-live/baton/internal/engine"
	"github.com/covey-live/baton/internal/sim"
	"github.com/covey-live/baton/internal/sim/world"
)

const script = `
	connect a => resumed=0
	append a => acked=100
	disconnect a
	record within=1m => sealed=100
	drop acceptRequest from=c
	end c wait=100ms => pending # Only c has the record.
	restart c
	run 2s
	heal
	connect c => stream_ended
	isolate c
	connect a => stream_ended
`

func main() {
	if err := sim.RunScript(sim.ClusterConfig{Seed: 1, Map: world.NewMap(3, 1, 1), Options: engine.DefaultOptions()}, script); err != nil {
		log.Fatal(err)
	}
}
