package transport

import "github.com/covey-live/baton/internal/core/env"

// splitFrame returns the first byteCount bytes of whole, which may be a fragment itself, and the rest.
// The rest keeps the references, so it must be released last.
func splitFrame(whole frame, byteCount int) (first, rest frame) {
	bodyBytes := min(byteCount, len(whole.body))
	first = frame{requestID: whole.requestID, kind: whole.kind, flags: whole.flags | flagMoreFragments, body: whole.body[:bodyBytes], tail: whole.tail[:byteCount-bodyBytes]}
	rest = whole
	rest.flags, rest.body, rest.tail = whole.flags|flagContinuation, whole.body[bodyBytes:], whole.tail[byteCount-bodyBytes:]
	return first, rest
}

// reassembler joins the fragments of one link.
type reassembler struct {
	fragments []frame
	byteCount int64
}

// addFrame takes the frames in sequence order. It returns a placeholder for an oversized message.
func (r *reassembler) addFrame(lane env.Lane, next frame) (whole frame, isComplete bool) {
	if !next.isFragment() {
		return next, true
	}
	r.byteCount += int64(len(next.body))
	if r.byteCount <= env.MaxMessageBytes && len(next.body) > 0 {
		r.fragments = append(r.fragments, next)
	}
	if next.flags&flagMoreFragments != 0 {
		return frame{}, false
	}
	if r.byteCount <= env.MaxMessageBytes {
		whole = frame{requestID: next.requestID, kind: next.kind, flags: next.flags &^ flagContinuation}
		whole.allocateBody(lane, int(r.byteCount))
		unfilled := whole.body
		for _, fragment := range r.fragments {
			unfilled = unfilled[copy(unfilled, fragment.body):]
			fragment.releaseBody()
		}
	}
	clear(r.fragments)
	r.fragments, r.byteCount = r.fragments[:0], 0
	return whole, true
}
