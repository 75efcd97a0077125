package api

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcceptDataLossTakesOnlyAListOrFalse(t *testing.T) {
	for value, expected := range map[string]ObstacleNames{`false`: nil, `null`: nil, `["unread"]`: {"unread"}} {
		var change MembershipChange
		require.NoError(t, json.Unmarshal([]byte(`{"accept_data_loss": `+value+`}`), &change))
		require.Equal(t, expected, change.AcceptDataLoss)
	}
	for _, value := range []string{`true`, `"unread"`, `[true]`} {
		require.ErrorContains(t, json.Unmarshal([]byte(`{"accept_data_loss": `+value+`}`), &MembershipChange{}), "must list the obstacles")
	}
}
