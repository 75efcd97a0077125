package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestPublisherWaitsForAValidTokenBeforeItsFirstConnection(t *testing.T) {
	for code, isLive := range map[protocol.Code]bool{protocol.CodeTokenExpired: false, protocol.CodeInvalidToken: true, protocol.CodeTokenRevoked: true} {
		t.Run(string(code), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				cluster.nodes[0].refusal = createRefusal(code)
				config := cluster.getConfig()
				config.GetToken = func(context.Context) (string, error) { return "token", nil }
				time.AfterFunc(10*time.Second, func() { cluster.runLocked(func() { cluster.nodes[0].refusal = nil }) })
				require.Greater(t, commitText(t, startPublisher(t, config, PublisherOptions{IsLive: isLive}), "a"), 10*time.Second)
			})
		})
	}
}

// A resolver gives each answer to one waiter, so two connectors must not share one.
func TestClientSharesNoResolver(t *testing.T) {
	c, err := New(Config{Servers: []string{"http://server0.invalid"}})
	require.NoError(t, err)
	defer c.Close()
	require.Nil(t, c.config.Resolve)
}

func TestOneNodeCannotDeclareATokenExpired(t *testing.T) {
	for name, getToken := range map[string]func(context.Context) (string, error){
		"fixed": nil, "renewable": func(context.Context) (string, error) { return "token", nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
				cluster.nodes[0].refusal = createRefusal(protocol.CodeTokenExpired)
				config := cluster.getConfig()
				config.GetToken = getToken
				require.Less(t, commitText(t, startPublisher(t, config, PublisherOptions{}), "a"), time.Second)
			})
		})
	}
}

func TestTwoNodesDeclareAFixedTokenExpired(t *testing.T) {
	runWithFakeCluster(t, 3, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[0].refusal, cluster.nodes[1].refusal = createRefusal(protocol.CodeTokenExpired), createRefusal(protocol.CodeTokenExpired)
		publisher := cluster.startPublisher(PublisherOptions{})
		time.Sleep(time.Second)
		require.Equal(t, protocol.CodeTokenExpired, protocol.GetCode(publisher.Err()))
	})
}

func TestCloseReportsASpoolThatCannotResume(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeDataLoss, protocol.CodeStaleAttempt, protocol.CodeBadOffset} {
		t.Run(string(code), func(t *testing.T) {
			runWithFakeCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
				cluster.nodes[0].refusal = createRefusal(code)
				directory := t.TempDir()
				publisher, err := NewPublisher(cluster.getConfig(), "news", PublisherOptions{SpoolDirectory: directory})
				require.NoError(t, err)
				writeText(t, publisher, "abc")
				<-publisher.Done()
				require.ErrorIs(t, publisher.Close(), ErrUnackedBytes)
				export, err := ExportSpool(directory)
				require.NoError(t, err)
				require.EqualValues(t, 3, export.Bytes)
			})
		})
	}
}
