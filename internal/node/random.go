package node

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// newSecureRandom returns a generator whose outputs do not reveal its state. Every publisher sees
// some of them as session IDs, and the ID alone authenticates a resume token of a removed key.
func newSecureRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return rand.New(rand.NewChaCha8(seed))
}
