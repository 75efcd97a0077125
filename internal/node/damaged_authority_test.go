package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
)

func TestDamagedCertificateInTheCAFileIsRefused(t *testing.T) {
	directory, settings := provisionCluster(t, t.TempDir())
	nodeDirectory := provision.GetNodeDirectory(directory, "a/1")
	current, err := os.ReadFile(settings.Peer.CAFile)
	require.NoError(t, err)
	next, err := auth.GenerateAuthority()
	require.NoError(t, err)
	lines := strings.SplitAfter(string(next.Certificate), "\n")
	for damage, text := range map[string]string{
		"missing header":      string(current) + strings.Join(lines[1:], ""),
		"missing base64 line": string(current) + lines[0] + strings.Join(lines[2:], ""),
		"indented header":     " " + string(next.Certificate) + string(current),
	} {
		const expected = "ca.crt: the CA file has 2 certificates, of which only 1 can be parsed"
		require.NoError(t, provision.WriteFile(settings.Peer.CAFile, []byte(text)))
		assert.ErrorContains(t, provision.WriteCluster(directory, testLayout), expected, damage)
		require.NoError(t, provision.WriteFile(filepath.Join(nodeDirectory, config.CAFileName), []byte(text)))
		_, err := CheckConfiguration(filepath.Join(nodeDirectory, config.NodeFileName))
		assert.ErrorContains(t, err, expected, damage)
	}
}
