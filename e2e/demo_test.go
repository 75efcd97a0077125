package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The demo's faults name fixed sites, so they miss the owner if the client's choice of node changes.
// The exit status is not checked, because it also depends on time limits that a busy machine exceeds.
func TestDemoFaultsHitTheOwner(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), testenv.BuildBaton(t), "demo").CombinedOutput()
	require.Regexp(t, `(?s)link drops.*OWNER +Milan.*Milan is killed.*OWNER +Amsterdam.*Amsterdam is paused.*OWNER`, string(output), "error: %v", err)
}
