package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxInputDelay is how far a full buffer may hold the input behind real time. Socket buffers and an
	// encoder's queue can absorb that much. Beyond it a live encoder drops frames or disconnects.
	maxInputDelay         = 10 * time.Second
	discardReportInterval = 10 * time.Second
	// minSkipDuration is the least timestamp gap that the chunker marks as a discontinuity.
	minSkipDuration = time.Second
	// maxLiveSpeed, in media time per real time, exceeds the clock error of any live source.
	maxLiveSpeed = 1.1
)

// ErrInputDiscarded reports that Serve or the encoder discarded input because the buffer was full.
var ErrInputDiscarded = errors.New("the buffer was full")

// WriteFunc blocks while its buffer is full, and then returns the cause of ctx if that ends first.
type WriteFunc func(ctx context.Context, chunk media.Chunk) error

// discarder keeps the input flowing at real time. What the buffer does not take by then is discarded
// up to the next keyframe, which becomes a discontinuity. An unpaced input is only paused.
type discarder struct {
	write  WriteFunc
	report func(format string, arguments ...any)

	// delay rises while a write blocks, and falls with the media time of the input.
	delay        time.Duration
	timestamp    time.Duration
	hasKeyframes bool
	// gap is the zero value unless input is being discarded. total includes it.
	gap, total mediaAmount
	reportedAt time.Time
	// skippedDuration is the media time that the encoder omitted while it was delayed.
	skippedDuration time.Duration
	pacing          pacing
}

// pacing compares the media time of one connection with real time.
type pacing struct {
	connectedAt   time.Time
	mediaDuration time.Duration
	// isUnpaced is set once the input has been maxInputDelay ahead of any live source, as a file is.
	isUnpaced bool
	// followsUnpaced is set after an unpaced connection, until this one has spent maxInputDelay outside
	// writes. A file cannot get ahead in a buffer that the previous file has filled.
	followsUnpaced bool
	writeDuration  time.Duration
}

func (p *pacing) mayBeUnpaced() bool { return p.isUnpaced || p.followsUnpaced }

func (p *pacing) addMediaTime(step time.Duration) {
	p.mediaDuration += step
	p.isUnpaced = p.isUnpaced || (p.mediaDuration-maxInputDelay).Seconds() > maxLiveSpeed*time.Since(p.connectedAt).Seconds()
	p.followsUnpaced = p.followsUnpaced && time.Since(p.connectedAt)-p.writeDuration < maxInputDelay
}

type mediaAmount struct {
	byteCount uint64
	duration  time.Duration
}

func (a *mediaAmount) addChunk(chunk media.Chunk, duration time.Duration) {
	a.byteCount, a.duration = a.byteCount+uint64(len(chunk.Payload)), a.duration+duration
}

func (a mediaAmount) String() string {
	return fmt.Sprintf("%.1f s (%s)", a.duration.Seconds(), humanize.Bytes(a.byteCount))
}

func (d *discarder) writeChunk(chunk media.Chunk) error {
	step, startsSegment := chunk.Timestamp-d.timestamp, chunk.Flags&(protocol.FlagKeyframe|protocol.FlagSplit) != 0
	if chunk.Flags&protocol.FlagDiscontinuity != 0 {
		d.recordEncoderSkip(min(step, d.delay))
		step = 0
	}
	d.pacing.addMediaTime(step) // A negative step cancels the jitter of an earlier one.
	step = max(step, 0)
	d.timestamp, d.delay, d.hasKeyframes = chunk.Timestamp, max(d.delay-step, 0), d.hasKeyframes || startsSegment
	isInGap, err := d.gap.byteCount > 0, ErrInputDiscarded
	if !isInGap {
		err = d.writeWithin(maxInputDelay-d.delay, chunk)
	} else if chunk.Flags |= protocol.FlagDiscontinuity; startsSegment || !d.hasKeyframes {
		err = d.writeWithin(0, chunk)
	}
	switch {
	case errors.Is(err, ErrInputDiscarded):
		d.discardChunk(chunk, step)
		return nil
	case err == nil && isInGap:
		d.report("the buffer has room again, after %v of input was discarded", d.gap)
		d.gap = mediaAmount{}
	}
	return err
}

// recordEncoderSkip takes the part of a timestamp gap that the delay explains.
func (d *discarder) recordEncoderSkip(duration time.Duration) {
	if duration >= minSkipDuration {
		d.delay, d.skippedDuration = d.delay-duration, d.skippedDuration+duration
		d.report("the encoder dropped %.1f s of input while the buffer was full", duration.Seconds())
	}
}

func (d *discarder) writeWithin(timeout time.Duration, chunk media.Chunk) error {
	ctx, cancel := context.WithTimeoutCause(context.Background(), timeout, ErrInputDiscarded)
	defer cancel()
	if d.pacing.mayBeUnpaced() {
		ctx = context.WithoutCancel(ctx)
	}
	defer func(startedAt time.Time) {
		elapsed := time.Since(startedAt)
		d.delay, d.pacing.writeDuration = min(d.delay+elapsed, maxInputDelay), d.pacing.writeDuration+elapsed
	}(time.Now())
	return d.write(ctx, chunk)
}

func (d *discarder) discardChunk(chunk media.Chunk, duration time.Duration) {
	isFirst := d.gap.byteCount == 0
	d.gap.addChunk(chunk, duration)
	if d.total.addChunk(chunk, duration); isFirst || time.Since(d.reportedAt) >= discardReportInterval {
		d.reportedAt = time.Now()
		d.report("the buffer is full: discarding the input until acks arrive; %v discarded in all", d.total)
	}
}

// describeLoss returns nil if nothing was discarded.
func (d *discarder) describeLoss() (err error) {
	if d.total.byteCount > 0 {
		err = fmt.Errorf("discarded %v of input: %w", d.total, ErrInputDiscarded)
	}
	if d.skippedDuration > 0 {
		err = errors.Join(err, fmt.Errorf("the encoder dropped %.1f s of input: %w", d.skippedDuration.Seconds(), ErrInputDiscarded))
	}
	return err
}
