package rtmp

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueTargetURLIsSplitAsByFFmpeg(t *testing.T) {
	const message = "the application and the stream key"
	knownissue.ExpectFailure(t, "K1627", message)
	for _, testCase := range []struct{ text, application, streamKey string }{
		{"rtmp://host/live2?backup=1/KEY", "live2?backup=1", "KEY"},
		{"rtmp://host/news?user=U&pass=P", "news?user=U&pass=P", ""},
	} {
		address, err := url.Parse(testCase.text)
		require.NoError(t, err)
		application, streamKey := splitStreamKey(address)
		require.Equal(t, []string{testCase.application, testCase.streamKey}, []string{application, streamKey}, message)
	}
}
