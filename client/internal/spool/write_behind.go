package spool

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/protocol"
)

const (
	// MaxCachedBytes of the newest chunks stay in memory, so that sending them reads no disk.
	MaxCachedBytes = 32 << 20
	// RetryInterval paces the attempts to write a directory that has failed.
	RetryInterval = time.Second
	// attemptReserve is how far the stored attempt number is ahead at least, so that no Hello waits for the disk.
	attemptReserve = 1024
	// backlogSyncInterval is about how much of a backlog a power loss erases. Chunks that are acked sooner are never synced.
	backlogSyncInterval = time.Second
)

// WriteBehind is the diskQueue that no send waits for. One goroutine copies the chunks of a Store to a new
// Spool in a state directory, and another syncs them.
//
// Invariant: the stored session has HasUnspooledChunks, so a later process appends nothing to it.
type WriteBehind struct {
	syncs          *DeferredSyncs
	stateDirectory string
	origin         Origin
	store          *Store
	clock          clock.WriteClock
	// onChange follows a change of GetError, or a drop from memory. It must not block.
	onChange func()

	// retries ends the wait for RetryInterval.
	wakeups, retries, stopped chan struct{}
	workers                   sync.WaitGroup
	// spool is nil while none could be created. Only the writing goroutine replaces it.
	spool atomic.Pointer[Spool]
	// isLate is set from a timeout of WaitForChunks until the next append.
	isLate atomic.Bool
	// needsSync is set by a new manifest.
	needsSync atomic.Bool
	// savedSession is in the manifest, and savedAck in the file acked. Both belong to the writing goroutine.
	savedSession Session
	savedAck     Position

	mutex   sync.Mutex
	session Session
	err     error
	// nextPass is closed after the next pass over the session and the chunks.
	nextPass chan struct{}
}

// StartWriteBehind does no I/O in the calling goroutine. The caller must call Close.
func StartWriteBehind(syncs *DeferredSyncs, stateDirectory string, origin Origin, store *Store, writeClock clock.WriteClock, onChange func()) *WriteBehind {
	w := &WriteBehind{
		syncs: syncs, stateDirectory: stateDirectory, origin: origin, store: store, clock: writeClock, onChange: onChange,
		wakeups: make(chan struct{}, 1), retries: make(chan struct{}, 1), stopped: make(chan struct{}), nextPass: make(chan struct{}),
	}
	w.workers.Go(w.runWrites)
	w.workers.Go(w.runSyncs)
	return w
}

// WaitForChunks returns once the spool has the chunks of the Store, or after timeout. It does not wait for a
// disk that has made no progress since the last timeout.
func (w *WriteBehind) WaitForChunks(timeout time.Duration) {
	if w.isLate.Load() || w.GetError() != nil {
		w.requestPass()
	} else if !waitForClose(w.requestPass(), timeout) {
		w.isLate.Store(true)
	}
}

// WaitForPass returns once the session and the chunks are written or have failed, or after timeout. It retries a
// failed disk at once, because a full one still takes the session.
func (w *WriteBehind) WaitForPass(timeout time.Duration) {
	pass := w.requestPass()
	select {
	case w.retries <- struct{}{}:
	default:
	}
	waitForClose(pass, timeout)
}

func waitForClose(pass <-chan struct{}, timeout time.Duration) (isClosed bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-pass:
		return true
	case <-timer.C:
		return false
	}
}

func (w *WriteBehind) requestPass() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case w.wakeups <- struct{}{}:
	default:
	}
	return w.nextPass
}

// ReleaseChunks also takes any other change of the session.
func (w *WriteBehind) ReleaseChunks(session Session) {
	session.HasUnspooledChunks, session.Attempt = true, (session.Attempt/attemptReserve+2)*attemptReserve
	w.mutex.Lock()
	w.session = session
	w.mutex.Unlock()
	w.requestPass()
}

func (w *WriteBehind) getSession() Session {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.session
}

// GetError returns the failure of the last pass, or nil.
func (w *WriteBehind) GetError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// GetDirectory returns the spool's directory, or "" without one.
func (w *WriteBehind) GetDirectory() string {
	if current := w.spool.Load(); current != nil {
		return current.directory
	}
	return ""
}

func (w *WriteBehind) ReadChunk(start Position) (protocol.Chunk, error) {
	return w.spool.Load().ReadChunk(start) // A chunk that has left memory implies a spool.
}

func (w *WriteBehind) runWrites() {
	for {
		select {
		case <-w.wakeups:
		case <-w.stopped:
			return
		}
		if w.runPass(false) != nil {
			select {
			case <-time.After(RetryInterval):
			case <-w.retries:
			case <-w.stopped:
				return
			}
			w.requestPass()
		}
	}
}

func (w *WriteBehind) runPass(isLast bool) error {
	w.mutex.Lock()
	pass, previousError := w.nextPass, w.err
	w.nextPass = make(chan struct{})
	w.mutex.Unlock()
	defer close(pass)
	err := w.prepareSpool(previousError != nil || isLast)
	hasAppended := false
	if err == nil {
		hasAppended, err = w.writeChunks()
	}
	if err != nil {
		err = fmt.Errorf("write to state directory %q: %w", w.stateDirectory, err)
	} else if !hasAppended && w.spool.Load().end > 0 { // Only a chunk can show that a full disk has space again.
		err = previousError
	}
	w.mutex.Lock()
	w.err = err
	w.mutex.Unlock()
	if (err == nil) != (previousError == nil) {
		w.onChange()
	}
	return err
}

// prepareSpool creates the spool, or clears its errors. It replaces one that was deleted, if memory has every unacked chunk.
func (w *WriteBehind) prepareSpool(hasFailed bool) error {
	current := w.spool.Load()
	if current != nil && hasFailed {
		current.DiscardUnsynced()
		w.savedSession = Session{}
		oldest, found := w.store.FindInMemory(0)
		if hasFile(current.directory, lockFileName) || found && oldest.Offset > w.getSession().AckedPosition {
			return nil
		}
		current.CloseFiles()
	} else if current != nil {
		return nil
	}
	created, err := createRunSpool(w.syncs.GetFileSystem(), w.stateDirectory, w.origin)
	if err == nil {
		created.calendar = newCalendar(w.clock)
		w.spool.Store(created)
	}
	return err
}

func (w *WriteBehind) writeChunks() (hasAppended bool, _ error) {
	for current := w.spool.Load(); ; hasAppended = true {
		_, end := current.GetPositions()
		chunk, found := w.store.FindInMemory(end)
		err := w.writeSession(current) // It has the ack of any chunk that FindInMemory has skipped.
		if err != nil || !found {
			return hasAppended, err
		}
		err = current.AppendChunk(chunk)
		if err == nil {
			end, err = current.SyncChunks()
		}
		if err != nil {
			return hasAppended, err
		}
		w.isLate.Store(false)
		if w.store.LimitMemory(MaxCachedBytes, end) {
			w.onChange()
		}
	}
}

func (w *WriteBehind) writeSession(current *Spool) error {
	session, amended := w.getSession(), w.savedSession
	amended.AckedOffset, amended.AckedPosition = amended.AckedOffset+(session.AckedPosition-amended.AckedPosition), session.AckedPosition
	switch {
	case session != amended:
		err := cmp.Or(current.SaveSession(session), current.GetWriteError())
		if err != nil {
			return err
		}
		w.savedSession = session
		w.needsSync.Store(true)
	case session.AckedPosition != w.savedAck:
		current.ReleaseChunks(session)
		_ = current.WriteAckedFile() // The next process then takes more chunks for unacked, which loses nothing.
	}
	w.savedAck = session.AckedPosition
	return nil
}

func (w *WriteBehind) runSyncs() {
	ticker := time.NewTicker(backlogSyncInterval)
	defer ticker.Stop()
	for previousEnd := Position(0); ; {
		select {
		case <-ticker.C:
		case <-w.stopped:
			return
		}
		hasBacklog := w.getSession().AckedPosition < previousEnd
		if current := w.spool.Load(); current != nil {
			_, previousEnd = current.GetPositions()
		}
		if w.needsSync.Swap(false) || hasBacklog {
			w.syncs.SyncFiles()
		}
	}
}

// Close exports the unacked chunks, and drops them from the Store. Those that the disk refuses stay there.
// If the export fails, the spool keeps its chunks for the next process.
func (w *WriteBehind) Close() (Export, error) {
	close(w.stopped)
	w.workers.Wait()
	writeError := w.runPass(true)
	current := w.spool.Load()
	if current != nil {
		current.DiscardUnsynced()
		current.ReleaseChunks(w.getSession())
	}
	var export Export
	var err error
	if current != nil && hasFile(current.directory, lockFileName) {
		end := current.end
		export, err = current.exportAndRemove()
		if export.LostBytes == 0 {
			w.store.DropFromMemory(end)
		}
	} else if current != nil {
		current.CloseFiles()
	}
	if w.store.CountMemoryBytes() > 0 {
		err = errors.Join(err, writeError)
	}
	return export, err
}
