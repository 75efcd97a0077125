package lease

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// roundHeader addresses a request of a round to one register in one group.
type roundHeader struct {
	// RoundID is random and not 0.
	RoundID  uint64     `cbor:"1,keyasint"`
	Group    groupID    `cbor:"2,keyasint"`
	Register registerID `cbor:"3,keyasint"`
	// IsRetransmission asks for a syncNotice if the reply must wait.
	IsRetransmission bool `cbor:"15,keyasint,omitempty"`
}

type prepareRequest struct {
	roundHeader
	Epoch protocol.Epoch `cbor:"4,keyasint"`
	Claim Claim          `cbor:"5,keyasint,omitzero"`
	// Known is another acceptor's state, which this one merges first.
	Known register `cbor:"6,keyasint,omitzero"`
}

type acceptRequest struct {
	roundHeader
	Revision record.Revision `cbor:"4,keyasint"`
	Value    []byte          `cbor:"5,keyasint,omitempty"`
}

// mergeRequest writes revision (0, Version) unless the register has a higher one. It needs no
// promise, because all senders of one version send the same value.
type mergeRequest struct {
	roundHeader
	Version uint64 `cbor:"4,keyasint"`
	Value   []byte `cbor:"5,keyasint,omitempty"`
}

type readRequest struct {
	roundHeader
	// Subscribe also requests a reply for each value accepted within subscriptionLifetime.
	Subscribe bool `cbor:"4,keyasint,omitempty"`
}

// listRequest reads the descriptor registers that are nearest to Register.Position.
type listRequest struct {
	roundHeader
	// BelowCount limits the registers at or below the position, and AboveCount those above it.
	BelowCount int `cbor:"4,keyasint,omitempty"`
	AboveCount int `cbor:"5,keyasint,omitempty"`
}

// scanRequest reads the last registers of a shard whose keys are below End, unless that is empty.
// Only an acceptor with at least MapVersion replies.
type scanRequest struct {
	roundHeader
	End        []byte `cbor:"4,keyasint,omitempty"`
	MapVersion uint64 `cbor:"5,keyasint"`
}

// roundReply answers every request that has a roundHeader.
type roundReply struct {
	RoundID      uint64       `cbor:"1,keyasint"`
	Generation   uint64       `cbor:"2,keyasint"`
	Incarnations incarnations `cbor:"3,keyasint"`
	IsGranted    bool         `cbor:"4,keyasint,omitempty"`
	// State has only the promise in a reply to a write.
	State register `cbor:"5,keyasint,omitzero"`
	// TrimOffset is set in a reply to a listRequest, and to any request for a trimmed register.
	TrimOffset uint64 `cbor:"6,keyasint,omitempty"`
	// Listed answers a listRequest, by position.
	Listed map[uint64]register `cbor:"7,keyasint,omitempty"`
	// Scanned answers a scanRequest, in descending order.
	Scanned        []pageEntry `cbor:"8,keyasint,omitempty"`
	HasFurtherKeys bool        `cbor:"9,keyasint,omitempty"`
}

// syncNotice says that the reply to a round waits only for the acceptor's disk or handover. It is not a vote.
type syncNotice struct {
	RoundID uint64 `cbor:"1,keyasint"`
}

// supersededNotice shows an acceptor a higher incarnation of itself.
type supersededNotice struct {
	Group       groupID `cbor:"1,keyasint"`
	Incarnation uint64  `cbor:"2,keyasint"`
}

// reportRequest asks a peer for its state in several groups.
type reportRequest struct {
	MapVersion uint64        `cbor:"1,keyasint"`
	Queries    []reportQuery `cbor:"2,keyasint"`
}

type reportQuery struct {
	Group groupID `cbor:"1,keyasint"`
	// Incarnation, if not 0, is registered as the sender's before the peer reports.
	Incarnation uint64 `cbor:"2,keyasint,omitempty"`
}

type reportReply struct {
	MapVersion uint64 `cbor:"1,keyasint"`
	// Reports has one entry per query, which is nil if the peer's map lacks the group, or a read failed.
	Reports []*report `cbor:"2,keyasint"`
}

// report is the synced state of one member of one group.
type report struct {
	memberState
	IsCaughtUp bool   `cbor:"4,keyasint,omitempty"`
	IsRetired  bool   `cbor:"5,keyasint,omitempty"`
	Digest     uint64 `cbor:"6,keyasint,omitempty"`
	// IsOlderThanGroup says that the member's store has lost no vote, even without HasHistory.
	IsOlderThanGroup bool `cbor:"7,keyasint,omitempty"`
	// HasAcceptedLoss is the member's Service.hasAcceptedLoss.
	HasAcceptedLoss bool `cbor:"8,keyasint,omitempty"`
}

// pageRequest asks for the store entries in Ranges, in that order, up to the limits of a page.
type pageRequest struct {
	Ranges []keyRange `cbor:"1,keyasint"`
}

// keyRange is the keys that start with Prefix and sort at or above Prefix followed by From.
type keyRange struct {
	Prefix []byte `cbor:"1,keyasint"`
	From   []byte `cbor:"2,keyasint,omitempty"`
	// Digest is the one that the peer reported for Prefix.
	Digest []byte `cbor:"3,keyasint,omitempty"`
}

type pageReply struct {
	MapVersion uint64      `cbor:"1,keyasint"`
	Entries    []pageEntry `cbor:"2,keyasint"`
	// Remaining is the part of the requested ranges that did not fit.
	Remaining []keyRange `cbor:"3,keyasint,omitempty"`
}

type pageEntry struct {
	Key   []byte `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint"`
}

// mapNotice tells a peer which map the sender has.
type mapNotice struct {
	Version      uint64            `cbor:"1,keyasint"`
	DeclaredLost []topology.NodeID `cbor:"2,keyasint,omitempty"`
	// Chosen is the map of that version in CBOR, if the peer is expected to lack it.
	Chosen     []byte           `cbor:"3,keyasint,omitempty"`
	MinEpoch   protocol.Epoch   `cbor:"4,keyasint,omitempty"`
	MinRelease topology.Release `cbor:"40,keyasint,omitempty"`
}

// Lanes default to env.LaneControl.
func (*prepareRequest) Route() env.Route   { return env.Route{Kind: 20} }
func (*acceptRequest) Route() env.Route    { return env.Route{Kind: 21} }
func (*mergeRequest) Route() env.Route     { return env.Route{Kind: 22} }
func (*readRequest) Route() env.Route      { return env.Route{Kind: 23} }
func (*listRequest) Route() env.Route      { return env.Route{Kind: 24} }
func (*roundReply) Route() env.Route       { return env.Route{Kind: 25} }
func (*supersededNotice) Route() env.Route { return env.Route{Kind: 26} }
func (*reportRequest) Route() env.Route    { return env.Route{Kind: 27} }
func (*reportReply) Route() env.Route      { return env.Route{Kind: 28} }
func (*pageRequest) Route() env.Route      { return env.Route{Kind: 29} }
func (*pageReply) Route() env.Route        { return env.Route{Kind: 30, Lane: env.LaneBulk} }
func (*syncNotice) Route() env.Route       { return env.Route{Kind: 32} }
func (*scanRequest) Route() env.Route      { return env.Route{Kind: 37} }
func (*mapNotice) Route() env.Route        { return env.Route{Kind: 31} }
