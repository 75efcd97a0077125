package ingestserver

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pausingConn is the socket of a process that is paused just before its first read.
type pausingConn struct {
	net.Conn
	pauseOnce sync.Once
}

func (c *pausingConn) Read(buffer []byte) (int, error) {
	c.pauseOnce.Do(func() { time.Sleep(13 * time.Second) })
	return c.Conn.Read(buffer)
}

func TestPauseOfTheNodeIsNoTimeoutOfTheEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeEnd, encoderEnd := net.Pipe()
		defer encoderEnd.Close()
		go func() { _, _ = encoderEnd.Write([]byte{1}) }() // The read shows the result.
		_, err := (&encoderConn{Conn: &pausingConn{Conn: nodeEnd}}).Read(make([]byte, 1))
		require.NoError(t, err)
	})
}
