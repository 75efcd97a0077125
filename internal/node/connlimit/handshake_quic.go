package connlimit

import (
	"crypto"
	"crypto/tls"
	"io"
	"sync"
	"time"
)

// maxQUICHoldTime ends the hold of a handshake that never signs, such as one that awaits a second ClientHello.
const maxQUICHoldTime = 4 * time.Millisecond

// LimitQUICHandshakes returns a configuration whose handshakes share the CPU time of those of
// WrapListener. Each holds its slot from the ClientHello until the signature. config must have GetCertificate.
func (l *Limiter) LimitQUICHandshakes(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.SessionTicketsDisabled = true
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		release, err := l.acquireHandshakeSlot(hello.Context())
		if err != nil {
			return nil, err
		}
		release = sync.OnceFunc(release)
		time.AfterFunc(maxQUICHoldTime, release)
		admitted := config.Clone()
		admitted.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			shared, err := config.GetCertificate(hello)
			if err != nil {
				return nil, err
			}
			certificate := *shared
			certificate.PrivateKey = releasingSigner{shared.PrivateKey.(crypto.Signer), release}
			return &certificate, nil
		}
		return admitted, nil
	}
	return limited
}

type releasingSigner struct {
	crypto.Signer
	release func()
}

func (s releasingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	defer s.release()
	return s.Signer.Sign(random, digest, options)
}
