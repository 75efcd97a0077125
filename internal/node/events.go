package node

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node/webhook"
)

func (n *node) openWebhookSender() *webhook.Sender {
	sender := webhook.NewSender(webhook.Config{
		URL:        n.settings.Webhook.URL,
		GetSecrets: n.credentials.webhookSecrets.Load,
		GetTime:    func() time.Time { return n.engine.Time.GetTime() },
		Run:        n.loop.Run,
		Logger:     n.logger,
	})
	n.addCleanup(func() {
		n.loop.Stop()
		sender.Close()
	})
	return sender
}

// readWebhookSecrets returns none if the node sends no events.
func readWebhookSecrets(settings config.Webhook) (webhook.Secrets, error) {
	if settings.URL == "" {
		return nil, nil
	}
	text, err := config.ReadTextFile(settings.SecretsFile)
	if err != nil {
		return nil, fmt.Errorf("read webhook.secrets_file: %w", err)
	}
	secrets, err := webhook.ParseSecrets(string(text))
	if err != nil {
		return nil, fmt.Errorf("webhook.secrets_file %s: %w", settings.SecretsFile, err)
	}
	return secrets, nil
}
