package knownissues

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// The refusal is decided by the code of the first release, so the interleaving runs in that release's simulator.
func TestKnownIssueFirstReleaseResumesASessionAfterStreamEnded(t *testing.T) {
	knownissue.ExpectFailure(t, "K14", `(connect a => stream_ended): violation of the script: the result is "resumed=100"`)
	directory := filepath.Join(filepath.Dir(buildFirstRelease(t)), "refusal")
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/refusal")))
	output, err := exec.CommandContext(t.Context(), "go", "run", "-C", directory, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
