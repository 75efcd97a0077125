package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/covey-live/baton/internal/config"
)

// listBootstrapFiles returns the bootstrap files that exist.
func listBootstrapFiles(settings config.Node) []string {
	var paths []string
	// deploy/baton.service moves the file to its StateDirectory, whatever data_directory is.
	for _, directory := range append(filepath.SplitList(os.Getenv("STATE_DIRECTORY")), filepath.Dir(settings.InitialMapFile), settings.DataDirectory) {
		paths = append(paths, filepath.Join(directory, config.BootstrapFileName))
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || !info.Mode().IsRegular()
	})
}

func hasBootstrapFile(settings config.Node) bool { return len(listBootstrapFiles(settings)) > 0 }

// consumeBootstrapFiles removes the files once the register store has recorded them.
func (n *node) consumeBootstrapFiles() {
	isSynced := false
	n.loop.Run(func() { n.engine.Lease.WaitUntilSynced(func() { isSynced = true }) })
	var storeErr error
	n.waitUntil(context.Background(), func() bool {
		storeErr = n.engine.Lease.GetStatus().StoreError
		return isSynced || storeErr != nil
	})
	if storeErr == nil {
		n.removeBootstrapFiles()
	}
}

func (n *node) removeBootstrapFiles() {
	for _, path := range listBootstrapFiles(n.settings) {
		err := os.Remove(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.logger.Error("delete the bootstrap file: with it, a start on an erased disk can create a second cluster", "error", err)
		}
	}
}
