package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/protocol"
)

// SignatureBytes is the size of a SignValue signature: HMAC-SHA-256 truncated to 128 bits.
const SignatureBytes = 16

// Keyring holds the signing keys and revocations of a cluster. It is safe for concurrent use.
type Keyring struct {
	// GetTime decides when tokens are valid. It may be replaced before the first verification.
	GetTime func() time.Time

	keys    atomic.Pointer[Keys]
	isStale atomic.Bool
	staleAt atomic.Pointer[time.Time]
	clock   atomic.Pointer[clockStatus]
	// verifiedAt is the time of the last SetFreshnessTimeout, or else of NewKeyring.
	verifiedAt atomic.Pointer[time.Time]

	mutex           sync.Mutex
	revocationPages map[string]Revocations
	bindings        map[*Claims]context.CancelCauseFunc
}

// clockStatus holds the arguments of SetClockStatus.
type clockStatus struct {
	err            error
	isContradicted bool
}

// Revocations maps the ID of each revoked token to its expiry in Unix seconds.
type Revocations map[string]int64

// NewKeyring returns a keyring that owns keys, which must be valid.
func NewKeyring(keys Keys) *Keyring {
	keyring := &Keyring{GetTime: time.Now, revocationPages: map[string]Revocations{}, bindings: map[*Claims]context.CancelCauseFunc{}}
	keyring.keys.Store(&keys)
	keyring.verifiedAt.Store(new(time.Now()))
	keyring.SetClockStatus(nil, false)
	return keyring
}

// SetClockStatus makes the keyring refuse tokens, stream keys and segment URLs with err, unless that is nil: GetTime
// may be wrong. Requests for the cluster's status are refused only if isContradicted, so that an isolated node can be examined.
func (k *Keyring) SetClockStatus(err error, isContradicted bool) {
	k.clock.Store(&clockStatus{err, isContradicted})
}

func (k *Keyring) checkClock() error { return k.clock.Load().err }

// SetKeys replaces the keys, and cancels the contexts bound to tokens of removed keys.
func (k *Keyring) SetKeys(keys Keys) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.keys.Store(&keys)
	k.cancelBindings(k.checkSigningKey)
}

// SetRevocations replaces one page of the revocation list, and cancels the contexts bound to its
// tokens. The caller must not modify revocations afterwards.
func (k *Keyring) SetRevocations(pageName string, revocations Revocations) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.revocationPages[pageName] = revocations
	if len(revocations) == 0 {
		delete(k.revocationPages, pageName)
	}
	k.cancelBindings(revocations.checkToken)
}

// GetActiveKeyID returns the ID of the key that signs.
func (k *Keyring) GetActiveKeyID() string { return k.keys.Load().Active }

// SetStale records whether the revocations may be incomplete, as they are after a start. If so, it
// cancels the contexts bound to access tokens, with a retryable error.
func (k *Keyring) SetStale(isStale bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isStale.Store(isStale)
	if isStale {
		k.cancelBindings(k.checkStaleBinding)
	}
}

// SetFreshnessTimeout makes CheckFreshness fail after timeout, even if a pause delays SetStale.
func (k *Keyring) SetFreshnessTimeout(timeout time.Duration) {
	k.verifiedAt.Store(new(time.Now()))
	k.staleAt.Store(new(time.Now().Add(timeout)))
}

// CheckFreshness returns a retryable *protocol.Error while the revocations may be incomplete, or the time is not confirmed.
func (k *Keyring) CheckFreshness() error {
	if staleAt := k.staleAt.Load(); k.isStale.Load() || staleAt != nil && time.Now().After(*staleAt) {
		return newStalenessError()
	}
	return k.checkClock()
}

// LimitToFreshness returns expiresAt, or the earlier time at which the revocations may become incomplete. A node that
// is cut off thus grants no access beyond the time for which it accepts a revoked token. now is a result of GetTime.
func (k *Keyring) LimitToFreshness(expiresAt, now time.Time) time.Time {
	if staleAt := k.staleAt.Load(); staleAt != nil && time.Until(*staleAt) < expiresAt.Sub(now) {
		return now.Add(time.Until(*staleAt))
	}
	return expiresAt
}

func newStalenessError() error {
	return protocol.Errorf(protocol.CodeNoQuorum, "the node has not read the revocation list from a quorum since it started or was cut off")
}

// checkStaleBinding exempts stream keys, which the revocation list does not cover.
func (k *Keyring) checkStaleBinding(claims Claims) error {
	if claims.KeyGeneration == 0 && k.isStale.Load() {
		return newStalenessError()
	}
	return nil
}

// BindContext returns a context that ends when the token of claims expires, is revoked or loses
// its signing key. context.Cause then returns a *protocol.Error. The caller must call release.
func (k *Keyring) BindContext(parent context.Context, claims Claims) (ctx context.Context, release context.CancelFunc) {
	stopTimer := func() {}
	if claims.KeyGeneration == 0 {
		parent, stopTimer = context.WithTimeoutCause(parent, claims.ExpiresAt.Sub(k.GetTime()), newExpiryError(claims.ExpiresAt))
	}
	ctx, cancel := context.WithCancelCause(parent)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.bindings[&claims] = cancel
	err := cmp.Or(k.checkRevocation(claims), k.checkStaleBinding(claims))
	if err != nil {
		cancel(err)
	}
	return ctx, func() {
		stopTimer()
		cancel(nil)
		k.mutex.Lock()
		defer k.mutex.Unlock()
		delete(k.bindings, &claims)
	}
}

// SignValue returns a signature that is valid only for purpose, a constant without NUL bytes.
// Nodes that have the same active key return the same signature.
func (k *Keyring) SignValue(purpose string, value []byte) (signature []byte) {
	keys := k.keys.Load()
	return computeSignature(keys.Secrets[keys.Active], purpose, value)
}

// VerifyValue reports whether SignValue returned signature under any current key.
func (k *Keyring) VerifyValue(purpose string, value, signature []byte) bool {
	_, found := findSigner(k.keys.Load().Secrets, purpose, value, signature)
	return found
}

func findSigner(secrets map[string]string, purpose string, value, signature []byte) (keyID string, found bool) {
	for keyID, secret := range secrets {
		if hmac.Equal(signature, computeSignature(secret, purpose, value)) {
			return keyID, true
		}
	}
	return "", false
}

// computeSignature separates purpose from value with NUL, which the signed part of a JWT never
// contains, so no value's signature is part of a token's.
func computeSignature(secret, purpose string, value []byte) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(purpose + "\x00"))
	mac.Write(value)
	return mac.Sum(nil)[:SignatureBytes]
}

// cancelBindings requires the mutex.
func (k *Keyring) cancelBindings(checkClaims func(Claims) error) {
	for claims, cancel := range k.bindings {
		err := checkClaims(*claims)
		if err != nil {
			cancel(err)
		}
	}
}

// checkRevocation requires the mutex.
func (k *Keyring) checkRevocation(claims Claims) error {
	for _, revocations := range k.revocationPages {
		err := revocations.checkToken(claims)
		if err != nil {
			return err
		}
	}
	return k.checkSigningKey(claims)
}

func (r Revocations) checkToken(claims Claims) error {
	if _, isRevoked := r[claims.ID]; isRevoked {
		return protocol.Errorf(protocol.CodeTokenRevoked, "the access token with ID %q is revoked", claims.ID)
	}
	for _, parentID := range claims.ParentIDs {
		if _, isRevoked := r[parentID]; isRevoked {
			return protocol.Errorf(protocol.CodeTokenRevoked, "the access token was derived from the revoked token with ID %q", parentID)
		}
	}
	return nil
}

func (k *Keyring) checkSigningKey(claims Claims) error {
	keys := k.keys.Load()
	if claims.KeyGeneration != 0 && keys.RetiredSecrets[claims.KeyID] != "" {
		return nil
	}
	_, err := keys.findSecret(claims.KeyID)
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalidToken, "%v", err)
	}
	return nil
}
