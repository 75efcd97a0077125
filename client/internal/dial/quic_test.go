package dial

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQUICBypassesNoProxyAndNoDialFunction(t *testing.T) {
	errDialed := errors.New("the path opened a UDP socket")
	dialTCP := func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
	dialUDP := func(context.Context, string) (net.Conn, error) { return nil, errDialed }
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid")
	t.Setenv("NO_PROXY", "direct.invalid")
	for name, test := range map[string]struct {
		path      Interface
		serverURL string
		expected  error
	}{
		"direct":           {Interface{DialUDP: dialUDP}, "https://direct.invalid", errDialed},
		"proxied":          {Interface{DialUDP: dialUDP}, "https://proxied.invalid", errQUICNotAllowed},
		"without TLS":      {Interface{DialUDP: dialUDP}, "http://direct.invalid", errQUICNotAllowed},
		"only Dial":        {Interface{Dial: dialTCP}, "https://direct.invalid", errQUICNotAllowed},
		"Dial and DialUDP": {Interface{Dial: dialTCP, DialUDP: dialUDP}, "https://direct.invalid", errDialed},
	} {
		_, err := NewDialer([]Interface{test.path}, nil).DialQUIC(t.Context(), Endpoint{URL: test.serverURL}, "", 0)
		require.ErrorIs(t, err, test.expected, name)
	}
}
