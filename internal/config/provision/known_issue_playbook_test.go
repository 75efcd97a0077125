package provision

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestKnownIssuePlaybooksRefuseASkipThatNamesNoNode(t *testing.T) {
	const message = "the playbook accepted baton_skip=unknown/1"
	knownissue.ExpectFailure(t, "K1687", message)
	path := filepath.Join(t.TempDir(), "topology.yaml")
	require.NoError(t, os.WriteFile(path, []byte("nodes: [{name: ams/1, host: 127.0.0.1}]"), 0o600))
	// hosts.yaml only lists the nodes, and connects to none.
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ansible-playbook"), "../../../deploy/ansible/hosts.yaml", "-e", "baton_topology="+path, "-e", "baton_skip=unknown/1")
	output, err := command.CombinedOutput()
	require.Error(t, err, message)
	require.Contains(t, string(output), "unknown/1")
}
