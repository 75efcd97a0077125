package flow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestQueueReportOfRelease3IsDecodable(t *testing.T) {
	node := world.New(world.Config{Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}}).Nodes[0]
	flow.NewController(node.Env, node.Registers, flow.Options{})
	_, err := node.Env.Router.DecodeMessage(15, []byte{0xa1, 1, 20}) // The CBOR map {1: 20}.
	require.NoError(t, err)
}
