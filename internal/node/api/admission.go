package api

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/internal/serverkit/connlimit"
)

const (
	// monitoringCPUShare applies to each of /metrics and /readyz.
	monitoringCPUShare = 0.05
	// maxClusterQueries applies to each route that sends a message to every node or shard.
	maxClusterQueries = 8
	// maxStreamQueries allows 500 requests per second at a round trip of 120 ms.
	maxStreamQueries = 64
)

type connectionKey struct{}

func attachConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(context.WithValue(ctx, longReplyCountKey{}, new(atomic.Int32)), connectionKey{}, conn)
}

func getConnection(r *http.Request) net.Conn {
	conn, _ := r.Context().Value(connectionKey{}).(net.Conn)
	return conn
}

// activateConnection exempts the connection from eviction until the end of r, which is authorized
// for action. It fails at the node's connection limit, except for the actions that revoke the credentials
// which fill the node: such a request continues on an idle connection. A read counts for tenant.
func activateConnection(r *http.Request, action auth.Action, tenant string) error {
	if action == auth.ActionRead {
		return connlimit.ActivateReader(getConnection(r), connlimit.Reader{Tenant: tenant, CanPreempt: true})
	}
	err := connlimit.Activate(getConnection(r), connlimit.PriorityHigh)
	if action == auth.ActionAdmin || action == auth.ActionKeys {
		return nil
	}
	return err
}

// activateFileConnection replaces no reader: a file's URL does not show its root token, which may be that reader's.
func activateFileConnection(r *http.Request, stream string) error {
	return connlimit.ActivateReader(getConnection(r), connlimit.Reader{Tenant: stream})
}

func handleConnectionState(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		connlimit.Deactivate(conn)
	}
}

// limitRequests runs next with a slot of slots, which it releases when the reply starts. A client
// that reads slowly thus holds none.
func limitRequests(slots *budget.Budget, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		release, err := slots.AcquireSlot(r.Context())
		if err != nil {
			writeError(w, err)
			return
		}
		defer release()
		next(releasingWriter{w, release}, r)
	}
}

type releasingWriter struct {
	http.ResponseWriter
	release func()
}

func (w releasingWriter) Write(data []byte) (int, error) {
	w.release()
	return w.ResponseWriter.Write(data)
}

// Unwrap supports http.ResponseController.
func (w releasingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
