package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterruptEndsAReadWhoseOutputIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consumer, output := io.Pipe()
		defer consumer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := copyOutput(ctx, output, strings.NewReader("abc"))
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
