package storage

import (
	"bytes"
	"io"
)

// scanWindowBytes is the read buffer of a scan. It is refilled when it holds less than one record
// of the maximum size.
const scanWindowBytes = 3 * maxRecordBytes

// scannedRecord is a record with a valid header.
type scannedRecord struct {
	recordHeader
	syncedLength int64
	// data holds the record, or less if the file ends. It is valid only during the visit.
	data []byte
	// followsDamage is set if bytes other than padding and the remains of deleted records lie
	// between the previous record and this one.
	followsDamage bool
}

// hasHole reports whether the part of the payload in any block is all zeros, as after a deletion.
func (r scannedRecord) hasHole() bool {
	for start := roundUpToBlock(r.location.position) - r.location.position; start < int64(len(r.data)); start += blockBytes {
		if isZero(r.data[start:min(start+blockBytes, int64(len(r.data)))]) {
			return true
		}
	}
	return false
}

// endsInHole reports a deleted record whose part of its last block is all zeros.
func (r scannedRecord) endsInHole() bool {
	start := roundDownToBlock(r.location.position+int64(len(r.data))-1) - r.location.position
	return start > 0 && isZero(r.data[start:]) && r.decodePayload(r.data) == nil
}

var zeroBlock [blockBytes]byte

func isZero(data []byte) bool { return bytes.Count(data, zeroBlock[:1]) == len(data) }

// scanResult describes the blocks of a scanned file.
type scanResult struct {
	fileBytes int64
	// strayBlocks are unreadable, or have bytes other than zeros outside the visited records.
	strayBlocks, unreadableBlocks blockSet
}

// fileWindow reads a file sequentially.
type fileWindow struct {
	scanResult
	file     io.ReaderAt
	buffer   []byte
	position int64
	data     []byte // the part of buffer that holds the file from position on
}

func newFileWindow(file io.ReaderAt, position, fileBytes int64) *fileWindow {
	buffer := make([]byte, min(scanWindowBytes, max(0, fileBytes-position)))
	return &fileWindow{scanResult: scanResult{fileBytes, newBlockSet(fileBytes), newBlockSet(fileBytes)}, file: file, buffer: buffer, position: position}
}

// advance skips byteCount bytes, and ensures that data holds any record that starts there.
func (w *fileWindow) advance(byteCount int) error {
	w.position, w.data = w.position+int64(byteCount), w.data[byteCount:]
	end := w.position + int64(len(w.data))
	if len(w.data) >= maxRecordBytes || end >= w.fileBytes {
		return nil
	}
	keptBytes := copy(w.buffer, w.data)
	w.data = w.buffer[:min(int64(len(w.buffer)), w.fileBytes-w.position)]
	return w.readRange(w.file, w.data[keptBytes:], end)
}

// readRange fills target. It bisects a range that cannot be read, and substitutes zeros for the bad
// blocks, so that they cost only their own records.
func (w *fileWindow) readRange(file io.ReaderAt, target []byte, position int64) error {
	count, err := file.ReadAt(target, position)
	if count == len(target) {
		return nil
	}
	if isEnvironmentError(err) {
		return err
	}
	if retrying, isRetrying := file.(retryingFile); isRetrying {
		file = retrying.File // Retries of every block of an unreadable file would take an hour.
	}
	split := max(roundDownToBlock(position+int64(len(target)/2)), roundUpToBlock(position+1)) - position
	if split >= int64(len(target)) {
		clear(target)
		w.unreadableBlocks.addExtent(extent{position, position + 1})
		w.strayBlocks.addExtent(extent{position, position + 1})
		return nil
	}
	err = w.readRange(file, target[:split], position)
	if err != nil {
		return err
	}
	return w.readRange(file, target[split:], position+split)
}

// scanFile visits every record with a valid header from start to the end of its file. It reads the device.
func (d *chunkDirectory) scanFile(start location, visit func(scannedRecord) error) (scanResult, error) {
	file, err := d.files.Open(d.getFilePath(start.file))
	if err != nil {
		return scanResult{}, d.checkOpenError(start.file, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return scanResult{}, d.checkOpenError(start.file, err)
	}
	_ = dropCachedRange(file, 0, 0) // A failure is no evidence of corruption.
	window := newFileWindow(file, start.position, info.Size())
	return window.scanResult, d.marker.scanRecords(start.file, window, visit)
}

// dropCachedFile keeps scans from displacing the pages of readers.
func (d *chunkDirectory) dropCachedFile(id fileID) {
	file, err := d.files.Open(d.getFilePath(id))
	if err == nil {
		_ = dropCachedRange(file, 0, 0)
		_ = file.Close()
	}
}

func (m recordMarker) scanRecords(file fileID, window *fileWindow, visit func(scannedRecord) error) error {
	var skippedData, skippedHole bool
	for consumedBytes := 0; ; {
		err := window.advance(consumedBytes)
		if err != nil || len(window.data) < fixedHeaderBytes {
			window.strayBlocks.addNonzeroBlocks(window.position, window.data)
			return err
		}
		header, syncedLength, isValid := m.decodeHeader(window.data, location{file, window.position})
		if !isValid {
			consumedBytes = 1 + bytes.Index(window.data[1:], m[:])
			if consumedBytes == 0 {
				consumedBytes = len(window.data) - markerBytes + 1
			}
			window.strayBlocks.addNonzeroBlocks(window.position, window.data[:consumedBytes])
			skippedData = skippedData || !isZero(window.data[:consumedBytes])
			skippedHole = skippedHole || bytes.Contains(window.data[:consumedBytes], zeroBlock[:])
			continue
		}
		consumedBytes = min(int(header.countRecordBytes()), len(window.data))
		scanned := scannedRecord{header, syncedLength, window.data[:consumedBytes], skippedData && !skippedHole}
		err = visit(scanned)
		if err != nil {
			return err
		}
		// A hole that starts in a deleted record may cover the header of the next one.
		skippedData, skippedHole = false, scanned.endsInHole()
	}
}
