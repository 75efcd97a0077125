package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/covey-live/baton/protocol"
)

// A compact token allows publishing one stream, and has 71 characters whatever the stream's name.
// It is compactTokenPrefix and, in base64url, these fields with their sizes in bytes:
//
//	expiry in big-endian Unix seconds(8) ID(8) truncated SHA-256 of the stream's name(18) signature(16)
const (
	compactTokenPrefix  = "pt1_"
	compactTokenPurpose = "publish-token-v1"
	compactIDOffset     = 8
	compactDigestOffset = 16
	compactBodyBytes    = 34
)

var strictBase64 = base64.RawURLEncoding.Strict()

// IssueCompactToken returns a token with a random ID that allows publishing stream until expiresAt.
func (k *Keyring) IssueCompactToken(stream string, expiresAt time.Time) (string, error) {
	err := protocol.ValidateStreamName(stream)
	if err != nil {
		return "", err
	}
	body := make([]byte, compactDigestOffset)
	binary.BigEndian.PutUint64(body, uint64(expiresAt.Unix()))
	rand.Read(body[compactIDOffset:])
	body = append(body, computeStreamDigest(stream)...)
	return compactTokenPrefix + strictBase64.EncodeToString(append(body, k.SignValue(compactTokenPurpose, body)...)), nil
}

func computeStreamDigest(stream string) string {
	digest := sha256.Sum256([]byte(stream))
	return string(digest[:compactBodyBytes-compactDigestOffset])
}

// parseCompactToken parses the text that follows compactTokenPrefix.
func (k *Keys) parseCompactToken(encoded string) (Claims, error) {
	decoded, err := strictBase64.DecodeString(encoded)
	if err != nil || len(decoded) != compactBodyBytes+SignatureBytes {
		return Claims{}, protocol.Errorf(protocol.CodeInvalidToken, "the access token is malformed or truncated")
	}
	body := decoded[:compactBodyBytes]
	keyID, found := findSigner(k.Secrets, compactTokenPurpose, body, decoded[compactBodyBytes:])
	if !found {
		return Claims{}, protocol.Errorf(protocol.CodeInvalidToken, "the access token's signature matches no signing key of this cluster")
	}
	return Claims{
		ID: hex.EncodeToString(body[compactIDOffset:compactDigestOffset]), ExpiresAt: time.Unix(int64(binary.BigEndian.Uint64(body)), 0),
		Actions: []Action{ActionPublish}, KeyID: keyID, streamDigest: string(body[compactDigestOffset:]),
	}, nil
}
