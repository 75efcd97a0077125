package media

import (
	"io"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

// holdTimeout is the longest that bytes wait for the input that decides their chunk. It exceeds the
// frame interval of any usual stream.
const holdTimeout = 200 * time.Millisecond

// Chunker splits a byte stream into one chunk per video frame, or per audio PES packet while there is
// no video. After an error, every method returns that error. The caller must call Close.
type Chunker struct {
	mutex    sync.Mutex
	splitter splitter
	// holdTimer runs while the splitter holds bytes. It restarts with each chunk.
	holdTimer    *time.Timer
	isTimerArmed bool
}

// NewChunker returns a Chunker for any bytes. Those that are not MPEG-TS get no flags. warn gets
// each defect of the input once. Calls of write and warn never overlap, but may come from another goroutine.
func NewChunker(write func(Chunk) error, warn func(text string)) *Chunker {
	warnings := warnings{warn, map[string]bool{}}
	c := &Chunker{splitter: splitter{warnings: warnings, marker: marker{warnings: warnings}}}
	c.splitter.write = func(chunk Chunk) error {
		c.isTimerArmed = false
		c.holdTimer.Stop() // write may block for longer than holdTimeout.
		return write(chunk)
	}
	c.holdTimer = time.AfterFunc(holdTimeout, func() { _ = c.runStep(c.splitter.flushAll) }) // The next call returns the error.
	c.holdTimer.Stop()
	return c
}

// NewStrictChunker returns a Chunker for one connection of an encoder. It writes only 188-byte
// packets, fails on an input that has none, and its first chunk is a discontinuity.
func NewStrictChunker(write func(Chunk) error, warn func(text string)) *Chunker {
	c := NewChunker(write, warn)
	c.splitter.isStrict, c.splitter.flags = true, protocol.FlagDiscontinuity
	return c
}

// MarkContinuation precedes the first Write if the input may continue that of an earlier Chunker.
func (c *Chunker) MarkContinuation() { c.splitter.hasEarlierInput = true }

// Write implements io.Writer. The last frame stays open until the next one, Flush or holdTimeout.
func (c *Chunker) Write(data []byte) (int, error) {
	return len(data), c.runStep(func() { c.splitter.addInput(data) })
}

// Flush writes every byte whose flags do not depend on later input.
func (c *Chunker) Flush() error { return c.runStep(c.splitter.flushDecided) }

// MarkGap records that input is missing before the next Write.
func (c *Chunker) MarkGap() error { return c.runStep(c.splitter.markGap) }

// Close writes the remaining bytes. No chunk is written after it returns.
func (c *Chunker) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.holdTimer.Stop()
	if c.splitter.err == nil {
		c.splitter.endInput()
	}
	err := c.splitter.err
	c.splitter.err = io.ErrClosedPipe
	return err
}

func (c *Chunker) runStep(step func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.splitter.err != nil {
		return c.splitter.err
	}
	step()
	if !c.isTimerArmed && c.splitter.hasUnwrittenInput() {
		c.isTimerArmed = true
		c.holdTimer.Reset(holdTimeout)
	}
	return c.splitter.err
}
