package dial

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoProxyExcludesAServer(t *testing.T) {
	server, err := ParseServerURL("https://node.invalid")
	require.NoError(t, err)
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid")
	for excluded, isProxyExpected := range map[string]bool{"other.invalid": true, "node.invalid": false} {
		t.Setenv("NO_PROXY", excluded)
		proxyURL, err := new(networkPath).findProxy(server)
		require.NoError(t, err)
		require.Equal(t, isProxyExpected, proxyURL != nil, "NO_PROXY=%s", excluded)
	}
}
