package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

func dialVersion2(t *testing.T, cluster testCluster, stream string, frames ...protocol.Frame) rawEncoder {
	encoder := dialWithSubprotocol(t, cluster, stream, cluster.Token, protocol.SubprotocolV2)
	for _, frame := range frames {
		encoder.sendFrame(frame)
	}
	return encoder
}

func startVersion2Session(t *testing.T, cluster testCluster, stream string) (first rawEncoder, resumeToken string) {
	first = dialVersion2(t, cluster, stream, &protocol.Hello{})
	first.sendFrame(&protocol.Hello{ResumeToken: receiveFrame[*protocol.Session](first).ResumeToken, Attempt: 1})
	return first, receiveFrame[*protocol.Resume](first).ResumeToken
}

func createPiece(chunk protocol.Chunk, blockIndex int) *protocol.Piece {
	start := blockIndex * protocol.BlockBytes
	return &protocol.Piece{ChunkHeader: chunk.ChunkHeader, Start: uint32(start), Data: chunk.Payload[start:min(len(chunk.Payload), start+protocol.BlockBytes)]}
}

func (e rawEncoder) waitForReceipt(committed protocol.Offset) {
	for receiveFrame[*protocol.Receipt](e).CommittedOffset < committed {
	}
}

func TestJoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	data := generateRandomBytes(12_000)
	head, tail := protocol.NewChunk(0, data[:7000]), protocol.NewChunk(7000, data[7000:])
	join := func(t *testing.T, stream, token string, number uint32) rawEncoder {
		joined := dialVersion2(t, cluster, stream, &protocol.Join{ResumeToken: token, Attempt: 1, Connection: number})
		joined.waitForReceipt(0)
		return joined
	}

	t.Run("pieces and EndAt arrive in any order", func(t *testing.T) {
		first, token := startVersion2Session(t, cluster, "order")
		joined := join(t, "order", token, 1)
		for _, frame := range []protocol.Frame{&protocol.EndAt{EndOffset: tail.End()}, createPiece(tail, 1), &tail, createPiece(head, 1), createPiece(head, 1)} {
			joined.sendFrame(frame)
		}
		for !slices.Contains(receiveFrame[*protocol.Receipt](first).Connections, protocol.ConnectionProgress{Connection: 1, FrameCount: 4}) {
		}
		first.sendFrame(createPiece(head, 0))
		require.Equal(t, tail.End(), receiveFrame[*protocol.Ended](joined).EndOffset)
		requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "order"))
	})

	t.Run("EndAt before the end of a buffered chunk is refused", func(t *testing.T) {
		for index, end := range []protocol.Offset{head.End(), tail.End() - 1} {
			encoder, _ := startVersion2Session(t, cluster, fmt.Sprint("inside-", index))
			for _, frame := range []protocol.Frame{&tail, &protocol.EndAt{EndOffset: end}, &head} {
				encoder.sendFrame(frame)
			}
			encoder.requireRefusal(protocol.CodeBadRequest)
		}
	})

	t.Run("End after missing bytes is refused", func(t *testing.T) {
		for index, frame := range []protocol.Frame{&tail, createPiece(head, 0)} {
			encoder, _ := startVersion2Session(t, cluster, fmt.Sprint("gap-", index))
			encoder.sendFrame(frame)
			encoder.sendFrame(&protocol.End{})
			encoder.requireRefusal(protocol.CodeOffsetGap)
		}
	})

	t.Run("the attempt outlives a connection that ends within a frame", func(t *testing.T) {
		first, token := startVersion2Session(t, cluster, "rejoin")
		joined := join(t, "rejoin", token, 1)
		partial, err := first.socket.Writer(first.ctx, websocket.MessageBinary)
		require.NoError(t, err)
		_, err = partial.Write(protocol.AppendFrame(nil, &head)[:6000])
		require.NoError(t, err)
		require.NoError(t, first.socket.CloseNow())
		for len(receiveFrame[*protocol.Receipt](joined).Connections) > 1 {
		}
		joined.sendFrame(&head)
		joined.waitForReceipt(head.End())
		require.NoError(t, joined.socket.CloseNow())
		cluster.waitForStream(cluster.Nodes[0], "rejoin", func(status protocol.StreamStatus) bool { return status.State == protocol.StreamDisconnected })
		dialVersion2(t, cluster, "rejoin", &protocol.Join{ResumeToken: token, Attempt: 1, Connection: 2}).requireRefusal(protocol.CodeLeaseLost)
	})

	t.Run("a Join overtakes its Hello, which abandons earlier joins", func(t *testing.T) {
		_, token := startVersion2Session(t, cluster, "early")
		abandoned := join(t, "early", token, 1)
		early := dialVersion2(t, cluster, "early", &protocol.Join{ResumeToken: token, Attempt: 2, Connection: 1}, createPiece(head, 0))
		dialVersion2(t, cluster, "early", &protocol.Hello{ResumeToken: token, Attempt: 2}, createPiece(head, 1))
		early.waitForReceipt(head.End())
		receiveFrame[*protocol.Refuse](abandoned)
	})

	t.Run("an invalid Join harms no attempt", func(t *testing.T) {
		first, token := startVersion2Session(t, cluster, "invalid")
		join(t, "invalid", token, 1)
		otherSession := receiveFrame[*protocol.Session](dialVersion2(t, cluster, "invalid", &protocol.Hello{})).ResumeToken
		for frame, expected := range map[protocol.Frame]protocol.Code{
			&protocol.Join{Attempt: 1, Connection: 2}:                                        protocol.CodeInvalidToken,
			&protocol.Join{ResumeToken: otherSession, Attempt: 1, Connection: 2}:             protocol.CodeLeaseLost,
			&protocol.Join{ResumeToken: token, Attempt: 1, Connection: 1}:                    protocol.CodeBadRequest,
			&protocol.Join{ResumeToken: token, Attempt: 1}:                                   protocol.CodeBadRequest,
			&protocol.Join{ResumeToken: token, Attempt: 1, Connection: 2, Node: "another/1"}: protocol.CodeUnavailable,
			createPiece(head, 0): protocol.CodeBadRequest,
		} {
			dialVersion2(t, cluster, "invalid", frame).requireRefusal(expected)
		}
		first.sendFrame(&head)
		first.sendFrame(&protocol.End{})
		first.requireRefusal(protocol.CodeBadRequest)
		cluster.waitForCommit(cluster.Nodes[0], "invalid", len(head.Payload))
	})

	t.Run("the idlest connection makes room at the limit", func(t *testing.T) {
		_, token := startVersion2Session(t, cluster, "limit")
		var last rawEncoder
		for number := range uint32(protocol.MaxAttemptConnections) {
			last = join(t, "limit", token, number+1)
		}
		connections := receiveFrame[*protocol.Receipt](last).Connections
		require.Len(t, connections, protocol.MaxAttemptConnections)
		require.EqualValues(t, 1, connections[0].Connection)
	})
}

// failingConn closes itself within the write that exceeds its remaining bytes.
type failingConn struct {
	net.Conn
	remainingBytes int
}

func (c *failingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data[:min(len(data), c.remainingBytes)])
	c.remainingBytes -= count
	if err == nil && count < len(data) {
		_ = c.Close()
		return count, net.ErrClosed
	}
	return count, err
}

func TestBondedPublisherSurvivesFailingConnectionsBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const balancerAddress = "balancer.invalid:80"
	var dialCount atomic.Uint64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		number := dialCount.Add(1)
		if address == balancerAddress {
			address = cluster.Nodes[min(1, number/3)].URL[len("http://"):] // Only the first two dials reach the owner.
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || number > 12 { // Early data can exceed every limit, so some connections must last.
			return conn, err
		}
		return &failingConn{conn, 200_000 + rand.New(rand.NewPCG(number, 0)).IntN(4_000_000)}, nil
	}
	publisher, err := client.NewPublisher(client.Config{
		Token: cluster.Token,
		Resolve: func(context.Context) ([]client.Endpoint, error) {
			return []client.Endpoint{{URL: "http://" + balancerAddress}}, nil
		},
		Interfaces: []client.Interface{{Name: "a", Dial: dial}, {Name: "b", Dial: dial}},
	}, "news", client.PublisherOptions{Timeout: waitTimeout})
	require.NoError(t, err)
	defer publisher.Close()
	data := generateRandomBytes(20_000_000)
	require.NoError(t, publisher.WriteChunk(t.Context(), data[:1], 0, 0))
	waitUntil(t, "both paths have joined", func() bool {
		return !slices.ContainsFunc(publisher.GetStatus().Paths, func(path client.PathStatus) bool { return path.ConnectionCount == 0 })
	})
	for payload := range slices.Chunk(data[1:], 70_001) {
		require.NoError(t, publisher.WriteChunk(t.Context(), payload, 0, 0))
	}
	require.NoError(t, publisher.End(t.Context()))
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
}
