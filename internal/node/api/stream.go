package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

func (s *Server) handleStreamStatus(w http.ResponseWriter, r *http.Request) {
	stream, claims, authorizeError := s.authorizeStream(r, auth.ActionRead)
	before, beforeError := parseOffsetParameter(r, "before", read.NoEnd)
	pageSize, pageSizeError := parsePageSize(r)
	err := cmp.Or(authorizeError, beforeError, pageSizeError)
	if err != nil {
		writeError(w, err)
		return
	}
	status, err := s.resolveStreamStatus(r.Context(), stream, before, pageSize, claims.Allows(stream, auth.ActionAdmin))
	writeResult(w, status, err)
}

func (s *Server) resolveStreamStatus(ctx context.Context, stream string, before protocol.Offset, pageSize int, includesAddresses bool) (protocol.StreamStatus, error) {
	snapshot, err := s.Reader.ResolveSnapshot(ctx, stream)
	if err != nil {
		return protocol.StreamStatus{}, err
	}
	addHealth := s.startHealthRead(ctx, snapshot, includesAddresses)
	segments, err := s.Reader.ListSealedSegments(ctx, snapshot, before, pageSize)
	if err != nil {
		return protocol.StreamStatus{}, err
	}
	if open := snapshot.Record.Open; open != nil && open.Start < before {
		segments = append(segments, *open)
	}
	status := newStreamStatus(snapshot, segments[max(0, len(segments)-pageSize):])
	status.LiveLogs, err = s.Reader.ListLiveLogs(ctx, snapshot)
	addHealth(&status)
	return status, err
}

// findLatestBroadcastStart ignores a session that has no committed byte yet.
func findLatestBroadcastStart(snapshot read.Snapshot) protocol.Offset {
	start, broadcasts := snapshot.Record.GetBroadcastStart(), snapshot.Record.GetHistory().Broadcasts
	if start >= snapshot.CommittedOffset && len(broadcasts) > 0 {
		return broadcasts[len(broadcasts)-1].Start
	}
	return start
}

func newStreamStatus(snapshot read.Snapshot, page []record.Descriptor) protocol.StreamStatus {
	status := protocol.StreamStatus{
		Name:                 snapshot.Stream,
		State:                snapshot.GetState(),
		Epoch:                snapshot.Record.GetMinTokenEpoch(), // A seal or a write-back takes an epoch that no publisher has.
		Owner:                string(snapshot.Record.Owner),
		StartOffset:          snapshot.Record.StartOffset,
		CommittedOffset:      snapshot.CommittedOffset,
		SessionStartOffset:   snapshot.Record.SessionStart,
		BroadcastStartOffset: findLatestBroadcastStart(snapshot),
		Segments:             make([]protocol.SegmentStatus, len(page)),
	}
	for index, segment := range page {
		status.Segments[index] = newSegmentStatus(segment, snapshot.CommittedOffset)
	}
	if len(page) > 0 && page[0].Start > status.StartOffset {
		status.NextBefore = page[0].Start
	}
	return status
}

func newSegmentStatus(segment record.Descriptor, committed protocol.Offset) protocol.SegmentStatus {
	replicas := make([]string, len(segment.Replicas))
	for index, replica := range segment.Replicas {
		replicas[index] = string(replica.Node)
	}
	return protocol.SegmentStatus{
		Epoch:       segment.ID.Epoch,
		StartOffset: segment.Start,
		EndOffset:   cmp.Or(segment.End, committed),
		Owner:       string(segment.Owner),
		Replicas:    replicas,
		IsOpen:      segment.End == 0,
		IsArchived:  segment.Archived,
	}
}

func (s *Server) handleListStreams(w http.ResponseWriter, r *http.Request) {
	pageSize, pageSizeError := parsePageSize(r)
	after, afterError := parseNameParameter(r, "after")
	search, searchError := parseNameParameter(r, "search")
	minBacklog, backlogError := parseIntegerParameter(r, "min_backlog_ms", 0, 0, protocol.MaxAgeMilliseconds)
	err := cmp.Or(s.authorizeAllStreams(r, auth.ActionRead), pageSizeError, afterError, searchError, backlogError)
	if err != nil {
		writeError(w, err)
		return
	}
	list, err := s.Reader.ListLiveStreams(r.Context(), read.ListQuery{After: after, MaxCount: pageSize, Search: search, MinBacklogMilliseconds: minBacklog})
	writeResult(w, list, err)
}

// parseNameParameter returns text that is sent to every node, and compared with stream names.
func parseNameParameter(r *http.Request, name string) (string, error) {
	const maxNameBytes = 128
	value := r.URL.Query().Get(name)
	if !utf8.ValidString(value) || len(value) > maxNameBytes {
		return "", protocol.Errorf(protocol.CodeBadRequest, "parameter %s is %.40q, expected at most %d bytes of UTF-8", name, value, maxNameBytes)
	}
	return strings.Clone(value), nil
}
