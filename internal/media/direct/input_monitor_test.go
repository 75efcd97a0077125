package direct

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestEndAwaitsNoNodeWhoseSessionHasClosed(t *testing.T) {
	for reason, expectedNode := range map[protocol.Code]string{protocol.ReasonClosed: "", protocol.ReasonIdle: "a", protocol.ReasonNodeLost: "a"} {
		latest := record.Record{
			Revision: record.Revision{Epoch: 2, Version: 1}, Attributes: record.SessionAttributes{ReconnectWindow: reconnectWindow},
			Sealed: []record.Descriptor{{Owner: "a"}}, Connections: []record.Connection{{Node: "a", EndReason: reason}},
		}
		require.EqualValues(t, expectedNode, new(InputMonitor).findDirectNode(latest, true), reason)
	}
}

// A segment without a committed byte leaves no descriptor.
func TestEndAwaitsTheNodeOfAnEmptySegment(t *testing.T) {
	for _, earlier := range [][]record.Descriptor{nil, {{Owner: "a"}}} {
		latest := record.Record{
			Revision: record.Revision{Epoch: 3, Version: 1}, Attributes: record.SessionAttributes{ReconnectWindow: reconnectWindow},
			Sealed: earlier, Connections: []record.Connection{{Node: "b", EndReason: protocol.ReasonNodeLost}},
		}
		require.EqualValues(t, "b", new(InputMonitor).findDirectNode(latest, true))
	}
}
