package main

import (
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// blockedWriter stands for a publisher whose buffer stays full for a minute at each write.
type blockedWriter struct{ byteCount int }

func (w *blockedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Minute)
	w.byteCount += len(data)
	return len(data), nil
}

func copyInterruptedInput(t *testing.T, input io.Reader) (byteCount int, err error) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var output blockedWriter
	err = copyInput(ctx, &output, input)
	return output.byteCount, err
}

func TestInterruptWithAFullBufferKeepsTheEndOfAClosedInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		byteCount, err := copyInterruptedInput(t, iotest.OneByteReader(io.LimitReader(rand.NewChaCha8([32]byte{}), 100)))
		require.NoError(t, err)
		require.Equal(t, 100, byteCount)
	})
}

func TestInterruptEndsAnEndlessOrSilentInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := copyInterruptedInput(t, rand.NewChaCha8([32]byte{}))
		require.ErrorIs(t, err, errInputInterrupted)

		silent, writer := io.Pipe()
		defer writer.Close()
		startedAt := time.Now()
		_, err = copyInterruptedInput(t, silent)
		require.ErrorIs(t, err, errInputInterrupted)
		require.Equal(t, inputEndTimeout, time.Since(startedAt))
	})
}
