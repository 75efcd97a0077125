package dial

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamedServersNeverDowngradeTLS(t *testing.T) {
	server, err := ParseServerURL("https://server0.invalid")
	require.NoError(t, err)
	named := (&Link{server: server}).ParseNamedServers("http://server1.invalid", "https://server2.invalid")
	require.Equal(t, []Endpoint{{URL: "https://server2.invalid", Address: "server2.invalid:443"}}, named)
}
