package srt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"

	gosrt "github.com/datarhei/gosrt"

	"github.com/covey-live/baton/internal/media/demux"
)

// Target is a connection that publishes to another SRT listener. It has the sender of a reader, because that of gosrt
// drops late packets, and so damages every picture on a link below the bitrate.
type Target struct {
	output *sender
	muxer  frameMuxer
	// ctx ends with the connection. closed is closed once its goroutines have ended.
	ctx    context.Context
	cancel context.CancelCauseFunc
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
	config.PayloadSize = gosrt.MIN_PAYLOAD_SIZE // The sender derives it from the MSS.
	return config, config.Validate()
}

// DialTarget publishes to srt://HOST:PORT?OPTIONS. It calls onFailure once the connection has failed or is closed.
func DialTarget(ctx context.Context, address *url.URL, onFailure func(error)) (*Target, error) {
	config, err := parseTargetOptions(address)
	if err != nil {
		return nil, err
	}
	c, inputClosed, err := openCaller(ctx, address.Host, config)
	if err != nil {
		return nil, err
	}
	closeSocket := func() {
		c.conn.Close()
		<-inputClosed
	}
	err = c.callListener(ctx, config)
	if err != nil {
		closeSocket()
		return nil, err
	}
	t := &Target{output: newSender(c), closed: make(chan struct{})}
	t.ctx, t.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		defer close(t.closed)
		defer closeSocket()
		t.cancel(fmt.Errorf("the connection has ended: %w", t.output.handleReplies(t.ctx, config.PeerIdleTimeout)))
		onFailure(context.Cause(t.ctx))
		c.sendShutdown()
	}()
	return t, nil
}

// WriteFrames blocks while the listener is slow.
func (t *Target) WriteFrames(frames []*demux.Frame) error {
	return t.muxer.writeFrames(frames, func(burst []byte) error { return t.output.sendData(t.ctx, burst) })
}

// Finish waits until the listener has delivered everything, or ctx ends.
func (t *Target) Finish(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { t.cancel(context.Cause(ctx)) })()
	_ = t.output.waitForDelivery(t.ctx) // onFailure gets the error.
}

// Close may be called concurrently with the other methods, and interrupts them.
func (t *Target) Close() {
	t.cancel(net.ErrClosed)
	<-t.closed
}
