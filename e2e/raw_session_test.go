package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

const rawResumeTimeout = 30 * time.Second

// rawSession is one session across the connections of rawEncoders. Unlike package client, it never
// replaces a refused session with a new one.
type rawSession struct {
	cluster testCluster
	stream  string
	// hello is the latest Hello, with the newest token and acked offset.
	hello   protocol.Hello
	encoder rawEncoder
}

// requestSession gets a token from node, and closes the connection before any takeover.
func (c testCluster) requestSession(node *localcluster.Node, stream string) *rawSession {
	c.t.Helper()
	session := &rawSession{cluster: c, stream: stream}
	reply, err := sendHelloWithRetries[*protocol.Session](c.t, session, node)
	require.NoError(c.t, err)
	session.hello.ResumeToken = reply.ResumeToken
	session.closeConnection()
	return session
}

// publishRawChunks starts a session on node, and returns once chunkCount copies of payload are acked.
func (c testCluster) publishRawChunks(node *localcluster.Node, stream string, chunkCount int, payload string) *rawSession {
	c.t.Helper()
	session := c.requestSession(node, stream)
	require.NoError(c.t, session.resumeOn(c.t, node))
	endOffset := session.hello.AckedOffset
	for range chunkCount {
		session.encoder.sendMessage(encodeChunkFrame(endOffset, payload))
		endOffset += protocol.Offset(len(payload))
	}
	for session.hello.AckedOffset < endOffset {
		session.hello.AckedOffset = receiveFrame[*protocol.Ack](session.encoder).CommittedOffset
	}
	return session
}

// resumeOn takes the stream over on node, and sets hello.AckedOffset to the offset of Resume.
func (s *rawSession) resumeOn(t *testing.T, node *localcluster.Node) error {
	t.Helper()
	reply, err := sendHelloWithRetries[*protocol.Resume](t, s, node)
	if err != nil {
		return err
	}
	s.hello.ResumeToken, s.hello.AckedOffset = reply.ResumeToken, reply.CommittedOffset
	s.encoder.repeatFrame(&protocol.Heartbeat{})
	return nil
}

func (s *rawSession) closeConnection() { _ = s.encoder.socket.CloseNow() }

// sendHelloWithRetries dials node once per second until the reply is a T or a final refusal. After
// rawResumeTimeout it returns the last refusal.
func sendHelloWithRetries[T protocol.Frame](t *testing.T, s *rawSession, node *localcluster.Node) (reply T, err error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), rawResumeTimeout)
	defer cancel()
	target := &localcluster.Cluster{Nodes: []*localcluster.Node{node}}
	var refusal error
	for {
		if s.hello.ResumeToken != "" {
			s.hello.Attempt++
		}
		s.encoder = dialRawEncoder(t, testCluster{target, t}, s.stream, s.cluster.Token)
		s.encoder.sendFrame(&s.hello)
		reply, err = receiveReply[T](ctx, s.encoder)
		if err == nil {
			return reply, nil
		}
		s.closeConnection()
		if ctx.Err() != nil {
			return reply, errors.Join(refusal, err)
		}
		refusal = err
		if !protocol.GetCode(err).IsRetryable() {
			return reply, err
		}
		time.Sleep(time.Second)
	}
}

// receiveReply is like receiveFrame, but returns a Refuse as an error.
func receiveReply[T protocol.Frame](ctx context.Context, e rawEncoder) (reply T, err error) {
	for {
		_, message, err := e.socket.Reader(ctx)
		if err != nil {
			return reply, err
		}
		frame, err := protocol.ReadFrame(message)
		if err != nil {
			return reply, err
		}
		switch frame := frame.(type) {
		case *protocol.Refuse:
			return reply, &frame.Error
		case T:
			return frame, nil
		}
	}
}
