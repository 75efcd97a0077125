package auth

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"
)

// minSecretBytes is the key size that RFC 7518 requires for HS256.
const minSecretBytes = 32

// Keys is the content of a signing key file. Every key verifies; the active one signs.
type Keys struct {
	Active string `yaml:"active"`
	// Secrets maps key IDs to secrets. The HMAC key is the text itself, without decoding.
	Secrets map[string]string `yaml:"secrets"`
}

// GenerateKeys returns one random, active key.
func GenerateKeys() Keys {
	keys := Keys{Secrets: map[string]string{}}
	keys.Active = keys.AddKey()
	return keys
}

// AddKey adds a random, inactive key and returns its ID, which starts with the date.
func (k *Keys) AddKey() string {
	keyID := time.Now().UTC().Format("20060102-") + strings.ToLower(rand.Text()[:6])
	k.Secrets[keyID] = rand.Text() + rand.Text()
	return keyID
}

// ActivateKey makes an existing key the one that signs.
func (k *Keys) ActivateKey(keyID string) error {
	if _, err := k.findSecret(keyID); err != nil {
		return err
	}
	k.Active = keyID
	return nil
}

// RemoveKey removes an existing, inactive key.
func (k *Keys) RemoveKey(keyID string) error {
	if keyID == k.Active {
		return fmt.Errorf("key %q is active: activate another key first", keyID)
	}
	_, err := k.findSecret(keyID)
	delete(k.Secrets, keyID)
	return err
}

// Validate checks that the active key exists and that no secret is too short.
func (k *Keys) Validate() error {
	if _, found := k.Secrets[k.Active]; !found {
		return fmt.Errorf("the active key %s is not in secrets", quoteKeyID(k.Active))
	}
	for keyID, secret := range k.Secrets {
		if len(secret) < minSecretBytes {
			return fmt.Errorf("the secret of key %s has %d bytes, expected at least %d", quoteKeyID(keyID), len(secret), minSecretBytes)
		}
	}
	return nil
}

// quoteKeyID omits an ID that is long enough to contain a misplaced secret.
func quoteKeyID(keyID string) string {
	if len(keyID) >= minSecretBytes {
		return fmt.Sprintf("with an ID of %d bytes", len(keyID))
	}
	return fmt.Sprintf("%q", keyID)
}

func (k *Keys) findSecret(keyID string) ([]byte, error) {
	secret, found := k.Secrets[keyID]
	if !found {
		return nil, fmt.Errorf("this cluster has no signing key %s", quoteKeyID(keyID))
	}
	return []byte(secret), nil
}
