package api

import (
	"fmt"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/mp4"
	"github.com/covey-live/baton/protocol"
)

const (
	// fileVersionParameter makes a URL give the MP4 file with that fileVersion, or an error.
	fileVersionParameter                = "file_version"
	provisionalSuffix, incompleteSuffix = "-provisional", "-incomplete"
	// maxEarlyClips entries take about 5 MB.
	maxEarlyClips = 1 << 14
)

// fileVersion is the size of an MP4 file, followed by the suffixes for the state of the stream at its end.
// With the file's offsets, it reproduces the reply after the stream has grown.
type fileVersion string

func formatFileVersion(file *mp4.File, isIncomplete bool) fileVersion {
	text := fmt.Sprint(file.CountBytes())
	if file.IsProvisional {
		text += provisionalSuffix
	}
	if isIncomplete {
		text += incompleteSuffix
	}
	return fileVersion(text)
}

func (v fileVersion) isProvisional() bool { return strings.Contains(string(v), provisionalSuffix) }

func (v fileVersion) isIncomplete() bool { return strings.Contains(string(v), incompleteSuffix) }

// readUncommittedChunk is the mp4.ChunkReader of a provisional file.
func readUncommittedChunk(offset protocol.Offset) mp4.Chunks {
	return func(yield func(protocol.Chunk, error) bool) {
		yield(protocol.Chunk{}, protocol.Errorf(protocol.CodeIncomplete, "the chunk at offset=%d was not committed", offset))
	}
}

// clipKey identifies the URL of an MP4 file, without its token.
type clipKey struct {
	stream                             string
	offset, endOffset                  protocol.Offset
	startMilliseconds, endMilliseconds int64
}

// earlyClipTable has the URLs with an end for which this node has sent a file that was not final. curl and wget
// send no If-Range, so a range of the final file could continue that one. It is safe for concurrent use.
type earlyClipTable struct {
	initOnce sync.Once
	// entityTags has that of the first file of each URL, or "" if a later one differed.
	entityTags *lru.Cache[clipKey, string]
}

// recordFile reports whether the URL has given another file than that with entityTag.
func (t *earlyClipTable) recordFile(stream string, requested dataRange, entityTag string, isFinal bool) (hasChanged bool) {
	if requested.endOffset == read.NoEnd && requested.endTime.IsZero() { // Its file never becomes final.
		return false
	}
	t.initOnce.Do(func() { t.entityTags, _ = lru.New[clipKey, string](maxEarlyClips) }) // It fails only for a size below 1.
	key := clipKey{strings.Clone(stream), requested.offset, requested.endOffset, requested.startTime.UnixMilli(), requested.endTime.UnixMilli()}
	if !isFinal {
		t.entityTags.ContainsOrAdd(key, entityTag)
	}
	firstTag, found := t.entityTags.Get(key)
	hasChanged = found && firstTag != entityTag
	if hasChanged {
		t.entityTags.Add(key, "")
	}
	return hasChanged
}
