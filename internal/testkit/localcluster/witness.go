package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/covey-live/baton/internal/node/witnessfile"
)

// ownerLinkSuffix names a symbolic link beside a witness. Its target is the /proc directory of the
// process that runs the cluster, so the link dangles if that process is killed.
const ownerLinkSuffix = ".owner"

// RemoveWitness makes the next start of a stopped node equal to one after a reboot.
func (n *Node) RemoveWitness() error { return os.RemoveAll(witnessfile.GetPath(n.DataDirectory)) }

// linkWitnesses first removes the witnesses of killed clusters, which would occupy memory until a reboot.
// It ignores errors: a system may have no witnesses, and a file may belong to another user.
func (c *Cluster) linkWitnesses() {
	links, _ := filepath.Glob(filepath.Join(filepath.Dir(witnessfile.GetPath(c.Directory)), "baton-witness-*"+ownerLinkSuffix))
	for _, link := range links {
		_, err := os.Stat(link)
		if errors.Is(err, os.ErrNotExist) {
			removeLinkedWitness(strings.TrimSuffix(link, ownerLinkSuffix))
		}
	}
	for _, node := range c.Nodes {
		_ = os.Symlink("/proc/"+strconv.Itoa(os.Getpid()), witnessfile.GetPath(node.DataDirectory)+ownerLinkSuffix)
	}
}

func removeLinkedWitness(path string) {
	_ = os.RemoveAll(path)
	_ = os.Remove(path + ownerLinkSuffix)
}
