package logqueue

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// gatedOutput blocks until isOpen is closed, and then takes delay for each write.
type gatedOutput struct {
	bytes.Buffer
	isOpen chan struct{}
	delay  time.Duration
}

func (o *gatedOutput) Write(message []byte) (int, error) {
	<-o.isOpen
	time.Sleep(o.delay)
	return o.Buffer.Write(message)
}

func TestBlockedOutputDropsTheExcessAndReportsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageBytes, excessCount = 1024, 7
		output := &gatedOutput{isOpen: make(chan struct{})}
		queue := New(output)
		fmt.Fprintln(queue, "first")
		synctest.Wait()
		var expected strings.Builder
		for index := range maxQueuedBytes/messageBytes + excessCount {
			fmt.Fprintf(queue, "%*d\n", messageBytes-1, index)
			if index < maxQueuedBytes/messageBytes {
				fmt.Fprintf(&expected, "%*d\n", messageBytes-1, index)
			}
		}
		startedAt := time.Now()
		queue.Flush(time.Second)
		require.Equal(t, time.Second, time.Since(startedAt))

		close(output.isOpen)
		queue.Flush(time.Second)
		fmt.Fprintln(queue, "last")
		queue.Flush(time.Second)
		require.True(t, "first\n"+expected.String()+"warning: 7 messages were dropped while this output was blocked\nlast\n" == output.String())
	})
}

func TestFlushWaitsForASlowOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &gatedOutput{isOpen: make(chan struct{}), delay: 700 * time.Millisecond}
		close(output.isOpen)
		queue := New(output)
		for index := range 10 {
			fmt.Fprint(queue, index)
		}
		queue.Flush(time.Second)
		require.Equal(t, "0123456789", output.String())
	})
}
