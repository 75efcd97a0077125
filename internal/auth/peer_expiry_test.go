package auth

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerCredentialsExpireWithTheirAuthority(t *testing.T) {
	expected := time.Now().Add(48 * time.Hour)
	authority, err := createKeyPair(&x509.Certificate{NotAfter: expected, KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true}, nil)
	require.NoError(t, err)
	pair, err := IssueCertificate(authority, "ams/1", nil)
	require.NoError(t, err)
	credentials, err := ParsePeerCredentials(authority.Certificate, pair)
	require.NoError(t, err)
	require.Equal(t, expected.Unix(), credentials.ExpiresAt.Unix())
}
