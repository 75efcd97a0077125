package quicsocket

import (
	"crypto/rand"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"
)

func TestWriteToAStalledEncoderBlocksOnlyBeyondTheSendBuffer(t *testing.T) {
	t.Parallel()
	const windowBytes, frameBytes = 1024, 256
	listener, clientConfig := startListener(t)
	encoder, err := quic.DialAddr(t.Context(), listener.Addr().String(), clientConfig, &quic.Config{InitialStreamReceiveWindow: windowBytes, MaxStreamReceiveWindow: windowBytes})
	require.NoError(t, err)
	stream, err := encoder.OpenStream()
	require.NoError(t, err)
	_, err = stream.Write([]byte("a"))
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)

	expected, received := make([]byte, sendBufferBytes), make([]byte, sendBufferBytes)
	_, _ = rand.Read(expected) // It never fails.
	for frame := range slices.Chunk(expected, frameBytes) {
		_, err = conn.Write(frame)
		require.NoError(t, err)
	}
	_, err = io.ReadFull(stream, received)
	require.NoError(t, err)
	require.Equal(t, expected, received)

	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	for writtenBytes := 0; err == nil; writtenBytes += frameBytes {
		require.Less(t, writtenBytes, sendBufferBytes+8*windowBytes, "the buffer has no limit")
		_, err = conn.Write(expected[:frameBytes])
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
