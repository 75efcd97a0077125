package load

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

const maxFrameBytes = 41 + 4<<20

// followStream reads the live stream, and continues on another node after up to 25 s.
func (a *actor) followStream(ctx context.Context) {
	var offset int64
	for a.sleepUpTo(ctx, time.Second) {
		read := &history.Read{Offset: offset, Follows: true}
		a.readData(ctx, a.pickNode(), read, 5*time.Second+a.drawDuration(20*time.Second))
		offset = read.GetEndOffset()
		if read.Code == "offset_trimmed" {
			offset = max(offset, a.getStatus(ctx).Reply.StartOffset)
		}
	}
}

// sampleStream alternates between the status and a read from shortly before a reported offset.
func (a *actor) sampleStream(ctx context.Context) {
	var offset int64
	for a.sleepUpTo(ctx, 2*time.Second) {
		offset = max(offset, a.getStatus(ctx).Reply.CommittedOffset)
		a.sleepUpTo(ctx, 2*time.Second)
		read := &history.Read{Offset: max(0, offset-a.random.Int64N(int64(a.bytesPerSecond))), IsRaw: a.drawChance(2)}
		a.readData(ctx, a.pickNode(), read, requestTimeout)
	}
}

// readData sends the request that read describes, and records the reply in it.
func (a *actor) readData(ctx context.Context, node *cluster.Node, read *history.Read, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	read.Node, read.Start = node.Name, a.History.Now()
	defer func() {
		read.End = a.History.Now()
		history.Append(a.History, &a.stream.Reads, read)
	}()
	response, err := a.Cluster.Open(ctx, node, http.MethodGet, "/v1/streams/"+a.stream.Name+"/data?"+a.encodeQuery(read))
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		_ = json.NewDecoder(response.Body).Decode(&read.Failure) // A truncated error is no reply.
		return
	}
	if read.StartTime != 0 {
		read.Offset, err = strconv.ParseInt(response.Header.Get("Baton-Start-Offset"), 10, 64)
		if err != nil {
			read.FormatError = "header Baton-Start-Offset: " + err.Error()
		}
	}
	if !read.IsRaw {
		a.readChunks(response.Body, read, nil)
		return
	}
	body, err := io.ReadAll(response.Body)
	read.IsComplete = err == nil
	if len(body) > 0 {
		read.Ranges = []history.Range{{At: a.History.Now(), Offset: read.Offset, Length: int64(len(body)), Checksum: history.ComputeChecksum(body)}}
	}
}

func (a *actor) encodeQuery(read *history.Read) string {
	query := url.Values{"follow": {strconv.FormatBool(read.Follows)}}
	if !read.IsRaw {
		query.Set("format", "chunks")
	}
	if read.StartTime == 0 {
		query.Set("offset", fmt.Sprint(read.Offset))
	} else {
		query.Set("start_time", a.History.Origin.Add(read.StartTime).Format(time.RFC3339Nano))
		query.Set("end_time", a.History.Origin.Add(read.EndTime).Format(time.RFC3339Nano))
	}
	return query.Encode()
}

// readChunks also passes each chunk to onChunk, unless that is nil.
func (a *actor) readChunks(body io.Reader, read *history.Read, onChunk func(wire.Frame)) {
	for !read.IsComplete && read.Code == "" {
		var size uint32
		err := binary.Read(body, binary.BigEndian, &size)
		if err != nil {
			return
		}
		if size > maxFrameBytes {
			read.FormatError = fmt.Sprintf("frame has %d bytes, expected at most %d", size, maxFrameBytes)
			return
		}
		data := make([]byte, size)
		_, err = io.ReadFull(body, data)
		if err != nil {
			return
		}
		frame, err := wire.DecodeFrame(data)
		if err != nil {
			read.FormatError = err.Error()
			return
		}
		read.IsComplete, read.Failure = frame.Type == wire.Ended, frame.Failure
		if header := frame.Header; frame.Type == wire.Chunk {
			read.Ranges = append(read.Ranges, history.Range{
				At: a.History.Now(), Offset: header.Offset, Length: int64(header.Length), Epoch: header.Epoch,
				Checksum: header.Checksum, Attempt: header.Attempt, Flags: header.Flags,
			})
			if onChunk != nil {
				onChunk(frame)
			}
		}
	}
}
