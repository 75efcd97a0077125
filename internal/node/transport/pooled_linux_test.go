package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// pooledMessage has at least one chunk. Decoding verifies the checksums, which a recycled payload fails.
type pooledMessage struct{ chunks []protocol.Chunk }

func (*pooledMessage) Route() env.Route              { return env.Route{Kind: 1010, Lane: env.LaneMedia} }
func (m *pooledMessage) CountPayloadBytes() int      { return protocol.CountPayloadBytes(m.chunks) }
func (m *pooledMessage) GetChunks() []protocol.Chunk { return m.chunks }

func (m *pooledMessage) AppendEncoding(buffer []byte) []byte {
	head, tail := m.AppendHead(buffer)
	return append(head, tail...)
}

func (m *pooledMessage) AppendHead(buffer []byte) (head, tail []byte) {
	for _, chunk := range m.chunks {
		buffer, tail = protocol.AppendChunkHeader(append(buffer, tail...), chunk.ChunkHeader), chunk.Payload
	}
	return buffer, tail
}

func (m *pooledMessage) Decode(data []byte) (err error) {
	m.chunks, err = protocol.DecodeChunks(data)
	return err
}

func isRecycled(chunk protocol.Chunk) (hasPanicked bool) {
	defer func() { hasPanicked = recover() != nil }()
	chunk.Buffer.Retain().Release()
	return false
}

func TestPooledPayloadIsRecycledAfterItsLastResend(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	const messageCount = 100
	received := make(chan protocol.Chunk, 2*messageCount)
	env.Handle(receiver.router, func(_ env.Sender, message *pooledMessage) {
		env.RetainChunks(message.chunks)
		for _, chunk := range message.chunks {
			received <- chunk
		}
	})
	startWithOneDialer(sender, receiver)
	sender.sendMessage(receiver, env.LaneMedia, 0, nil)
	receiver.requireMessage(sender, 0)
	receiver.stallFirstConnection(sender, env.LaneMedia)

	var chunks []protocol.Chunk
	random := rand.New(rand.NewPCG(1, 2))
	for range messageCount {
		message := &pooledMessage{}
		for range 1 + random.IntN(2) {
			payload := bytes.Repeat([]byte{byte(len(chunks))}, 1+random.IntN(1<<random.IntN(18)))
			chunk := world.CopyToPool(protocol.NewChunk(protocol.Offset(len(chunks)), payload))
			chunks, message.chunks = append(chunks, chunk), append(message.chunks, chunk)
		}
		sender.loop.Run(func() { sender.Send(receiver.entry.ID, env.Envelope{Message: message}) })
	}
	sentCount := len(chunks)
	for index := range sentCount {
		chunks = append(chunks, receiveValue(t, received))
		require.EqualValues(t, index, chunks[len(chunks)-1].Offset)
	}
	require.Positive(t, sender.readMetric("baton_peer_resent_bytes_total"))
	for _, chunk := range chunks[sentCount:] {
		require.NoError(t, chunk.Verify(), "the receiver has recycled a payload that its handler retained")
		chunk.Buffer.Release()
	}
	for _, chunk := range chunks {
		waitUntil(t, func() bool { return isRecycled(chunk) })
	}
}
