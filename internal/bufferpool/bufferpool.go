// Package bufferpool lends reference-counted buffers, so that a received payload reaches its sends and its
// disk write without a copy or an allocation. See journal/payload-buffers.md.
//
// Invariants:
//   - A buffer returns to the pool only when each of its references has been released. A reference that is
//     never released is harmless: the garbage collector frees its buffer.
//   - Retain and Release panic if the buffer has returned to the pool since Get, even if it has been reused.
//   - The last bytes of a buffer are inverted when it returns, so a later read fails the payload's checksum.
package bufferpool

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minBufferBytes = 64
	// classesPerDoubling bounds the unused part of a buffer to a fifth.
	classBits, classesPerDoubling = 2, 1 << classBits
	// poisonBytes is the longest burst of errors that a CRC-32 always detects.
	poisonBytes = 4
)

var pools [bits.UintSize * classesPerDoubling]sync.Pool

type buffer struct {
	// state has the number of returns to the pool in its high 32 bits, and the reference count in the others.
	state atomic.Uint64
	data  []byte
	pool  *sync.Pool
}

// Reference keeps a buffer out of the pool. Copying a Reference moves it, and only Retain makes another.
// The zero value stands for memory that is not pooled, and its methods do nothing.
type Reference struct {
	buffer     *buffer
	generation uint32
}

// Get returns length bytes of arbitrary content, which the caller must overwrite, and their only reference.
func Get(length int) ([]byte, Reference) {
	lastIndex := max(length, minBufferBytes) - 1
	shift := bits.Len(uint(lastIndex)) - classBits - 1
	pool := &pools[shift*classesPerDoubling+lastIndex>>shift-classesPerDoubling]
	pooled, found := pool.Get().(*buffer)
	if !found {
		pooled = &buffer{data: make([]byte, (lastIndex>>shift+1)<<shift), pool: pool}
	}
	pooled.data = pooled.data[:length]
	return pooled.data[:length:length], Reference{pooled, uint32(pooled.state.Add(1) >> 32)}
}

// Retain returns a further reference to the buffer.
func (r Reference) Retain() Reference {
	if r.buffer != nil {
		r.addToCount(1)
	}
	return r
}

// Release ends the reference. Its holder must not use the data afterwards.
func (r Reference) Release() {
	isStillUsed := r.buffer == nil || r.addToCount(-1) > 0
	if isStillUsed {
		return
	}
	data := r.buffer.data
	for index := max(0, len(data)-poisonBytes); index < len(data); index++ {
		data[index] ^= 0xff
	}
	r.buffer.state.Store(uint64(r.generation+1) << 32)
	r.buffer.pool.Put(r.buffer)
}

// Abandon clears the reference without releasing it. The buffer then never returns to the pool, so the data
// may be shared with code that does not count references.
func (r *Reference) Abandon() { *r = Reference{} }

func (r Reference) addToCount(delta int) (referenceCount uint32) {
	for {
		state := r.buffer.state.Load()
		if uint32(state>>32) != r.generation || uint32(state) == 0 {
			panic(fmt.Sprintf("use of a released buffer: generation=%d, reference_count=%d, expected generation=%d", state>>32, uint32(state), r.generation))
		}
		next := state + uint64(delta)
		isSwapped := r.buffer.state.CompareAndSwap(state, next)
		if isSwapped {
			return uint32(next)
		}
	}
}
