package auth

import "time"

// MaxRecentTokenAge bounds the use of a revoked token on a node that cannot verify its revocations.
const MaxRecentTokenAge = 15 * time.Minute

// IsRecent reports whether the token of claims was issued within MaxRecentTokenAge.
func (k *Keyring) IsRecent(claims Claims) bool { return k.isIssuedWithin(claims, MaxRecentTokenAge) }

// IsNewerThanRevocations is like IsRecent, but the token must also be newer than the node's start and its last verification of the revocations.
func (k *Keyring) IsNewerThanRevocations(claims Claims) bool {
	return k.isIssuedWithin(claims, min(MaxRecentTokenAge, time.Since(*k.verifiedAt.Load())))
}

func (k *Keyring) isIssuedWithin(claims Claims, maxAge time.Duration) bool {
	age := k.GetTime().Sub(claims.issuedAt)
	return age <= maxAge && age >= -notBeforeLeeway
}
