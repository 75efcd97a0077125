package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// PeerCredentials is what a node presents to its peers, and the authorities that it trusts.
type PeerCredentials struct {
	Certificate tls.Certificate
	Authorities *x509.CertPool
}

// ParsePeerCredentials parses pair, and checks it against the PEM certificates in authorities.
func ParsePeerCredentials(authorities []byte, pair KeyPair) (*PeerCredentials, error) {
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, err
	}
	credentials := &PeerCredentials{Certificate: certificate, Authorities: x509.NewCertPool()}
	if !credentials.Authorities.AppendCertsFromPEM(authorities) {
		return nil, errors.New("the CA file has no PEM certificate")
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, err
	}
	return credentials, credentials.verifyChain(chain)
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
			return getCredentials().verifyChain(state.PeerCertificates)
		},
	}
}

func (c *PeerCredentials) verifyChain(chain []*x509.Certificate) error {
	options := x509.VerifyOptions{Roots: c.Authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("verify the certificate of %q: %w", chain[0].Subject.CommonName, err)
	}
	return nil
}
