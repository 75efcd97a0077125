package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// PeerCredentials is what a node presents to its peers, and the authorities that it trusts.
type PeerCredentials struct {
	Certificate tls.Certificate
	Authorities *x509.CertPool
	// ExpiresAt is when the certificate stops verifying, because it or an issuer expires.
	ExpiresAt time.Time
}

// ParsePeerCredentials parses pair, and checks it against the PEM certificates in authorities.
func ParsePeerCredentials(authorities []byte, pair KeyPair) (*PeerCredentials, error) {
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, err
	}
	credentials := &PeerCredentials{Certificate: certificate}
	credentials.Authorities, err = ParseAuthorities(authorities)
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, err
	}
	credentials.ExpiresAt, err = credentials.verifyChain(chain)
	return credentials, err
}

// NewPeerTLSConfig returns the mutual TLS configuration for both ends of a peer connection. Each
// handshake calls getCredentials, so rotation needs no restart. The configuration verifies the
// chain; the caller compares the leaf's common name with the node that it expects.
func NewPeerTLSConfig(getCredentials func() *PeerCredentials) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &getCredentials().Certificate, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &getCredentials().Certificate, nil
		},
		// VerifyConnection replaces the built-in verification, whose authorities cannot change.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := getCredentials().verifyChain(state.PeerCertificates)
			return err
		},
	}
}

func (c *PeerCredentials) verifyChain(chain []*x509.Certificate) (expiresAt time.Time, err error) {
	options := x509.VerifyOptions{Roots: c.Authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verifiedChains, err := chain[0].Verify(options)
	if err != nil {
		return expiresAt, fmt.Errorf("verify the certificate of %q: %w", chain[0].Subject.CommonName, err)
	}
	for _, verified := range verifiedChains {
		if first := slices.MinFunc(verified, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiresAt) {
			expiresAt = first.NotAfter
		}
	}
	return expiresAt, nil
}
