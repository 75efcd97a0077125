package ingestserver

import (
	"context"
	"encoding/base64"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/node/host"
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

// resolveResumeToken returns the state with which a Hello may claim stream.
//
// A spool can outlive the key that signed its token. Of such a token only the session ID and the
// attempt are used. At epoch 0 the record of any other session refuses the claim (L4), so the token
// can only continue the stream's current session, whose random ID no other client is told.
func (s *Server) resolveResumeToken(ctx context.Context, stream, token string) (ingest.ResumeState, error) {
	state, isSigned := decodeResumeToken(s.Keyring, stream, token)
	if isSigned {
		return state, nil
	}
	if state.Session != 0 {
		// A stream without a record would refuse no claim.
		_, err := host.Await(ctx, s.Loop, func(done func(record.Record, error)) { s.Engine.Ingest.ReadHighestRecord(stream, done) })
		if protocol.GetCode(err) != protocol.CodeNotFound {
			return ingest.ResumeState{Session: state.Session, Attempt: state.Attempt}, err
		}
	}
	return ingest.ResumeState{}, protocol.Errorf(protocol.CodeInvalidToken,
		"the resume token was not issued for stream %q with a current key of this cluster; if it is from a spool directory, run `baton spool export`", stream)
}

// decodeResumeToken returns the zero state if token is malformed.
func decodeResumeToken(keyring *auth.Keyring, stream, token string) (state ingest.ResumeState, isSigned bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(decoded) <= auth.SignatureBytes {
		return ingest.ResumeState{}, false
	}
	signature, body := decoded[:auth.SignatureBytes], decoded[auth.SignatureBytes:]
	err = cbor.Unmarshal(body, &state)
	if err != nil {
		return ingest.ResumeState{}, false
	}
	return state, keyring.VerifyValue(resumeTokenPurpose, append([]byte(stream+"\x00"), body...), signature)
}
