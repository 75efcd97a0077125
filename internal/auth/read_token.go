package auth

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

// maxParentCount keeps a derived token far below MaxTokenBytes.
const maxParentCount = 4

// ReadRange is the part of one stream that satisfies all its fields. The zero value is no limit.
type ReadRange struct {
	// Broadcast is the ID of a broadcast, which may still be growing.
	Broadcast   string          `json:"broadcast,omitempty"`
	StartOffset protocol.Offset `json:"start_offset,omitempty"`
	// EndOffset is exclusive, or 0 for no limit.
	EndOffset protocol.Offset `json:"end_offset,omitempty"`
}

// UnmarshalJSON refuses an unknown field and an end_offset of 0, either of which would lift a limit silently.
func (r *ReadRange) UnmarshalJSON(data []byte) error {
	type fields ReadRange
	decoded := fields{EndOffset: math.MaxUint64}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil {
		return fmt.Errorf("read_range: %w", err)
	}
	switch decoded.EndOffset {
	case 0:
		return errors.New("read_range has end_offset=0, expected at least 1")
	case math.MaxUint64:
		decoded.EndOffset = 0
	}
	*r = ReadRange(decoded)
	return nil
}

// Intersect returns the part of requested that r allows. It fails with protocol.CodeForbidden if the
// offsets or the broadcasts exclude each other.
func (r ReadRange) Intersect(requested ReadRange) (ReadRange, error) {
	common := ReadRange{
		Broadcast:   cmp.Or(requested.Broadcast, r.Broadcast),
		StartOffset: max(r.StartOffset, requested.StartOffset),
		EndOffset:   min(cmp.Or(r.EndOffset, requested.EndOffset), cmp.Or(requested.EndOffset, r.EndOffset)),
	}
	if r.Broadcast != "" && common.Broadcast != r.Broadcast || common.isEmpty() {
		return ReadRange{}, r.NewForbiddenError()
	}
	return common, nil
}

func (r ReadRange) isEmpty() bool { return r.EndOffset != 0 && r.EndOffset <= r.StartOffset }

// NewForbiddenError returns the error of a request outside r.
func (r ReadRange) NewForbiddenError() error {
	limits := fmt.Sprintf("start_offset=%d", r.StartOffset)
	if r.EndOffset != 0 {
		limits += fmt.Sprintf(", end_offset=%d", r.EndOffset)
	}
	if r.Broadcast != "" {
		limits += fmt.Sprintf(", broadcast=%q", r.Broadcast)
	}
	return protocol.Errorf(protocol.CodeForbidden, "the request is outside the range of the access token: %s", limits)
}

func (c Claims) validateRange() error {
	switch isLimited := c.Range != (ReadRange{}); {
	case !isLimited && !slices.Contains(c.Actions, ActionReadRange):
		return nil
	case !isLimited || !slices.Equal(c.Actions, []Action{ActionReadRange}):
		return fmt.Errorf("a range and the action %s need each other, and exclude other actions: actions=%.80q", ActionReadRange, c.Actions)
	case len(c.Streams) != 1 || protocol.ValidateStreamName(c.Streams[0]) != nil:
		return fmt.Errorf("a range needs exactly one stream name: streams=%.160q", c.Streams)
	case c.Range.isEmpty():
		return fmt.Errorf("end_offset=%d is not above start_offset=%d", c.Range.EndOffset, c.Range.StartOffset)
	case c.Range.Broadcast == "":
		return nil
	}
	if stream, _, err := protocol.ParseBroadcastID(c.Range.Broadcast); err != nil || stream != c.Streams[0] {
		return fmt.Errorf("broadcast=%.160q is not the ID of a broadcast of stream %q", c.Range.Broadcast, c.Streams[0])
	}
	return nil
}

func newReadClaims(stream string, limit ReadRange, expiresAt time.Time, keyID string) Claims {
	action := ActionRead
	if limit != (ReadRange{}) {
		action = ActionReadRange
	}
	return Claims{ID: rand.Text(), ExpiresAt: expiresAt, Streams: []string{stream}, Actions: []Action{action}, Range: limit, KeyID: keyID}
}

// IssueReadToken returns a token with a random ID that allows reading limit of stream until expiresAt.
func (k *Keyring) IssueReadToken(stream string, limit ReadRange, expiresAt time.Time) (string, error) {
	keys := k.keys.Load()
	return keys.signToken(newReadClaims(stream, limit, expiresAt, keys.Active))
}

// DeriveReadToken is like IssueReadToken, for a stream that parent may read. The result exceeds neither the
// range nor the expiry of parent, and is revoked with parent or its key. It has an ID of its own.
func (k *Keyring) DeriveReadToken(parent Claims, stream string, limit ReadRange, expiresAt time.Time) (token string, derived Claims, err error) {
	if len(parent.ParentIDs) >= maxParentCount {
		return "", Claims{}, protocol.Errorf(protocol.CodeForbidden, "the access token was derived %d times, which is the limit", len(parent.ParentIDs))
	}
	if limit, err = parent.Range.Intersect(limit); err != nil {
		return "", Claims{}, err
	}
	if expiresAt.After(parent.ExpiresAt) {
		expiresAt = parent.ExpiresAt
	}
	derived = newReadClaims(stream, limit, expiresAt.Truncate(time.Second), parent.KeyID)
	derived.ParentIDs = slices.Concat(parent.ParentIDs, []string{parent.ID})
	token, err = k.keys.Load().signToken(derived)
	return token, derived, err
}
