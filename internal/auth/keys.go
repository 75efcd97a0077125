package auth

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// minSecretBytes is the key size that RFC 7518 requires for HS256.
const minSecretBytes = 32

// Keys is the content of a signing key file. The active key signs.
type Keys struct {
	Active string `yaml:"active"`
	// Secrets maps key IDs to secrets. The HMAC key is the text itself, without decoding.
	Secrets map[string]string `yaml:"secrets"`
	// BackendSecrets verify only JWTs without ActionAdmin, so a backend may hold one.
	BackendSecrets map[string]string `yaml:"backend_secrets,omitempty"`
	// RetiredSecrets verify only stream keys, which thus survive a rotation.
	RetiredSecrets map[string]string `yaml:"retired_secrets,omitempty"`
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

// AddBackendKey adds a random key to BackendSecrets, and returns its ID.
func (k *Keys) AddBackendKey() string {
	keyID := k.AddKey()
	k.moveSecret(keyID, &k.BackendSecrets)
	return keyID
}

// RetireKey moves an inactive key to RetiredSecrets.
func (k *Keys) RetireKey(keyID string) error {
	err := cmp.Or(k.checkInactive(keyID), k.checkUnrestricted(keyID))
	if err != nil {
		return err
	}
	k.moveSecret(keyID, &k.RetiredSecrets)
	return nil
}

func (k *Keys) moveSecret(keyID string, target *map[string]string) {
	if *target == nil {
		*target = map[string]string{}
	}
	(*target)[keyID] = k.Secrets[keyID]
	delete(k.Secrets, keyID)
}

func (k *Keys) checkInactive(keyID string) error {
	if keyID == k.Active {
		return fmt.Errorf("key %q is active: activate another key first", keyID)
	}
	return nil
}

func (k *Keys) checkUnrestricted(keyID string) error {
	if k.BackendSecrets[keyID] != "" {
		return fmt.Errorf("key %s is a backend key, which can only be removed", quoteKeyID(keyID))
	}
	_, err := k.findSecret(keyID)
	return err
}

// ActivateKey makes an existing key the one that signs.
func (k *Keys) ActivateKey(keyID string) error {
	err := k.checkUnrestricted(keyID)
	if err != nil {
		return err
	}
	k.Active = keyID
	return nil
}

// RemoveKey removes an existing, inactive key.
func (k *Keys) RemoveKey(keyID string) error {
	err := k.checkInactive(keyID)
	if err != nil {
		return err
	}
	if k.RetiredSecrets[keyID] != "" {
		delete(k.RetiredSecrets, keyID)
		return nil
	}
	_, err = k.findSecret(keyID)
	delete(k.Secrets, keyID)
	delete(k.BackendSecrets, keyID)
	return err
}

// Validate checks that the active key exists, that IDs are unique and that no secret is too short.
func (k *Keys) Validate() error {
	if _, found := k.Secrets[k.Active]; !found {
		return fmt.Errorf("the active key %s is not in secrets", quoteKeyID(k.Active))
	}
	isListed := map[string]bool{}
	for _, secrets := range []map[string]string{k.Secrets, k.BackendSecrets, k.RetiredSecrets} {
		for keyID, secret := range secrets {
			if len(secret) < minSecretBytes {
				return fmt.Errorf("the secret of key %s has %d bytes, expected at least %d", quoteKeyID(keyID), len(secret), minSecretBytes)
			}
			if isListed[keyID] {
				return fmt.Errorf("key %s is listed twice", quoteKeyID(keyID))
			}
			if k.BackendSecrets[keyID] == "" && slices.Contains(slices.Collect(maps.Values(k.BackendSecrets)), secret) {
				return fmt.Errorf("key %s has the secret of a backend key", quoteKeyID(keyID))
			}
			isListed[keyID] = true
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

// findSecret returns the secret of a key that may sign tokens.
func (k *Keys) findSecret(keyID string) ([]byte, error) {
	if k.RetiredSecrets[keyID] != "" {
		return nil, fmt.Errorf("signing key %s is retired", quoteKeyID(keyID))
	}
	secret := cmp.Or(k.Secrets[keyID], k.BackendSecrets[keyID])
	if secret == "" {
		return nil, fmt.Errorf("this cluster has no signing key %s", quoteKeyID(keyID))
	}
	return []byte(secret), nil
}
