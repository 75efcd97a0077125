package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
)

func TestReloadRefusesAnotherClustersFilesAndAMismatchedKey(t *testing.T) {
	t.Parallel()
	cluster, otherDirectory := startCluster(t, useProductionConfiguration), t.TempDir()
	startBaton(t, "init", "--topology", filepath.Join(cluster.Directory, config.InitialMapFileName), "--directory", otherDirectory).requireSuccess()
	for index, test := range []struct {
		fileNames   []string
		expectedLog string
	}{
		{[]string{config.CAFileName, config.CertificateFileName, config.KeyFileName, config.SigningKeysFileName, config.ClusterIDFileName}, "belongs to another cluster"},
		{[]string{config.KeyFileName}, "private key does not match public key"},
	} {
		node := cluster.Nodes[index]
		for _, name := range test.fileNames {
			require.NoError(t, provision.WriteFile(filepath.Join(node.Directory, name), readFile(t, filepath.Join(provision.GetNodeDirectory(otherDirectory, node.ID), name))))
		}
		require.NoError(t, node.Reload())
		waitUntil(t, "the failure is logged", func() bool { return strings.Contains(node.ReadLogTail(), test.expectedLog) })
		require.Equal(t, 1.0, cluster.sumMetric(cluster.Nodes[index:index+1], "baton_credentials_reload_failed"))
		cluster.publishBytes(cluster.Nodes[index:index+1], "news", []byte("data"))
	}
}
