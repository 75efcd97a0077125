package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxStallPolls, in units of spacePollInterval, is how long a system call may take before the disk
// counts as stalled. Counting polls excludes the time for which the process is paused.
const maxStallPolls = 15

// stallDetector finds reads, writes and syncs that do not return.
type stallDetector struct {
	isStalled atomic.Bool

	mutex     sync.Mutex
	pollCount int
	// pendingCounts has the number of calls in progress for each pollCount at which one started.
	pendingCounts map[int]int
}

// startCall returns the argument of finishCall.
func (d *stallDetector) startCall() (startPoll int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pendingCounts[d.pollCount]++
	return d.pollCount
}

func (d *stallDetector) finishCall(startPoll int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pendingCounts[startPoll]--
	if d.pendingCounts[startPoll] == 0 {
		delete(d.pendingCounts, startPoll)
	}
}

func (d *stallDetector) advancePoll() (isStalled bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pollCount++
	for startPoll := range d.pendingCounts {
		isStalled = isStalled || d.pollCount-startPoll > maxStallPolls
	}
	return isStalled
}

func (d *disk) checkStall() {
	isStalled := d.stalls.advancePoll()
	wasStalled := d.stalls.isStalled.Swap(isStalled)
	if wasStalled != isStalled {
		d.Logger.Error("disk changed between stalled and responsive", "directory", d.Directory, "is_stalled", isStalled, "timeout", (maxStallPolls * spacePollInterval).String())
	}
}

// monitoredFile registers its reads with a stallDetector.
type monitoredFile struct {
	vfs.File
	stalls *stallDetector
}

func (f monitoredFile) ReadAt(buffer []byte, position int64) (int, error) {
	defer f.stalls.finishCall(f.stalls.startCall())
	return f.File.ReadAt(buffer, position)
}
