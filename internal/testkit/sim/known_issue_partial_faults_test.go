package sim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func startScriptState(siteCount int) *scriptState {
	return newScriptState(ClusterConfig{Map: world.NewMap(siteCount, 1, 4), Options: engine.DefaultOptions(), EncodeMessages: true})
}

func (s *scriptState) runLines(t *testing.T, script string) {
	for line := range strings.Lines(strings.TrimSpace(script)) {
		require.NoError(t, recoverViolation(func() { s.runLine(line) }), line)
	}
}
