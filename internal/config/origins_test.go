package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialOriginsHaveTheFormOfTheHeader(t *testing.T) {
	require.NoError(t, validateOrigins("origins", []string{"https://www.example.com", "http://localhost:8080", "http://[::1]:8080"}))
	for _, origin := range []string{"", "*", "null", "example.com", "https://*.example.com", "https://example.com/", "https://Example.com", "https://example.com:443"} {
		require.ErrorContains(t, validateOrigins("origins", []string{origin}), "expected an origin", origin)
	}
}
