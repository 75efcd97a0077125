package knownissue

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const failureVariable = "BATON_KNOWN_ISSUE_FIXTURE_FAILURE"

// TestKnownIssueFixture is the subject of TestExpectFailureAcceptsOnlyTheExpectedFailure.
func TestKnownIssueFixture(t *testing.T) {
	failure, isSet := os.LookupEnv(failureVariable)
	if !isSet {
		t.Skipf("this fixture requires %s", failureVariable)
	}
	ExpectFailure(t, "fixture", "the expected failure")
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestExpectFailureAcceptsOnlyTheExpectedFailure(t *testing.T) {
	for _, testCase := range []struct {
		failure, expectedOutput string
		expectedExitCode        int
	}{
		{"the expected failure", "shown, as expected", 0},
		{"another failure", "failed without printing", 1},
		{"", "no longer shows", 1},
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=^TestKnownIssueFixture$")
		command.Env = append(os.Environ(), enableVariable+"=1", failureVariable+"="+testCase.failure)
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), testCase.expectedOutput)
		require.Equal(t, testCase.expectedExitCode, command.ProcessState.ExitCode())
	}
}
