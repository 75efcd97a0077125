// Package knownissue runs the tests of the bugs in README.md, "Known issues".
//
// Such a test asserts the right behavior, and so fails. Its first statement calls ExpectFailure or
// ReportOutcome, which runs the rest in a child process and judges the result.
package knownissue

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const (
	enableVariable = "BATON_KNOWN_ISSUES"
	// childVariable holds the name of the test whose body this process runs.
	childVariable = "BATON_KNOWN_ISSUE_CHILD"
	namePrefix    = "TestKnownIssue"
)

// RequireEnabled skips the test unless BATON_KNOWN_ISSUES is 1.
func RequireEnabled(t *testing.T) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), namePrefix) {
		t.Fatalf("the name %q does not start with %q, by which CI selects it", t.Name(), namePrefix)
	}
	if os.Getenv(enableVariable) != "1" {
		t.Skipf("this test shows a known issue, and requires %s=1", enableVariable)
	}
}

// ExpectFailure is for a deterministic test. The test fails unless its body fails and prints expectedText.
func ExpectFailure(t *testing.T, issueID, expectedText string) {
	t.Helper()
	if isChild(t) {
		return
	}
	output, hasFailed := runChild(t)
	err := checkFailure(output, hasFailed, expectedText)
	if err != nil {
		t.Fatalf("%s: %v\n%s", issueID, err, output)
	}
	t.Skipf("%s: shown, as expected", issueID)
}

// ReportOutcome is for a test that depends on timing or placement. It only logs whether the body failed.
func ReportOutcome(t *testing.T, issueID string) {
	t.Helper()
	if isChild(t) {
		return
	}
	output, hasFailed := runChild(t)
	if hasFailed {
		t.Skipf("%s: shown\n%s", issueID, getLastLines(output))
	}
	t.Skipf("%s: not shown in this run", issueID)
}

func isChild(t *testing.T) bool { return os.Getenv(childVariable) == t.Name() }

func runChild(t *testing.T) (output string, hasFailed bool) {
	t.Helper()
	RequireEnabled(t)
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run="+pattern)
	command.Env = append(os.Environ(), childVariable+"="+t.Name())
	outputBytes, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatalf("start the test's child process: %v", err)
	}
	output = string(outputBytes)
	if strings.Contains(output, "--- SKIP: "+t.Name()+" ") {
		t.Skip(output)
	}
	return output, err != nil
}

func checkFailure(output string, hasFailed bool, expectedText string) error {
	if !hasFailed {
		return fmt.Errorf("the bug no longer shows: remove it from the known issues in README.md, and the prefix %s from its test", namePrefix)
	}
	if !strings.Contains(output, expectedText) {
		return fmt.Errorf("the test failed without printing expectedText=%q", expectedText)
	}
	return nil
}

func getLastLines(output string) string {
	const maxLineCount = 20
	lines := strings.Split(strings.TrimSpace(output), "\n")
	return strings.Join(lines[max(0, len(lines)-maxLineCount):], "\n")
}
