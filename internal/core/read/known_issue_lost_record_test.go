package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueReaderOfALostBroadcastGetsNoByteOfTheNext(t *testing.T) {
	const message = "the offset of the resumed reader"
	knownissue.ExpectFailure(t, "K1051", message)
	c := startCluster(t, 2)
	acceptor, survivor := c.findAcceptorAndOtherNode()
	c.recordStream(2)
	c.loseOtherDisks(survivor)
	c.RunFor(5 * time.Second)
	p := c.startPublisher(acceptor, streamName)
	c.RunFor(time.Second)
	p.endStream()
	require.EqualValues(t, chunkBytes, c.resumeReader(survivor, chunkBytes, 0).offset, message)
}
