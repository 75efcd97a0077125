package connlimit

import (
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

// maxQUICHoldTime ends the hold of a handshake that never signs, such as one that awaits a second ClientHello.
const maxQUICHoldTime = 4 * time.Millisecond

// quicQueueTimeout is when an encoder has abandoned its handshake, which no packet announces. It stays on TCP.
const quicQueueTimeout = time.Second

// WrapQUICListener is WrapListener for connections whose TLS handshake is complete, and that have no descriptor.
func (l *Limiter) WrapQUICListener(inner net.Listener) net.Listener {
	return listener{inner, l, &l.idleQUIC, false}
}

// LimitQUICHandshakes returns a configuration whose handshakes share the CPU time of those of
// WrapListener. Each holds its slot from the ClientHello until the signature. config must have GetCertificate.
func (l *Limiter) LimitQUICHandshakes(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.SessionTicketsDisabled = true
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), quicQueueTimeout)
		defer cancel()
		release, err := l.acquireHandshakeSlot(ctx, hello.Conn)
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
