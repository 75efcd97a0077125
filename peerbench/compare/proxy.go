package main

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	proxyReadBytes  = 256 << 10
	// maxQueuedReads allows 68,000 reads per second at the longest one-way delay, 60 ms. A full
	// queue applies backpressure.
	maxQueuedReads = 4096
)

// proxyGroup owns loopback listeners and their connections, which end when their context does.
type proxyGroup struct{ sync.WaitGroup }

// startListener returns the address of a new listener. It closes each connection after handleConnection.
func (g *proxyGroup) startListener(ctx context.Context, handleConnection func(net.Conn)) (string, error) {
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	g.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			g.Go(func() {
				defer connection.Close()
				defer context.AfterFunc(ctx, func() { connection.Close() })()
				handleConnection(connection)
			})
		}
	})
	return listener.Addr().String(), nil
}

// startProxy returns an address that is roundTrip away from targetAddress. As in `baton bench`,
// opening a connection costs one round trip.
func (g *proxyGroup) startProxy(ctx context.Context, targetAddress string, roundTrip time.Duration) (string, error) {
	if roundTrip == 0 {
		return targetAddress, nil
	}
	return g.startListener(ctx, func(downstream net.Conn) {
		time.Sleep(roundTrip)
		upstream, err := net.Dial("tcp", targetAddress)
		if err != nil {
			return
		}
		var directions sync.WaitGroup
		directions.Go(func() { copyWithDelay(upstream, downstream, roundTrip/2) })
		directions.Go(func() { copyWithDelay(downstream, upstream, roundTrip/2) })
		directions.Wait()
	})
}

// copyWithDelay closes destination after the last byte of source.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	defer destination.Close()
	type delayedRead struct {
		data         []byte
		deliveryTime time.Time
	}
	queue := make(chan delayedRead, maxQueuedReads)
	go func() {
		defer close(queue)
		buffer := make([]byte, proxyReadBytes)
		for {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			queue <- delayedRead{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
		}
	}()
	for read := range queue {
		time.Sleep(time.Until(read.deliveryTime))
		_, err := destination.Write(read.data)
		if err != nil {
			source.Close() // The reader then closes queue.
		}
	}
}
