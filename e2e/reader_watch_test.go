package e2e

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/protocol"
)

func TestReaderWatchEndsWithItsToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, useThreeNearSites)
	stream := startLiveStream(cluster, cluster.Token)
	var err error
	cluster.Token, err = cluster.Keyring.IssueToken([]string{"news"}, []auth.Action{auth.ActionRead}, time.Now().Add(protocol.MaxWatchDuration/2))
	require.NoError(t, err)
	// A request waits only at the standby of the stream's owner. Other nodes soon reply that the watched one is silent.
	var watchers sync.WaitGroup
	for index, node := range cluster.Nodes {
		for _, watched := range slices.Concat(cluster.Nodes[:index], cluster.Nodes[index+1:]) {
			watchers.Go(func() {
				for {
					_, body := cluster.sendRequest(node, http.MethodGet, "/v1/streams/news/watch?node="+string(watched.ID))
					var notice protocol.Notice
					if !assert.NoError(t, json.Unmarshal(body, &notice)) || notice.Owner != protocol.OwnerSilent {
						assert.Contains(t, string(body), string(protocol.CodeTokenExpired))
						return
					}
				}
			})
		}
	}
	watchers.Wait()
	stream.requireCompletion(t)
}
