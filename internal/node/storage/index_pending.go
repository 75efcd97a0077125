package storage

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxPendingEntries take about 1 ms to insert, which the ack of one batch or one query waits for.
const maxPendingEntries = 1024

// pendingEntries holds the latest entries of the active file. Inserting them together and in key order
// avoids most cache misses in the memtable. Every read and update of the index inserts them first, and a
// crash loses them like the memtable.
type pendingEntries struct {
	mutex   sync.Mutex
	headers []recordHeader
	// end follows the last of headers.
	end checkpoint
}

// addEntries indexes the records of batch, which end at end. Closing a file inserts the pending entries.
func (x *chunkIndex) addEntries(batch *chunkBatch, end checkpoint) error {
	if err := x.disk.getFailure(); err != nil {
		return err
	}
	pending := &x.pending
	pending.mutex.Lock()
	batch.visitRecords(func(header recordHeader, _ []byte) { pending.headers = append(pending.headers, header) })
	pending.end = end
	isFull := len(pending.headers) >= maxPendingEntries
	pending.mutex.Unlock()
	if isFull {
		return x.insertPendingEntries()
	}
	return nil
}

// insertPendingEntries also works after a failure of the disk, whose synced chunks stay readable. It keeps
// the entries after an error, so no later read takes them for absent.
func (x *chunkIndex) insertPendingEntries() error {
	pending := &x.pending
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if len(pending.headers) == 0 {
		return nil
	}
	slices.SortFunc(pending.headers, func(a, b recordHeader) int {
		return cmp.Or(cmp.Compare(a.key.Stream, b.key.Stream), cmp.Compare(a.Offset, b.Offset))
	})
	err := x.applyBatch(pebble.NoSync, func(batch writeBatch) {
		update := indexBatch{writeBatch: batch}
		for _, header := range pending.headers {
			update.addEntry(header)
		}
		update.setIndexedBytes(pending.end.file, pending.end.indexedBytes)
		update.setCheckpoint(pending.end)
	})
	if err != nil {
		return x.disk.failOnError(err)
	}
	pending.headers = pending.headers[:0]
	return nil
}

// The remaining methods override those of database.

func (x *chunkIndex) Flush() error {
	if err := x.insertPendingEntries(); err != nil {
		return err
	}
	return x.DB.Flush()
}

func (x *chunkIndex) getValue(key []byte) ([]byte, error) {
	if err := x.insertPendingEntries(); err != nil {
		return nil, err
	}
	return x.database.getValue(key)
}

func (x *chunkIndex) getNumber(key []byte) (uint64, error) {
	if err := x.insertPendingEntries(); err != nil {
		return 0, err
	}
	return x.database.getNumber(key)
}

func (x *chunkIndex) iterateRange(from, end []byte, use func(*pebble.Iterator) error) error {
	if err := x.insertPendingEntries(); err != nil {
		return err
	}
	return x.database.iterateRange(from, end, use)
}
