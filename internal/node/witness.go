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
	hasFile := prometheus.NewGauge(prometheus.GaugeOpts{Name: "baton_restart_witness", Help: "1 if the node keeps a restart witness."})
	n.registry.MustRegister(hasFile)
	file, err := witnessfile.Open(witnessfile.GetPath(n.settings.DataDirectory), formatIdentity(self.Node, initialMap))
	if err != nil {
		n.logger.Warn("running without a restart witness; a restart will count as a reboot", "error", err)
		return witness.Open(nil, self.Boot)
	}
	n.addCleanup(func() { file.Close() })
	hasFile.Set(1)
	return witness.Open(file, self.Boot)
}
