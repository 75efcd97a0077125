//go:build unix

package main

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoppedPublisherTakesNoFurtherInput(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, copyInput(ctx, io.Discard, reader), errInputInterrupted)
	_, err = writer.WriteString("late")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	rest, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "late", string(rest))
}
