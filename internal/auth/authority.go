package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	authorityLifetime   = 10 * 365 * 24 * time.Hour
	certificateLifetime = 365 * 24 * time.Hour
	// maxClockSkew backdates certificates, so a machine whose clock is behind accepts a new one.
	maxClockSkew = time.Hour
)

// KeyPair is a certificate and its private key, in PEM.
type KeyPair struct {
	Certificate []byte
	Key         []byte
}

// GenerateAuthority returns a new certificate authority for one cluster.
func GenerateAuthority() (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Baton cluster " + rand.Text()[:8]},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
}

// IssueCertificate returns a certificate that identifies node to its peers by the common name, and
// to clients by hosts, which are DNS names or IP addresses.
func IssueCertificate(authority KeyPair, node topology.NodeID, hosts []string) (KeyPair, error) {
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.Key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse the certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(node)},
		NotAfter:    time.Now().Add(certificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, &issuer)
}

// createKeyPair signs template with issuer, or with the new key if issuer is nil. Keys are P-256,
// because browsers do not accept Ed25519 certificates.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("create the certificate of %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, err
}
