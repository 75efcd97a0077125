package agent

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	// minDropDuration is the least timestamp gap that the chunker marks as a discontinuity.
	minDropDuration = time.Second
	// maxLiveSpeed, in media time per real time, exceeds the clock error of any live source.
	maxLiveSpeed = 1.1
	// maxLiveBurst is how much media time a live source may have queued when it connects.
	maxLiveBurst = 10 * time.Second
)

// WriteFunc blocks while its buffer is full.
type WriteFunc func(chunk media.Chunk) error

// dropCounter writes every chunk, and counts what a live encoder drops while a write blocks. It discards
// nothing itself, because no timing tells a live source from a file, which can wait.
type dropCounter struct {
	write  WriteFunc
	report func(format string, arguments ...any)

	timing          inputTiming
	droppedDuration time.Duration
}

// inputTiming compares the media time of one connection with real time.
type inputTiming struct {
	// firstWriteTime is zero before the first chunk.
	firstWriteTime, lastWriteEndTime   time.Time
	timestamp, lastStep, mediaDuration time.Duration
	// delay rises while a write blocks, and falls as the input catches up.
	delay time.Duration
	// maxLead is the most by which mediaDuration has exceeded the time since firstWriteTime.
	maxLead time.Duration
	// isUnpaced is set once the input has been ahead of any live source. Its gaps are those of its file.
	isUnpaced bool
}

// addChunk returns the part of a timestamp gap before chunk that the delay explains.
func (t *inputTiming) addChunk(chunk media.Chunk) (gap time.Duration) {
	now := time.Now()
	if t.firstWriteTime.IsZero() {
		t.firstWriteTime, t.lastWriteEndTime, t.timestamp = now, now, chunk.Timestamp
	}
	step := chunk.Timestamp - t.timestamp
	if chunk.Flags&protocol.FlagDiscontinuity == 0 {
		t.mediaDuration += step // A negative step cancels the jitter of an earlier one.
	}
	t.maxLead = max(t.maxLead, t.mediaDuration-now.Sub(t.firstWriteTime))
	t.isUnpaced = t.isUnpaced || (t.mediaDuration-maxLiveBurst).Seconds() > maxLiveSpeed*now.Sub(t.firstWriteTime).Seconds()
	recovered := min(max(step-now.Sub(t.lastWriteEndTime), 0), t.delay)
	if !t.isUnpaced {
		gap = min(step-t.lastStep, recovered)
	}
	t.timestamp, t.delay = chunk.Timestamp, t.delay-recovered
	if step > 0 {
		t.lastStep = step
	}
	return gap
}

func (d *dropCounter) writeChunk(chunk media.Chunk) error {
	d.recordDrop(d.timing.addChunk(chunk))
	startTime := time.Now()
	err := d.write(chunk)
	pause := time.Since(startTime)
	d.timing.lastWriteEndTime, d.timing.delay = startTime.Add(pause), d.timing.delay+pause
	if pause >= maxLiveBurst {
		d.report("the input was paused for %.1f s; a live encoder may have dropped that much", pause.Seconds())
	}
	return err
}

// endConnection counts the input that a delayed encoder still held when its connection failed.
func (d *dropCounter) endConnection(hasFailed bool) {
	if hasFailed && !d.timing.isUnpaced {
		d.recordDrop(d.timing.delay)
	}
	d.timing = inputTiming{}
}

func (d *dropCounter) recordDrop(duration time.Duration) {
	if duration >= minDropDuration {
		d.droppedDuration += duration
		d.report("the encoder dropped %.1f s of input while the buffer was full", duration.Seconds())
	}
}

// describeDrops returns nil if no encoder dropped input.
func (d *dropCounter) describeDrops() error {
	if d.droppedDuration == 0 {
		return nil
	}
	return fmt.Errorf("%w: the encoder dropped %.1f s of input because the buffer was full", ErrInputLost, d.droppedDuration.Seconds())
}
