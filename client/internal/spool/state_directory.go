package spool

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A state directory has one spool directory per run of a publisher, named STREAM.RANDOM. Each also holds
// runLockFileName, which only that run locks, and originFileName, which is written once both locks are held.
const (
	originFileName, runLockFileName = "origin.json", "run.lock"
	// exitTimeout covers the exit of a killed publisher of the same stream. A running one delays a start by that much.
	exitTimeout = 200 * time.Millisecond
	// inspectionTimeout covers the ListOrphans of the publishers of other streams.
	inspectionTimeout = 1500 * time.Millisecond
)

// Origin identifies the run that created a spool in a state directory.
type Origin struct {
	Stream    string    `json:"stream"`
	Servers   []string  `json:"servers"`
	StartedAt time.Time `json:"started_at"`
}

// HasSameTarget reports whether both name one stream, and share a server or name none.
func (o Origin) HasSameTarget(other Origin) bool {
	isShared := func(server string) bool { return slices.Contains(other.Servers, server) }
	return o.Stream == other.Stream && (slices.ContainsFunc(o.Servers, isShared) || len(o.Servers)+len(other.Servers) == 0)
}

// Orphan is a spool of a state directory that no process uses.
type Orphan struct {
	Origin
	Directory    string
	UnackedBytes int64
	HasResumed   bool
	// ExportedPaths are the files of earlier exports.
	ExportedPaths []string
	// Error says why the spool cannot resume.
	Error error
}

func makeStateDirectory(stateDirectory string) error {
	return cmp.Or(os.MkdirAll(stateDirectory, 0o700), checkOwner(stateDirectory))
}

func createRunSpool(files FileSystem, stateDirectory string, origin Origin) (*Spool, error) {
	content, err := json.Marshal(origin)
	err = cmp.Or(err, makeStateDirectory(stateDirectory))
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(stateDirectory, origin.Stream+".")
	if err != nil {
		return nil, err
	}
	created, err := openSpool(files, directory, origin.Stream)
	if err == nil {
		created.runLockFile, err = openLockedFile(created.getPath(runLockFileName))
		if err == nil {
			err = files.overwriteFile(created.getPath(originFileName), content)
		}
		if err != nil {
			created.CloseFiles()
		}
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return created, nil
}

// ListOrphans returns the orphans that hold bytes, oldest first, and deletes the others. It skips ownDirectory.
// It takes those of stream if isSameStream is set, and otherwise the rest, for whose locks it does not wait.
func ListOrphans(files FileSystem, stateDirectory, stream, ownDirectory string, isSameStream bool) (orphans []Orphan) {
	if checkOwner(stateDirectory) != nil {
		return nil
	}
	entries, _ := os.ReadDir(stateDirectory) // The run's own spool reports an unusable directory.
	for _, entry := range entries {
		orphan := Orphan{Directory: filepath.Join(stateDirectory, entry.Name())}
		content, originError := files.readFile(filepath.Join(orphan.Directory, originFileName))
		starts, _ := listChunkFiles(orphan.Directory)
		if orphan.Directory == ownDirectory || originError != nil && len(starts) == 0 { // It may not be locked yet.
			continue
		}
		_ = json.Unmarshal(content, &orphan.Origin) // A damaged origin matches no target.
		if (orphan.Stream == stream) == isSameStream && orphan.loadState(files, isSameStream) {
			orphans = append(orphans, orphan)
		}
	}
	slices.SortFunc(orphans, func(a, b Orphan) int { return a.StartedAt.Compare(b.StartedAt) })
	return orphans
}

// isRunActive reports whether the run that created directory still has it after exitTimeout.
func isRunActive(directory string) bool {
	return hasFile(directory, runLockFileName) && isLockHeld(retryOperation(exitTimeout, isLockHeld, func() error {
		file, err := openLockedFile(filepath.Join(directory, runLockFileName))
		if err != nil {
			return err
		}
		return closeLockedFile(file)
	}))
}

// loadState reports whether the directory is an orphan that holds bytes, or one of the same stream that stays locked.
func (o *Orphan) loadState(files FileSystem, isSameStream bool) bool {
	var lockTimeout time.Duration
	if isSameStream {
		if isRunActive(o.Directory) {
			return false
		}
		lockTimeout = inspectionTimeout
	}
	opened, err := openWithLockTimeout(files, o.Directory, "", nil, lockTimeout)
	if err != nil {
		o.Error = err
		return (isSameStream || !isLockHeld(err)) && !errors.Is(err, os.ErrNotExist)
	}
	o.Stream = cmp.Or(o.Stream, opened.stream)
	o.UnackedBytes, o.HasResumed, o.Error = int64(opened.end-opened.session.AckedPosition), opened.session.HasResumed, opened.MetadataError
	o.ExportedPaths = listExports(o.Directory)
	if o.UnackedBytes == 0 {
		_, _ = opened.exportAndRemove() // The next start tries again.
		return len(o.ExportedPaths) > 0
	}
	opened.CloseFiles()
	return true
}

func listExports(directory string) (paths []string) {
	entries, _ := os.ReadDir(directory) // The spool has just been opened.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), exportPrefix) || strings.HasPrefix(entry.Name(), damagedPrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

// ExportOrphan exports the unacked bytes of an orphan, and deletes its directory unless that holds an export.
func ExportOrphan(files FileSystem, directory string) (Export, error) {
	opened, err := openWithLockTimeout(files, directory, "", nil, directoryLockTimeout)
	if errors.Is(err, os.ErrNotExist) { // Another publisher has delivered it.
		return Export{}, nil
	} else if err != nil {
		return Export{}, fmt.Errorf("open spool directory %q: %w", directory, err)
	}
	return opened.exportAndRemove()
}

// exportAndRemove deletes no file that the user has added.
func (s *Spool) exportAndRemove() (export Export, err error) {
	if s.session.AckedPosition >= s.end {
		s.session.Input = InputRecord{}
		_ = s.Close(true) // No byte depends on the files that remain.
	} else {
		export, err = s.ExportAndClose()
	}
	if err == nil && len(listExports(s.directory)) == 0 {
		_ = errors.Join(s.files.Remove(s.getPath(originFileName)), s.files.Remove(s.getPath(runLockFileName)),
			s.files.Remove(s.getPath(lockFileName)), s.files.Remove(s.directory))
	}
	return export, err
}
