package e2e

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

// rawEncoder speaks the ingest protocol frame by frame.
type rawEncoder struct {
	t      *testing.T
	ctx    context.Context
	socket *websocket.Conn
}

func dialRawEncoder(t *testing.T, cluster testCluster, stream, token string) rawEncoder {
	t.Helper()
	return dialWithSubprotocol(t, cluster, stream, token, protocol.Subprotocol)
}

func dialWithSubprotocol(t *testing.T, cluster testCluster, stream, token, subprotocol string) rawEncoder {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	target := cluster.Nodes[0].URL + "/v1/streams/" + url.PathEscape(stream) + "/publish?token=" + token
	socket, _, err := websocket.Dial(ctx, target, &websocket.DialOptions{Subprotocols: []string{subprotocol}}) //nolint:bodyclose // The socket owns it.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return rawEncoder{t, ctx, socket}
}

func (e rawEncoder) sendMessage(message []byte) {
	e.t.Helper()
	require.NoError(e.t, e.socket.Write(e.ctx, websocket.MessageBinary, message))
}

func (e rawEncoder) sendFrame(frame protocol.Frame) { e.sendMessage(protocol.AppendFrame(nil, frame)) }

// receiveFrame skips frames of other types, but fails on an unexpected Refuse.
func receiveFrame[T protocol.Frame](e rawEncoder) T {
	e.t.Helper()
	for {
		_, message, err := e.socket.Reader(e.ctx)
		require.NoError(e.t, err)
		frame, err := protocol.ReadFrame(message)
		require.NoError(e.t, err)
		if expected, isExpected := frame.(T); isExpected {
			return expected
		}
		require.IsNotType(e.t, &protocol.Refuse{}, frame, "%+v", frame)
	}
}

func (e rawEncoder) requireRefusal(expected protocol.Code) {
	e.t.Helper()
	refuse := receiveFrame[*protocol.Refuse](e)
	require.Equal(e.t, expected, refuse.Code, refuse.Message)
}

// commitPrefix starts a session on a new stream, commits "abc", and returns the resume token.
func (e rawEncoder) commitPrefix() string {
	e.t.Helper()
	e.sendFrame(&protocol.Hello{})
	e.sendFrame(&protocol.Hello{ResumeToken: receiveFrame[*protocol.Session](e).ResumeToken, Attempt: 1})
	token := receiveFrame[*protocol.Resume](e).ResumeToken
	e.sendMessage(encodeChunkFrame(0, "abc"))
	require.EqualValues(e.t, 3, receiveFrame[*protocol.Ack](e).CommittedOffset)
	return token
}

func encodeChunkFrame(offset protocol.Offset, payload string) []byte {
	return protocol.AppendFrame(nil, new(protocol.NewChunk(offset, []byte(payload))))
}

func TestBadInputGetsItsErrorAndHarmsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	healthyData := generateRandomBytes(100_000)
	healthy := cluster.startClient(cluster.Nodes[:1], "publish", "healthy")
	healthy.writeInput(healthyData[:50_000])

	// These stall while the subtests run.
	withoutHello := dialRawEncoder(t, cluster, "stalled-hello", cluster.Token)
	withinChunk := dialRawEncoder(t, cluster, "stalled-chunk", cluster.Token)
	withinChunk.commitPrefix()
	partial, err := withinChunk.socket.Writer(withinChunk.ctx, websocket.MessageBinary)
	require.NoError(t, err)
	_, err = partial.Write(encodeChunkFrame(3, string(healthyData))[:50_000])
	require.NoError(t, err)

	t.Run("frames", func(t *testing.T) { checkBadFrames(t, cluster) })
	t.Run("access", func(t *testing.T) { checkBadAccess(t, cluster) })
	t.Run("hellos", func(t *testing.T) { checkBadHellos(t, cluster) })

	withoutHello.requireRefusal(protocol.CodeTimeout)
	withinChunk.requireRefusal(protocol.CodeTimeout)
	require.Equal(t, "abc", string(cluster.readStream(cluster.Nodes, "stalled-chunk")))
	healthy.writeInput(healthyData[50_000:])
	healthy.requireSuccess()
	requireEqualBytes(t, healthyData, cluster.readStream(cluster.Nodes, "healthy"))
}

func TestResumeOffsetExcludesEarlyData(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	token := dialRawEncoder(t, cluster, "news", cluster.Token).commitPrefix()
	// Early data races the takeover, so only some attempts have it durable before Resume.
	for attempt := uint32(2); attempt < 20; attempt++ {
		encoder, offset := dialRawEncoder(t, cluster, "news", cluster.Token), protocol.Offset(attempt+1)
		encoder.sendFrame(&protocol.Hello{ResumeToken: token, Attempt: attempt, AckedOffset: offset})
		encoder.sendMessage(encodeChunkFrame(offset, "d"))
		resume := receiveFrame[*protocol.Resume](encoder)
		require.Equal(t, offset, resume.CommittedOffset)
		require.Equal(t, offset+1, receiveFrame[*protocol.Ack](encoder).CommittedOffset)
		token = resume.ResumeToken
	}
}

func checkBadFrames(t *testing.T, cluster testCluster) {
	oversized := protocol.ChunkHeader{Offset: 3, Length: protocol.MaxPayloadBytes + 1}
	for stream, test := range map[string]struct {
		message  []byte
		expected protocol.Code
	}{
		"crc":          {bytes.Replace(encodeChunkFrame(3, "def"), []byte("def"), []byte("xyz"), 1), protocol.CodeBadChecksum},
		"gap":          {encodeChunkFrame(4, "ef"), protocol.CodeOffsetGap},
		"overlap":      {encodeChunkFrame(2, "xde"), protocol.CodeOffsetOverlap},
		"repeat":       {encodeChunkFrame(0, "xyz"), protocol.CodeOffsetOverlap},
		"oversized":    {append(protocol.AppendChunkPrefix(nil, oversized), make([]byte, oversized.Length)...), protocol.CodeFrameTooLarge},
		"truncated":    {encodeChunkFrame(3, "def")[:42], protocol.CodeMalformedFrame},
		"unknown-type": {[]byte{0xff}, protocol.CodeMalformedFrame},
		"node-frame":   {protocol.AppendFrame(nil, &protocol.Ack{}), protocol.CodeMalformedFrame},
		"second-hello": {protocol.AppendFrame(nil, &protocol.Hello{}), protocol.CodeBadRequest},
		"bad-refresh":  {protocol.AppendFrame(nil, &protocol.Authorize{Token: "invalid"}), protocol.CodeInvalidToken},
	} {
		t.Run(stream, func(t *testing.T) {
			encoder := dialRawEncoder(t, cluster, stream, cluster.Token)
			encoder.commitPrefix()
			encoder.sendMessage(test.message)
			encoder.requireRefusal(test.expected)
			_, data := testCluster{cluster.Cluster, t}.sendRequest(cluster.Nodes[1], http.MethodGet, "/v1/streams/"+stream+"/data")
			require.Equal(t, "abc", string(data))
		})
	}
	encoder := dialRawEncoder(t, cluster, "text", cluster.Token)
	require.NoError(t, encoder.socket.Write(encoder.ctx, websocket.MessageText, []byte("{}")))
	encoder.requireRefusal(protocol.CodeMalformedFrame)
}

func issueStreamToken(t *testing.T, keyring *auth.Keyring, stream string, action auth.Action, lifetime time.Duration) string {
	token, err := keyring.IssueToken([]string{stream}, []auth.Action{action}, time.Now().Add(lifetime))
	require.NoError(t, err)
	return token
}

func checkBadAccess(t *testing.T, cluster testCluster) {
	for token, expected := range map[string]protocol.Code{
		"": protocol.CodeInvalidToken,
		issueStreamToken(t, auth.NewKeyring(auth.GenerateKeys()), "news", auth.ActionPublish, time.Hour): protocol.CodeInvalidToken,
		issueStreamToken(t, cluster.Keyring, "news", auth.ActionPublish, -time.Hour):                     protocol.CodeTokenExpired,
		issueStreamToken(t, cluster.Keyring, "news", auth.ActionRead, time.Hour):                         protocol.CodeForbidden,
		issueStreamToken(t, cluster.Keyring, "sports", auth.ActionPublish, time.Hour):                    protocol.CodeForbidden,
	} {
		dialRawEncoder(t, cluster, "news", token).requireRefusal(expected)
	}
	dialRawEncoder(t, cluster, "bad name", cluster.Token).requireRefusal(protocol.CodeBadStreamName)
	status, body := testCluster{cluster.Cluster, t}.sendRequest(cluster.Nodes[0], http.MethodGet, "/v1/streams/news/publish")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, string(body), protocol.Subprotocol)
}

func checkBadHellos(t *testing.T, cluster testCluster) {
	owner := dialRawEncoder(t, cluster, "owned", cluster.Token)
	token := owner.commitPrefix()
	for _, test := range []struct {
		stream   string
		frame    protocol.Frame
		expected protocol.Code
	}{
		{"owned", new(protocol.NewChunk(3, []byte("xyz"))), protocol.CodeBadRequest},
		{"owned", &protocol.End{}, protocol.CodeBadRequest},
		{"owned", &protocol.Hello{ResumeToken: token, Attempt: 1}, protocol.CodeStaleAttempt},
		{"owned", &protocol.Hello{ResumeToken: token[4:], Attempt: 2}, protocol.CodeInvalidToken},
		{"other", &protocol.Hello{ResumeToken: token, Attempt: 2}, protocol.CodeInvalidToken},
	} {
		encoder := dialRawEncoder(t, cluster, test.stream, cluster.Token)
		encoder.sendFrame(test.frame)
		encoder.requireRefusal(test.expected)
	}
	owner.sendFrame(&protocol.End{})
	require.EqualValues(t, 3, receiveFrame[*protocol.Ended](owner).EndOffset)
}

func TestOnlyAConnectionWithARefreshedTokenOutlivesTheOldOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refreshed, expiring := dialRawEncoder(t, cluster, "refreshed", cluster.Token), dialRawEncoder(t, cluster, "expiring", cluster.Token)
	refreshed.commitPrefix()
	expiring.commitPrefix()
	shortToken := &protocol.Authorize{Token: issueStreamToken(t, cluster.Keyring, auth.AllStreams, auth.ActionPublish, 4*time.Second)}
	refreshed.sendFrame(shortToken)
	expiring.sendFrame(shortToken)
	refreshed.sendFrame(&protocol.Authorize{Token: cluster.Token})

	expiring.requireRefusal(protocol.CodeTokenExpired)
	refreshed.sendMessage(encodeChunkFrame(3, "def"))
	require.EqualValues(t, 6, receiveFrame[*protocol.Ack](refreshed).CommittedOffset)
}
