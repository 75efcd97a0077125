package webhook

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	secretPrefix = "whsec_"
	// minSecretBytes is the least that Standard Webhooks allows.
	minSecretBytes = 24
	// maxSecretCount keeps the signature header below 400 bytes.
	maxSecretCount = 8
)

// Secrets all sign each request, so that a receiver can change from one to the next.
type Secrets []*standardwebhooks.Webhook

// GenerateSecret returns a random secret.
func GenerateSecret() string {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

// ParseSecrets parses secrets that white space separates. No error quotes one.
func ParseSecrets(text string) (secrets Secrets, err error) {
	for index, field := range strings.Fields(text) {
		encoded, hasPrefix := strings.CutPrefix(field, secretPrefix)
		key, decodeErr := base64.StdEncoding.DecodeString(encoded)
		secret, err := standardwebhooks.NewWebhookRaw(key)
		if !hasPrefix || errors.Join(decodeErr, err) != nil || len(key) < minSecretBytes {
			return nil, fmt.Errorf("secret %d is not %s followed by at least %d random bytes in base64", index+1, secretPrefix, minSecretBytes)
		}
		secrets = append(secrets, secret)
	}
	if len(secrets) == 0 || len(secrets) > maxSecretCount {
		return nil, fmt.Errorf("found %d secrets, expected 1 to %d", len(secrets), maxSecretCount)
	}
	return secrets, nil
}

func (s Secrets) signRequest(id string, sentAt time.Time, body []byte) (string, error) {
	var signatures []string
	for _, secret := range s {
		signature, err := secret.Sign(id, sentAt, body)
		if err != nil {
			return "", err
		}
		signatures = append(signatures, signature)
	}
	return strings.Join(signatures, " "), nil
}
