package mobile

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/client/frames"
)

// Config describes one broadcast.
type Config struct {
	// Servers are base URLs, such as https://ingest.example.com, separated by commas.
	Servers string
	Stream  string
	// Token is an access token or a stream key.
	Token string
	// RootCertificates, in PEM, replaces the system's.
	RootCertificates string
	// VideoCodec is h264, h265 or empty. AudioCodec is aac, opus or empty.
	VideoCodec, AudioCodec string
	// VideoBitsPerSecond is the most that Status recommends. AudioBitsPerSecond is left out of the recommendation.
	VideoBitsPerSecond, AudioBitsPerSecond int64
	// SpoolDirectory, if set, keeps the unacked frames on disk, where they outlive the app. The next
	// Publisher with that directory and stream delivers them first.
	SpoolDirectory string
	// MaxBufferBytes is the unacked size at which writes block. 0 means 64 MiB, or 4 GiB with a spool.
	MaxBufferBytes int64
}

// NewConfig returns a Config for H.264 at 4 Mbit/s and AAC at 128 kbit/s.
func NewConfig() *Config {
	return &Config{VideoCodec: string(frames.H264), AudioCodec: string(frames.AAC), VideoBitsPerSecond: 4_000_000, AudioBitsPerSecond: 128_000}
}

func (c *Config) getWriterOptions() frames.WriterOptions {
	return frames.WriterOptions{VideoCodec: frames.Codec(c.VideoCodec), AudioCodec: frames.Codec(c.AudioCodec)}
}

func (c *Config) validate() error {
	switch {
	case c == nil:
		return errors.New("config is null")
	case c.Token == "":
		return errors.New("the token is empty")
	case c.VideoCodec != "" && c.VideoBitsPerSecond <= 0, c.AudioBitsPerSecond < 0:
		return fmt.Errorf("video_bits_per_second=%d and audio_bits_per_second=%d, expected positive numbers", c.VideoBitsPerSecond, c.AudioBitsPerSecond)
	}
	return c.getWriterOptions().Validate()
}

func (c *Config) getClientConfig() (config client.Config, err error) {
	config.Servers = strings.Fields(strings.ReplaceAll(c.Servers, ",", " "))
	if c.RootCertificates != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		isAppended := config.TLS.RootCAs.AppendCertsFromPEM([]byte(c.RootCertificates))
		if !isAppended {
			return config, errors.New("the root certificates have no certificate in PEM")
		}
	}
	return config, nil
}
