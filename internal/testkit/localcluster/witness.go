package localcluster

import (
	"os"

	"github.com/covey-live/baton/internal/node/witnessfile"
)

// RemoveWitness makes the next start of a stopped node equal to one after a reboot.
func (n *Node) RemoveWitness() error { return os.RemoveAll(witnessfile.GetPath(n.DataDirectory)) }
