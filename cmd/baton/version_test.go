package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// scripts/build-release names its files by the first heading of the changelog.
func TestVersionIsTheLatestReleaseOfTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	heading := regexp.MustCompile(`(?m)^## ([0-9.]+)`).FindSubmatch(changelog)
	require.NotNil(t, heading)
	for _, argument := range []string{"version", "--version"} {
		var output strings.Builder
		command := newRootCommand()
		command.SetArgs([]string{argument})
		command.SetOut(&output)
		require.NoError(t, command.Execute())
		require.Contains(t, output.String(), "baton version "+string(heading[1])+" ")
	}
}
