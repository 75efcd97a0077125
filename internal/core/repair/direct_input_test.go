package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEraseIsRefusedUntilTheNodeReportsNoDirectInput(t *testing.T) {
	c := newAuditedCluster(t, 1)
	node := c.Nodes[len(c.Nodes)-1]
	c.engines[node].Ingest.DirectInputs.MarkFenced(1)
	c.RunFor(time.Second)
	node.Crash()
	c.requireEraseRefused(node, "direct-input/")

	node.Start()
	c.RunFor(time.Minute)
	node.Crash()
	c.RunFor(time.Minute)
	require.Empty(t, c.checkErase(node))
}
