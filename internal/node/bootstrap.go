package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/archive"
)

// archiveListingTimeout limits the delay of a bootstrap by an unreachable store.
const archiveListingTimeout = 3 * time.Second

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

// mayHaveArchivedSegments is also true if the archive cannot be listed.
func (n *node) mayHaveArchivedSegments() bool {
	if n.settings.Archive.Endpoint == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), archiveListingTimeout)
	defer cancel()
	var stream string
	store, err := n.openObjectStore(time.Now) // No peer has been reached yet.
	if err == nil {
		stream, _, err = archive.FindSegment(ctx, store, "")
	}
	if stream == "" && err == nil {
		return false
	}
	n.logger.Warn("the archive may hold segments of an earlier cluster, so a new cluster skips their epochs", "stream", stream, "error", err)
	return true
}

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
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.logger.Error("delete the bootstrap file: with it, a start on an erased disk can create a second cluster", "error", err)
		}
	}
}
