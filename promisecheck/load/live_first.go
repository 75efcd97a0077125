package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

// liveSender is the state of an attempt that Resume has granted live_first. Unlike a real encoder, it
// overtakes at random, and holds the stream's own log back meanwhile.
type liveSender struct {
	// isDivided is set by the first command, at dividedAt. nextOffset is then that of the attempt.
	isDivided             bool
	dividedAt, nextOffset int64
	// nextIndex is that of the next chunk for the live log, or 0 while none is due. That lasts until stopAt.
	nextIndex int
	// pendingStart, if not 0, is the index of the keyframe at which the next range starts.
	pendingStart int
	stopAt       history.Time
}

// runLiveStream adds a live-first stream to the others, whose choices do not depend on it.
func (l *Load) runLiveStream(ctx context.Context, index int) {
	a := &actor{Load: l, random: rand.New(rand.NewPCG(l.Seed, uint64(1000+index))), bytesPerSecond: 100_000, isLiveFirst: true}
	if index%2 == 0 {
		a.runStream(ctx, fmt.Sprint("live-keyed-", index), (*actor).publishWithKeys, (*actor).publishCompetingSessions, (*actor).resetKeys, (*actor).followLive)
	} else {
		a.runStream(ctx, fmt.Sprint("live-contested-", index), (*actor).publishSessions, (*actor).publishCompetingSessions, (*actor).endAndDelete, (*actor).followLive)
	}
}

// sendLiveChunks reports whether the stream's own log waits.
func (a *attempt) sendLiveChunks(chunks []history.SourceChunk, isInputOver bool) bool {
	l := a.live
	if l == nil || a.record.EndSentAt != 0 {
		return false
	}
	if !l.isDivided && a.drawChance(20) {
		a.sendCommand([]byte{wire.LiveList})
	}
	if !isInputOver && l.pendingStart == 0 && a.drawChance(60) {
		l.pendingStart, l.stopAt = (len(chunks)/chunksPerKeyframe+1)*chunksPerKeyframe, a.History.Now()+2*time.Second+a.drawDuration(3*time.Second)
	}
	if l.pendingStart != 0 && l.pendingStart < len(chunks) {
		a.sendCommand(wire.EncodeLiveStart(chunks[l.pendingStart].Offset))
		l.nextIndex, l.pendingStart = l.pendingStart, 0
	}
	for ; l.nextIndex != 0 && l.nextIndex < len(chunks); l.nextIndex++ {
		a.sendFlaggedChunk(chunks[l.nextIndex], chunks[0], wire.FlagLive)
	}
	if !isInputOver && a.History.Now() < l.stopAt {
		return true
	}
	if l.nextIndex != 0 {
		a.sendCommand([]byte{wire.LiveStop})
	}
	l.nextIndex, l.pendingStart = 0, 0
	return false
}

// sendBacklogChunk copies a chunk that a status of this attempt has listed.
func (a *attempt) sendBacklogChunk(chunk, firstChunk history.SourceChunk) {
	holdsChunk := func(listed history.LiveRange) bool {
		return listed.StartOffset <= chunk.Offset && chunk.Offset < listed.EndOffset
	}
	if !slices.ContainsFunc(a.record.LiveRanges, holdsChunk) {
		a.sendFlaggedChunk(chunk, firstChunk, wire.FlagBacklog)
		return
	}
	header, _ := a.buildChunk(chunk, firstChunk)
	a.record.CopyCount++
	a.sendCommand(wire.EncodeLiveCopy(header))
}

func (a *attempt) sendFlaggedChunk(chunk, firstChunk history.SourceChunk, flag uint32) {
	header, payload := a.buildChunk(chunk, firstChunk)
	header.Flags, header.Attempt = header.Flags|flag, uint32(chunk.Offset)
	a.sendInAttempt(header, payload)
}

func (a *attempt) sendCommand(payload []byte) {
	a.sendInAttempt(wire.ChunkHeader{Length: uint32(len(payload)), Checksum: history.ComputeChecksum(payload), Flags: wire.FlagLiveCommand}, payload)
}

func (a *attempt) sendInAttempt(header wire.ChunkHeader, payload []byte) {
	l := a.live
	if !l.isDivided {
		l.isDivided, l.dividedAt, l.nextOffset = true, a.sentOffset, a.sentOffset
	}
	header.Offset = l.nextOffset
	l.nextOffset += int64(header.Length)
	a.sendFrames(header, payload)
}

func (a *attempt) isDivided() bool { return a.live != nil && a.live.isDivided }

// recordLiveRanges keeps the greatest end of each range.
func (a *attempt) recordLiveRanges(reported []history.LiveRange) {
	ranges := &a.record.LiveRanges
	for _, added := range reported {
		index := sort.Search(len(*ranges), func(index int) bool { return (*ranges)[index].StartOffset >= added.StartOffset })
		if index == len(*ranges) || (*ranges)[index].StartOffset != added.StartOffset {
			*ranges = slices.Insert(*ranges, index, added)
		}
		(*ranges)[index].EndOffset = max((*ranges)[index].EndOffset, added.EndOffset)
	}
}

// followLive continues a live read on another node after up to 10 s, until its broadcast ends.
func (a *actor) followLive(ctx context.Context) {
	for a.sleepUpTo(ctx, time.Second) {
		read, header, options := &history.Read{Follows: true}, http.Header{"Baton-Live-Epoch": {"0"}}, "follow=true"
		if a.drawChance(2) {
			options += "&live=true"
		}
		for query := options + "&start=keyframe"; ctx.Err() == nil && !read.IsComplete && (read.Code == "" || read.Retryable); {
			read.Failure = history.Failure{}
			broadcastOffset := a.readLiveData(ctx, read, query, header, a.drawDuration(10*time.Second))
			if len(read.Ranges) == 0 {
				break
			}
			if broadcastOffset != "" {
				header.Set("Baton-Broadcast-Offset", broadcastOffset)
			}
			header.Set("Baton-Live-Epoch", fmt.Sprint(read.Ranges[len(read.Ranges)-1].Epoch))
			query = fmt.Sprint(options, "&offset=", read.GetEndOffset())
			a.sleepUpTo(ctx, time.Second)
		}
		history.Append(a.History, &a.stream.LiveReads, read)
	}
}

// readLiveData appends one reply to read, which gets its node and interval, and returns its Baton-Broadcast-Offset.
func (a *actor) readLiveData(ctx context.Context, read *history.Read, query string, header http.Header, timeout time.Duration) string {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node := a.pickNode()
	read.Start = a.History.Now()
	defer func() { read.End = a.History.Now() }()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/v1/streams/"+a.stream.Name+"/data?format=chunks&"+query, nil)
	cluster.PanicOnError(err)
	request.Header = header.Clone()
	request.Header.Set("Authorization", "Bearer "+a.Cluster.Token)
	response, err := a.Cluster.HTTPClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	read.Node = node.Name
	if response.StatusCode != http.StatusOK {
		_ = json.NewDecoder(response.Body).Decode(&read.Failure) // A truncated error is no reply.
		return ""
	}
	a.readChunks(response.Body, read, nil)
	return response.Header.Get("Baton-Broadcast-Offset")
}

// ReadRemainders reads every live log that a status lists. It requires that Run has returned.
func (l *Load) ReadRemainders() {
	l.visitStreams(func(ctx context.Context, a *actor) {
		status := a.getStatus(ctx)
		for status.StatusCode != http.StatusOK && status.StatusCode != http.StatusNotFound && a.sleepUpTo(ctx, 300*time.Millisecond) {
			status = a.getStatus(ctx)
		}
		for _, log := range status.Reply.LiveLogs {
			read := &history.Read{}
			for !read.IsComplete && a.sleepUpTo(ctx, 300*time.Millisecond) {
				read = &history.Read{}
				a.readLiveData(ctx, read, fmt.Sprint("live_log=", log.Epoch), http.Header{}, auditTimeout)
			}
			history.Append(l.History, &a.stream.Remainders, read)
		}
	})
}
