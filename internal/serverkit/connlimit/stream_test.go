package connlimit

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionIsNotEvictedWhileAStreamIsActive(t *testing.T) {
	listener := openListener(t, New(100, 8, nil), nil) // It allows 2 idle connections.
	fillIdleList := func() {
		openConnection(t, listener)
		openConnection(t, listener)
	}
	_, carrier := openConnection(t, listener)
	first, second := OpenStream(carrier, func() {}), OpenStream(carrier, func() {})
	require.NoError(t, Activate(first, PriorityLow))
	require.NoError(t, Activate(second, PriorityHigh))
	first.Close()
	Deactivate(carrier) // net/http does that when the client has reset every stream.
	fillIdleList()
	require.True(t, isOpen(carrier))
	second.Close()
	fillIdleList()
	require.False(t, isOpen(carrier))
}

func TestIdleStreamsDisplaceOnlyEachOtherAndTheirIdleConnections(t *testing.T) {
	listener := openListener(t, New(100, 100, nil), nil)
	_, idle := openConnection(t, listener)
	_, active := openConnection(t, listener)
	_, other := openConnection(t, listener)
	require.NoError(t, Activate(OpenStream(active, func() {}), PriorityLow))
	var abortedIndexes []int
	for index := range maxIdleStreams + 2 {
		OpenStream([]net.Conn{idle, active, other}[min(index, 2)], func() { abortedIndexes = append(abortedIndexes, index) })
	}
	require.Equal(t, []int{0, 1}, abortedIndexes)
	require.False(t, isOpen(idle))
	require.True(t, isOpen(active))
	require.True(t, isOpen(other))
}
