// Package mobile is the publisher for Android and iOS. It has only types that gomobile can bind.
//
// Every method is safe for concurrent use, and none keeps a byte array that it was given.
package mobile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/client/frames"
)

// Publisher sends one broadcast. It keeps every frame until it is acked, and resumes on any node.
type Publisher struct {
	config      Config
	publisher   *client.Publisher
	writer      *frames.Writer
	closeWriter func() error
	token       atomic.Pointer[string]
	lastWarning atomic.Pointer[string]
}

// Start returns a Publisher whose first frame replaces the stream's current publisher. It connects in the
// background, so it also works offline. The caller must call Close.
func Start(config *Config) (*Publisher, error) {
	err := config.validate()
	if err != nil {
		return nil, err
	}
	clientConfig, err := config.getClientConfig()
	if err != nil {
		return nil, err
	}
	p := &Publisher{config: *config}
	p.SetToken(config.Token)
	p.lastWarning.Store(new(""))
	clientConfig.GetToken = func(context.Context) (string, error) { return *p.token.Load(), nil }
	p.publisher, err = client.NewPublisher(clientConfig, config.Stream, client.PublisherOptions{SpoolDirectory: config.SpoolDirectory, MaxBufferBytes: config.MaxBufferBytes, IsLive: true})
	if err != nil {
		return nil, err
	}
	options := config.getWriterOptions()
	options.OnWarning = func(text string) { p.lastWarning.Store(&text) }
	p.writer, err = frames.NewWriter(p.publisher, options)
	if err != nil {
		return nil, errors.Join(err, p.publisher.Close())
	}
	p.closeWriter = sync.OnceValue(p.writer.Close)
	return p, nil
}

// ConfigureVideo takes the parameter sets with start codes, as in MediaCodec's BUFFER_FLAG_CODEC_CONFIG,
// or the avcC or hvcC record of a CMFormatDescription.
func (p *Publisher) ConfigureVideo(configuration []byte) error {
	return p.writer.ConfigureVideo(configuration)
}

// ConfigureAudio takes an AudioSpecificConfig or an OpusHead. ADTS frames need none.
func (p *Publisher) ConfigureAudio(configuration []byte) error {
	return p.writer.ConfigureAudio(configuration)
}

// WriteVideo takes one picture with start codes or length prefixes. Without B-frames, its two times are
// equal. It blocks while the buffer is full.
func (p *Publisher) WriteVideo(data []byte, presentationMicroseconds, decodeMicroseconds int64) error {
	return p.writer.WriteVideo(frames.Frame{
		Data: data, PresentationTime: time.Duration(presentationMicroseconds) * time.Microsecond,
		CompositionOffset: time.Duration(presentationMicroseconds-decodeMicroseconds) * time.Microsecond,
	})
}

// WriteAudio takes one frame, whose time is on the clock of the video. It blocks while the buffer is full.
func (p *Publisher) WriteAudio(data []byte, presentationMicroseconds int64) error {
	return p.writer.WriteAudio(frames.Frame{Data: data, PresentationTime: time.Duration(presentationMicroseconds) * time.Microsecond})
}

// SetToken replaces the token, without a reconnect. A Publisher whose token is refused waits for this call.
func (p *Publisher) SetToken(token string) { p.token.Store(&token) }

// NotifyNetworkChange reconnects at once. Call it when the default network has changed.
func (p *Publisher) NotifyNetworkChange() { p.publisher.NotifyNetworkChange() }

// End waits until every frame is acked and the stream is ended. After an error for timeoutMilliseconds
// the Publisher keeps sending, and End can be called again. 0 means no timeout.
func (p *Publisher) End(timeoutMilliseconds int64) error {
	ended := make(chan error, 1)
	go func() { // It returns at Close at the latest.
		writerError := p.closeWriter()
		ended <- errors.Join(writerError, p.publisher.End(context.Background()))
	}()
	var timeout <-chan time.Time
	if timeoutMilliseconds > 0 {
		timeout = time.After(time.Duration(timeoutMilliseconds) * time.Millisecond)
	}
	select {
	case err := <-ended:
		return err
	case <-timeout:
		return fmt.Errorf("the stream has not ended after %d ms: unacked_bytes=%d", timeoutMilliseconds, p.publisher.GetStatus().UnackedBytes)
	}
}

// Close disconnects without ending the stream, and makes blocked calls fail. It returns an error unless
// every frame is acked, or is in a spool from which the broadcast can resume. See GetUnackedBytes for the rest.
func (p *Publisher) Close() error {
	// The writer may hold the first frames. A full buffer, which would block them, stops the wait.
	const maxWait = time.Second
	defer time.AfterFunc(maxWait, func() { _ = p.publisher.Close() }).Stop() // The call below gets the same result.
	return errors.Join(p.closeWriter(), p.publisher.Close())
}

// GetUnackedBytes returns the unacked MPEG-TS in memory. After Close, that is all that no spool holds: save it as
// a file. A prefix of it may be committed.
func (p *Publisher) GetUnackedBytes() []byte {
	return slices.Concat(p.publisher.ListUnackedPayloads()...)
}

// ExportSpool abandons the broadcast in a spool directory, and moves its unacked bytes to files there.
// It returns a description of them.
func ExportSpool(directory string) (string, error) {
	export, err := client.ExportSpool(directory)
	return export.String(), err
}
