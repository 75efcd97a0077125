package auth

import (
	"encoding/binary"
	"strings"

	"github.com/covey-live/baton/protocol"
)

// A stream key is streamKeyPrefix and, in base64url, a signature and then the generation as a
// varint. The signature also covers the stream's name. A key has 34 characters while its generation
// is a time in Unix milliseconds before the year 2109, and never more than 39.
const (
	streamKeyPrefix  = "sk1_"
	streamKeyPurpose = "stream-key-v1"
)

// SignStreamKey returns the key of stream for a generation, which is positive.
func (k *Keyring) SignStreamKey(stream string, generation uint64) string {
	body := binary.AppendUvarint(nil, generation)
	signature := k.SignValue(streamKeyPurpose, append([]byte(stream+"\x00"), body...))
	return streamKeyPrefix + strictBase64.EncodeToString(append(signature, body...))
}

// AuthorizePublisher is Authorize for ActionPublish, but also accepts a stream key of any generation.
// The caller must have Claims.KeyGeneration compared with the stream's.
func (k *Keyring) AuthorizePublisher(token, stream string) (Claims, error) {
	encoded, isStreamKey := strings.CutPrefix(token, streamKeyPrefix)
	if !isStreamKey {
		return k.Authorize(token, stream, ActionPublish)
	}
	err := k.checkClock()
	if err != nil { // A key does not expire, but its chunks would keep a wrong date.
		return Claims{}, err
	}
	decoded, err := strictBase64.DecodeString(encoded)
	if err != nil || len(decoded) <= SignatureBytes {
		return Claims{}, protocol.Errorf(protocol.CodeInvalidToken, "the stream key is malformed or truncated")
	}
	keys, signature, body := k.keys.Load(), decoded[:SignatureBytes], decoded[SignatureBytes:]
	generation, _ := binary.Uvarint(body)
	for _, secrets := range []map[string]string{keys.Secrets, keys.RetiredSecrets} {
		if keyID, found := findSigner(secrets, streamKeyPurpose, append([]byte(stream+"\x00"), body...), signature); found && generation > 0 {
			return Claims{Streams: []string{stream}, Actions: []Action{ActionPublish}, KeyID: keyID, KeyGeneration: generation}, nil
		}
	}
	return Claims{}, protocol.Errorf(protocol.CodeInvalidToken, "the stream key was not issued for stream %q with a signing key of this cluster", stream)
}
