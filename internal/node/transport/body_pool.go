package transport

import (
	"math/bits"
	"sync"
)

// minPooledBodyBytes is the size from which zeroing a body costs more than pooling it.
const minPooledBodyBytes = 8 << 10

// bodyPools maps a buffer size to its *bufferPool. There are four sizes for each power of two.
var bodyPools sync.Map

// getPooledBody returns length bytes of arbitrary content. recycle offers them to a later call;
// without it they are garbage-collected.
func getPooledBody(length int) (body []byte, recycle func()) {
	step := 1 << (bits.Len(uint(length)) - 3)
	bufferBytes := (length + step - 1) / step * step
	entry, found := bodyPools.Load(bufferBytes)
	if !found {
		entry, _ = bodyPools.LoadOrStore(bufferBytes, &bufferPool{bufferBytes: bufferBytes})
	}
	pool := entry.(*bufferPool)
	buffer := pool.getBuffer()
	return (*buffer)[:length:length], func() { pool.putBuffer(buffer) }
}
