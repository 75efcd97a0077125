package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/node/witnessfile"
)

// openWitness requires the lock of the data directory. A node without a witness file is still correct.
func (n *node) openWitness(self env.Sender, initialMap *topology.Map) *witness.Witness {
	isPersistent := prometheus.NewGauge(prometheus.GaugeOpts{Name: "baton_restart_witness", Help: "1 if the node keeps a restart witness that outlives its process and its container."})
	n.registry.MustRegister(isPersistent)
	var file *witnessfile.File
	cluster, err := checkClusterIdentity(n.settings)
	if err == nil {
		file, err = witnessfile.Open(witnessfile.GetPath(n.settings.DataDirectory), formatIdentity(self.Node, initialMap), cluster.configuredIDs[0])
	}
	if err != nil {
		n.logger.Warn("running without a restart witness; a restart will count as a reboot", "error", err)
		return witness.Open(nil, self.Boot)
	}
	n.addCleanup(func() { file.Close() })
	err = file.CheckPersistence()
	if err != nil { // It still serves a process that restarts inside the container.
		n.logger.Warn("the restart witness may not outlive this container, whose restart would count as a reboot", "error", err)
	} else {
		isPersistent.Set(1)
	}
	return witness.Open(file, self.Boot)
}
