package provision

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/covey-live/baton/internal/config"
)

// WriteBootstrapFiles lets the next start of the nodes of layout create the cluster.
func WriteBootstrapFiles(directory string, layout *config.Topology) (err error) {
	for _, node := range layout.ListNodes() {
		err = errors.Join(err, WriteFile(filepath.Join(GetNodeDirectory(directory, node.ID), config.BootstrapFileName), nil))
	}
	return err
}

// RemoveBootstrapFiles keeps the files of a cluster that exists from being installed again.
func RemoveBootstrapFiles(directory string) (err error) {
	for _, path := range listNodeFiles(directory, config.BootstrapFileName) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
