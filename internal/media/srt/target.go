package srt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/covey-live/baton/internal/media/demux"
)

// Target is a connection that publishes to another SRT listener.
type Target struct {
	conn  gosrt.Conn
	muxer frameMuxer
	// closed is closed once the connection is.
	closed chan struct{}
}

// ValidateTarget checks the options in the query of address.
func ValidateTarget(address *url.URL) error {
	_, err := parseTargetOptions(address)
	return err
}

func parseTargetOptions(address *url.URL) (gosrt.Config, error) {
	config := gosrt.DefaultConfig()
	if mode := address.Query().Get("mode"); address.Port() == "" || (mode != "" && mode != "caller") {
		return config, errors.New("expected srt://HOST:PORT of a listener, and no mode other than caller")
	}
	query := address.RawQuery
	if address.Fragment != "" { // It is the rest of a stream ID such as #!::r=NAME.
		query += "#" + address.EscapedFragment()
	}
	err := config.UnmarshalQuery(query)
	if err != nil { // Its error may quote a secret.
		return config, errors.New("the query has an invalid SRT option")
	}
	config.PayloadSize = maxPayloadBytes
	return config, config.Validate()
}

// DialTarget publishes to srt://HOST:PORT?OPTIONS. It calls onFailure once the connection has failed or is closed.
func DialTarget(ctx context.Context, address *url.URL, onFailure func(error)) (*Target, error) {
	config, err := parseTargetOptions(address)
	if err != nil {
		return nil, err
	}
	conn, err := gosrt.DialWithContext(ctx, "srt", address.Host, config)
	if err != nil {
		return nil, err
	}
	t := &Target{conn: conn, closed: make(chan struct{})}
	go func() {
		defer close(t.closed)
		_, _ = io.Copy(io.Discard, conn) // gosrt reports every close as io.EOF.
		onFailure(errors.New("the connection has closed or timed out"))
	}()
	return t, nil
}

// WriteFrames blocks while maxUnackedPackets are unsent or unacknowledged, where gosrt would fail or drop packets.
func (t *Target) WriteFrames(frames []*demux.Frame) error {
	defer time.Sleep(burstInterval)
	return t.muxer.writeFrames(frames, func(burst []byte) error {
		t.waitForSendBuffer(context.Background(), maxUnackedPackets/2)
		_, err := t.conn.Write(burst)
		if err != nil {
			return fmt.Errorf("the connection has closed: %w", err)
		}
		return nil
	})
}

func (t *Target) waitForSendBuffer(ctx context.Context, maxPacketCount uint64) (statistics gosrt.Statistics) {
	for t.conn.Stats(&statistics); statistics.Instantaneous.PktSendBuf > maxPacketCount; t.conn.Stats(&statistics) {
		hasElapsed := t.sleep(ctx, tickInterval)
		if !hasElapsed {
			break
		}
	}
	return statistics
}

// sleep reports false if the connection or ctx has ended.
func (t *Target) sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.closed:
	case <-ctx.Done():
	}
	return false
}

// Finish waits until the listener has delivered everything, because it discards what it holds at a close.
func (t *Target) Finish(ctx context.Context) {
	t.sleep(ctx, tickInterval) // gosrt queues a write before its send buffer.
	statistics := t.waitForSendBuffer(ctx, 0)
	t.sleep(ctx, time.Duration(statistics.Instantaneous.MsSendTsbPdDelay)*time.Millisecond+2*tickInterval)
}

// Close may be called concurrently with the other methods, and interrupts them.
func (t *Target) Close() {
	t.conn.Close()
	<-t.closed
}
