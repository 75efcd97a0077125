package spool

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// DeferredSyncs takes the syncs of spools out of the path of their writes. Such a spool survives a crash of
// its process like any other. After a power loss it may be damaged from the last SyncFiles on.
type DeferredSyncs struct {
	files FileSystem

	mutex sync.Mutex
	// dirtyPaths has the files and directories whose sync was deferred.
	dirtyPaths map[string]bool
}

func NewDeferredSyncs(files FileSystem) *DeferredSyncs {
	return &DeferredSyncs{files: files, dirtyPaths: map[string]bool{}}
}

// GetFileSystem returns a FileSystem that syncs only an export at once, since its source is deleted next.
func (d *DeferredSyncs) GetFileSystem() FileSystem {
	files := d.files
	files.Sync = func(file *os.File) error {
		if strings.HasPrefix(filepath.Base(file.Name()), exportPrefix) {
			return errors.Join(d.files.Sync(file), d.files.syncDirectory(filepath.Dir(file.Name())))
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.dirtyPaths[file.Name()] = true
		return nil
	}
	files.Remove = func(path string) error {
		d.mutex.Lock()
		delete(d.dirtyPaths, path)
		d.mutex.Unlock()
		return d.files.Remove(path)
	}
	return files
}

// SyncFiles makes the deferred syncs. It ignores errors: the CRC of a record shows what a disk has lost.
func (d *DeferredSyncs) SyncFiles() {
	d.mutex.Lock()
	paths := d.dirtyPaths
	d.dirtyPaths = map[string]bool{}
	d.mutex.Unlock()
	for path := range paths {
		file, err := d.files.Open(path, os.O_WRONLY, 0)
		if err != nil { // It is a directory, or deleted.
			_ = d.files.syncDirectory(path)
			continue
		}
		_ = errors.Join(d.files.Sync(file), file.Close())
	}
}
