package rtmp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTargetURLIsSplitAsByFFmpeg(t *testing.T) {
	for path, expected := range map[string][2]string{
		"/live/KEY":               {"live", "KEY"},
		"/live/KEY?user=U&pass=P": {"live", "KEY?user=U&pass=P"},
		"/live2?backup=1/KEY":     {"live2?backup=1", "KEY"},
		"/news?user=U&pass=P":     {"news?user=U&pass=P", ""},
		"/live/instance/KEY":      {"live/instance", "KEY"},
		"/live/instance/2027/KEY": {"live/instance", "2027/KEY"},
		"/live/mp4:studio/KEY":    {"live", "mp4:studio/KEY"},
		"/live/a%2Fb%zz#c":        {"live", "a%2Fb%zz#c"},
		"/live/":                  {"live", ""},
		"":                        {"", ""},
	} {
		address, err := ParseTargetAddress("rtmp://[::1]:1935" + path)
		require.NoError(t, err)
		require.Equal(t, []string{"[::1]:1935", expected[0], expected[1]}, []string{address.Server.Host, address.application, address.streamKey}, path)
	}
}

func TestReplyOfATargetShowsNoSecret(t *testing.T) {
	for path, reply := range map[string]string{
		"/live/news?pass=a%21":  "live: news, pass=a!",
		"/news?pass=secret&a=1": "live: news, pass=secret",
		"/live?pass=secret/key": "live: key, pass=secret",
	} {
		address, err := ParseTargetAddress("rtmp://host" + path)
		require.NoError(t, err)
		require.Equal(t, "live: KEY, KEY", address.hideSecrets(reply))
	}
}
