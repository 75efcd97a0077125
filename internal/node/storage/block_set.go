package storage

import "slices"

// blockSet has one element for each block of a file. It ignores positions beyond the file's end.
type blockSet []bool

func newBlockSet(fileBytes int64) blockSet {
	return make(blockSet, roundUpToBlock(fileBytes)/blockBytes)
}

// getBlocks returns the elements of the blocks that part touches.
func (s blockSet) getBlocks(part extent) blockSet {
	if part.start >= part.end {
		return nil
	}
	return s[min(part.start/blockBytes, int64(len(s))):min(roundUpToBlock(part.end)/blockBytes, int64(len(s)))]
}

func (s blockSet) addExtent(part extent) {
	blocks := s.getBlocks(part)
	for index := range blocks {
		blocks[index] = true
	}
}

// addNonzeroBlocks adds the blocks in which data, which starts at position, is not all zeros.
func (s blockSet) addNonzeroBlocks(position int64, data []byte) {
	for len(data) > 0 {
		count := min(int64(len(data)), roundUpToBlock(position+1)-position)
		if !isZero(data[:count]) {
			s.addExtent(extent{position, position + count})
		}
		position, data = position+count, data[count:]
	}
}

func (s blockSet) removeExtent(part extent) { clear(s.getBlocks(part)) }

func (s blockSet) overlaps(part extent) bool { return slices.Contains(s.getBlocks(part), true) }

func (s blockSet) countBytes() int64 { return countExtentBytes(s.listExtents()) }

func (s blockSet) listExtents() (extents []extent) {
	for index, isMember := range s {
		switch position := int64(index) * blockBytes; {
		case isMember && index > 0 && s[index-1]:
			extents[len(extents)-1].end += blockBytes
		case isMember:
			extents = append(extents, extent{position, position + blockBytes})
		}
	}
	return extents
}

func countExtentBytes(extents []extent) (byteCount int64) {
	for _, part := range extents {
		byteCount += part.end - part.start
	}
	return byteCount
}
