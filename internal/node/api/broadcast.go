package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

const cursorFormat = "%x-%x"

func (s *Server) handleListBroadcasts(w http.ResponseWriter, r *http.Request) {
	query, err := parseBroadcastQuery(r)
	if err == nil {
		query.Stream, query.Patterns, err = s.authorizeListing(r)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	page, err := host.Await(r.Context(), s.Loop, func(done func(broadcast.Page, error)) { s.Engine.Broadcasts.ListBroadcasts(query, done) })
	list := protocol.BroadcastList{Broadcasts: []protocol.Broadcast{}}
	for _, listed := range page.Broadcasts {
		list.Broadcasts = append(list.Broadcasts, listed.Describe())
	}
	if page.Next != (localindex.Position{}) {
		list.NextAfter = fmt.Sprintf(cursorFormat, page.Next.StartedAt, page.Next.Hash)
	}
	writeResult(w, list, err)
}

// authorizeListing returns the streams that the token may read, and the only one to list, if any.
func (s *Server) authorizeListing(r *http.Request) (stream string, patterns []string, err error) {
	claims, err := s.Keyring.VerifyToken(getToken(r))
	stream = r.URL.Query().Get("stream")
	if err == nil && stream != "" {
		err = protocol.ValidateStreamName(stream)
	}
	if err != nil {
		return "", nil, err
	}
	firstPattern := append(claims.Streams, auth.AllStreams)[0]
	if scope := cmp.Or(stream, firstPattern); scope == auth.AllStreams {
		err = s.authorizeAllStreams(r, auth.ActionRead)
	} else {
		_, err = s.authorizeRequest(r, scope, auth.ActionRead)
	}
	if err != nil {
		return "", nil, err
	}
	if len(claims.Streams) == 1 && protocol.ValidateStreamName(firstPattern) == nil {
		stream = firstPattern
	}
	return strings.Clone(stream), claims.Streams, nil
}

// parseBroadcastQuery takes an empty filter for an absent one.
func parseBroadcastQuery(r *http.Request) (query broadcast.Query, err error) {
	from, fromErr := parseTimeParameter(r, "from")
	to, toErr := parseTimeParameter(r, "to")
	search, searchErr := parseNameParameter(r, "search")
	pageSize, pageSizeErr := parsePageSize(r)
	query.Search, query.MaxCount = search, pageSize
	err = cmp.Or(pageSizeErr, fromErr, toErr, searchErr)
	if err != nil {
		return query, err
	}
	query.From, query.To = max(from.UnixMilli(), 0), math.MaxInt64
	if !to.IsZero() {
		query.To = max(to.Add(time.Millisecond-1).UnixMilli(), 0)
	}
	if query.To < query.From {
		return query, protocol.Errorf(protocol.CodeBadRequest, "parameter to=%s is before from=%s", to.Format(time.RFC3339Nano), from.Format(time.RFC3339Nano))
	}
	if cursor, after := r.URL.Query().Get("after"), &query.After; cursor != "" {
		_, err := fmt.Sscanf(cursor, cursorFormat, &after.StartedAt, &after.Hash)
		if err != nil || after.StartedAt < 0 || cursor != fmt.Sprintf(cursorFormat, after.StartedAt, after.Hash) {
			return query, protocol.Errorf(protocol.CodeBadRequest, "parameter after=%.40q is not the next_after of a page", cursor)
		}
	}
	return query, nil
}

// parseTimeParameter returns the query parameter name, or the zero time if it is absent or empty.
func parseTimeParameter(r *http.Request, name string) (time.Time, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return time.Time{}, nil
	}
	// An unescaped "+" in a query is decoded as a space.
	value, err := time.Parse(time.RFC3339, strings.ReplaceAll(text, " ", "+"))
	if err != nil {
		return value, protocol.Errorf(protocol.CodeBadRequest, "parameter %s=%.40q is not an RFC 3339 time such as 2027-01-08T14:00:00Z", name, text)
	}
	return protocol.MarkTimeAsSet(value), nil
}

// selectBroadcast narrows selection to the broadcast in the query parameter "broadcast", if any.
func (s *Server) selectBroadcast(r *http.Request, selection *hls.Selection) error {
	if !r.URL.Query().Has("broadcast") {
		return nil
	}
	id := r.URL.Query().Get("broadcast")
	stream, start, err := protocol.ParseBroadcastID(id)
	var found []broadcast.Listed
	if err == nil && stream == selection.Stream {
		found, err = host.Await(r.Context(), s.Loop, func(done func([]broadcast.Listed, error)) {
			s.Engine.Broadcasts.FindBroadcasts(selection.Stream, []protocol.Offset{start}, done)
		})
	}
	if err != nil || len(found) == 0 {
		return cmp.Or[error](err, protocol.Errorf(protocol.CodeNotFound, "stream %q retains no broadcast %q", selection.Stream, id))
	}
	selection.LimitToBroadcast(found[0].Broadcast)
	return nil
}
