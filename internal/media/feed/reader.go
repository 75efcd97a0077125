package feed

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/covey-live/baton/internal/media/demux"
)

// maxPendingBytes of frames are added to the Feed before the rest of their batch is parsed.
const maxPendingBytes = 4 << 20

// sourceReader moves the frames of a Source into a Feed, and charges each before it parses the next.
type sourceReader struct {
	feed     *Feed
	account  *Account
	demuxer  demux.Demuxer
	timeline demux.Timeline
	// pending are not in the Feed yet, which holds feedBytes.
	pending                 []*entry
	pendingBytes, feedBytes int
}

// Run demultiplexes source, and closes it. It returns io.EOF at the end of the broadcast. ctx must be that of account.
func (f *Feed) Run(ctx context.Context, source Source, account *Account) (err error) {
	defer source.Close()
	defer func() { f.setResult(err) }()
	reader := sourceReader{feed: f, account: account, demuxer: demux.Demuxer{FindSets: f.findSets}}
	for err == nil {
		err = reader.readBatch(ctx, source)
	}
	return err
}

func (r *sourceReader) readBatch(ctx context.Context, source Source) error {
	defer r.account.Pause()
	addShiftedFrame := func(frame demux.Frame) error { return r.addFrame(ctx, frame) }
	addFrame := func(frame demux.Frame) error { return r.timeline.AddFrame(frame, addShiftedFrame) }
	chunks, readErr := source.ReadChunks(ctx)
	for _, chunk := range chunks {
		chunk.Time = cmp.Or(chunk.Time, time.Now().UnixMilli()) // It distinguishes a pause from an outlier, and a client's chunks have none.
		err := r.chargeStep(ctx)
		if err == nil {
			err = r.demuxer.AddChunk(chunk, addFrame)
		}
		if err != nil {
			return err
		}
	}
	if errors.Is(readErr, io.EOF) {
		err := r.demuxer.FinishStream(addFrame)
		if err != nil {
			return err
		}
	}
	r.feedBytes, r.pending, r.pendingBytes = r.feed.addEntries(r.pending, time.Now()), nil, 0
	if readErr != nil && !IsEnd(readErr) {
		return readErr
	}
	err := r.chargeStep(ctx)
	if err != nil {
		return err
	}
	return readErr
}

func (r *sourceReader) addFrame(ctx context.Context, frame demux.Frame) error {
	added := &entry{Frame: frame, byteCount: frame.CountHeldBytes() + entryOverheadBytes}
	r.pending, r.pendingBytes = append(r.pending, added), r.pendingBytes+added.byteCount
	if r.pendingBytes > maxPendingBytes {
		r.feedBytes, r.pending, r.pendingBytes = r.feed.addEntries(r.pending, time.Now()), nil, 0
	}
	return r.chargeStep(ctx)
}

func (r *sourceReader) chargeStep(ctx context.Context) error {
	return r.account.ChargeStep(ctx, r.feedBytes+r.pendingBytes+r.demuxer.CountHeldBytes())
}
