package e2e

import (
	"encoding/base64"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

// editResumeToken keeps the signature of token, which the edit invalidates.
func editResumeToken(t *testing.T, token string, edit func(*ingest.ResumeState)) string {
	t.Helper()
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	require.NoError(t, err)
	var state ingest.ResumeState
	require.NoError(t, cbor.Unmarshal(decoded[auth.SignatureBytes:], &state))
	edit(&state)
	body, err := cbor.Marshal(state)
	require.NoError(t, err)
	return base64.RawURLEncoding.EncodeToString(append(decoded[:auth.SignatureBytes], body...))
}

func TestUnsignedResumeTokenOfAnotherSessionDisturbsNoOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	owner := dialRawEncoder(t, cluster, "news", cluster.Token)
	// It names the owner's open segment, and an epoch that no record would refuse.
	token := editResumeToken(t, owner.commitPrefix(), func(state *ingest.ResumeState) { state.Session, state.Epoch = state.Session+1, 1<<50 })
	dialVersion2(t, cluster, "news", &protocol.Hello{ResumeToken: token, Attempt: 2}, &protocol.EndAt{}).requireRefusal(protocol.CodeSessionReplaced)
	dialVersion2(t, cluster, "absent", &protocol.Hello{ResumeToken: token, Attempt: 2}).requireRefusal(protocol.CodeInvalidToken)
	owner.sendMessage(encodeChunkFrame(3, "def"))
	require.EqualValues(t, 6, receiveFrame[*protocol.Ack](owner).CommittedOffset)
}

func TestUnsignedResumeTokenIsAdmittedAsANewSession(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites, func(spec *localcluster.Spec) {
		spec.Configure = func(settings *config.Node) { settings.MaxStreams = 1 }
	})
	signed := dialRawEncoder(t, cluster, "news", cluster.Token).commitPrefix()
	unsigned := editResumeToken(t, signed, func(state *ingest.ResumeState) { state.AdmittedAt++ })
	dialVersion2(t, cluster, "news", &protocol.Hello{ResumeToken: unsigned, Attempt: 2, AckedOffset: 3}).requireRefusal(protocol.CodeOverloaded)
	resumed := dialVersion2(t, cluster, "news", &protocol.Hello{ResumeToken: signed, Attempt: 3, AckedOffset: 3})
	require.EqualValues(t, 3, receiveFrame[*protocol.Resume](resumed).CommittedOffset)
}
