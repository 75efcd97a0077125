package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueErrorOfADurationNamesItsUnits(t *testing.T) {
	const message = "the error does not name the unit h"
	knownissue.ExpectFailure(t, "K1690", message)
	root := newRootCommand()
	root.SetArgs([]string{"token", "--ttl", "7d"})
	err := root.ExecuteContext(t.Context())
	require.ErrorContains(t, err, "7d")
	require.Regexp(t, `(\b|\d)h\b`, err.Error(), message)
}
