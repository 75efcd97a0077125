package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The demo has time limits, so this test is not parallel. Only a run that has measured an overloaded machine
// may exceed them.
func TestDemoFaultsHitTheOwner(t *testing.T) {
	demo := startBaton(t, "demo")
	<-demo.exited // Every stage of a run has its own timeout.
	output, errorOutput := string(demo.stdout.getBytes()), string(demo.stderr.getBytes())
	t.Log("\n" + output + errorOutput)
	exitCode := demo.waitForExit()
	if exitCode == 1 {
		require.Regexp(t, overloadErrorPattern+`(.* ms, above the promised \d+ ms\n)*$`, errorOutput)
		require.Regexp(t, `unfinished clients +0\n`, output)
	} else {
		require.Contains(t, string(demo.requireSuccess()), "Every promise held")
	}
	require.Regexp(t, `(?s)link drops.*OWNER.*is killed.*OWNER.*is paused.*OWNER`, output)
	for _, fault := range []string{"killed", "paused"} {
		match := regexp.MustCompile(`(?s).*OWNER +(\w+).*the server in (\w+) is ` + fault + `.*OWNER`).FindStringSubmatch(output)
		require.NotNil(t, match, "no resume follows the fault in which a server is %s", fault)
		require.Equal(t, match[1], match[2], "the %s server is not the owner", fault)
	}
}
