// Package knownissues runs the scripts that show bugs under "Known issues" in README.md.
package knownissues

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const (
	scriptTimeout  = 8 * time.Minute
	maxScriptCount = 4
)

func TestMain(m *testing.M) { testenv.RunMain(m) }

// Each script starts real processes in private namespaces. Its result depends on timing and
// placement, so it is only reported.
func TestKnownIssueScripts(t *testing.T) {
	knownissue.RequireEnabled(t)
	testenv.RequireNetworkNamespaces(t)
	python, baton := testenv.RequireProgram(t, "python3"), testenv.BuildBaton(t)
	scripts, err := filepath.Glob("testdata/*/k*.py")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	slots := make(chan struct{}, maxScriptCount)
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			// The end of a PID namespace also ends the processes of a script that timed out.
			command := exec.CommandContext(ctx, "unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", `"$@"; exit`, "sh", python, script, baton)
			output, _ := command.CombinedOutput()
			switch exitCode := command.ProcessState.ExitCode(); exitCode {
			case 0:
				t.Skip("not shown in this run")
			case 1:
				t.Skipf("shown\n%s", output)
			default:
				t.Skipf("no outcome, exit_code=%d\n%s", exitCode, output)
			}
		})
	}
}
