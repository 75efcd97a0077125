package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/covey-live/baton/internal/core/repair"
)

// WebhookSecretsFileName is the default of Webhook.SecretsFile.
const WebhookSecretsFileName = "webhook-secrets"

// Broadcasts configures when a broadcast ends.
type Broadcasts struct {
	Timeout time.Duration `yaml:"timeout"`
}

// Webhook configures the receiver of events. An empty URL disables them.
type Webhook struct {
	URL         string `yaml:"url"`
	SecretsFile string `yaml:"secrets_file"`
}

func getDefaultBroadcasts() Broadcasts { return Broadcasts{repair.DefaultOptions().BroadcastTimeout} }

// Validate returns an error for a bad value.
func (b Broadcasts) Validate() error {
	return validateRange("broadcasts.timeout", b.Timeout, time.Second, 365*24*time.Hour)
}

// Validate never quotes the URL, which may hold a secret.
func (w Webhook) Validate() error {
	if w.URL == "" {
		return nil
	}
	parsed, err := url.Parse(w.URL)
	if err != nil || parsed.Hostname() == "" {
		return errors.New("webhook.url must be a URL such as https://backend.example.com/events")
	}
	return validateScheme("webhook.url", parsed)
}

func validateScheme(key string, parsed *url.URL) error {
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopback(net.JoinHostPort(parsed.Hostname(), "0"))) {
		return fmt.Errorf("%s has scheme %q, expected https, or http with a loopback address", key, parsed.Scheme)
	}
	return nil
}
