package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// All 900 streams together have less than the bitrate of five video streams.
func TestRedirectsBalanceSmallStreams(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := StartCluster(Config{Seed: 1, RegionCount: 3, SiteSizes: []int{1, 1, 1}})
	c.StartPublishers(Offer{Count: 900, Media: Audio, Nodes: c.Nodes[:1], Spread: 4 * time.Second})
	c.RunFor(6 * time.Second)
	require.Len(t, c.Publishers.ListAdmitted(), 900)
	require.Less(t, len(c.Publishers.Select(func(p *Publisher) bool { return p.GetNode() == c.Nodes[0] })), 500)
}
