package api

import (
	"encoding/base64"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/protocol"
)

// resumeTokenPurpose names version 1 of a resume token: in base64url, a signature and then the
// CBOR of an ingest.ResumeState. The signature also covers the stream name.
const resumeTokenPurpose = "resume-token-v1"

func encodeResumeToken(keyring *auth.Keyring, stream string, state ingest.ResumeState) string {
	body, err := cbor.Marshal(state)
	if err != nil {
		panic(err) // The state holds only strings and integers.
	}
	signature := keyring.SignValue(resumeTokenPurpose, append([]byte(stream+"\x00"), body...))
	return base64.RawURLEncoding.EncodeToString(append(signature, body...))
}

func decodeResumeToken(keyring *auth.Keyring, stream, token string) (state ingest.ResumeState, err error) {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	if err == nil && len(decoded) > auth.SignatureBytes {
		signature, body := decoded[:auth.SignatureBytes], decoded[auth.SignatureBytes:]
		if keyring.VerifyValue(resumeTokenPurpose, append([]byte(stream+"\x00"), body...), signature) && cbor.Unmarshal(body, &state) == nil {
			return state, nil
		}
	}
	return state, protocol.Errorf(protocol.CodeInvalidToken, "the resume token was not issued for stream %q with a current key of this cluster", stream)
}
