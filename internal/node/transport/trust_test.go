package transport

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

var errUntrusted = errors.New("the certificate's authority was removed")

func TestVerifyPeersClosesOnlyUntrustedConnections(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	var isRotated atomic.Bool
	verifier := cluster.newNode("a/1", func(config *Config) {
		config.TLS.VerifyConnection = func(state tls.ConnectionState) error {
			if isRotated.Load() && state.PeerCertificates[0].Subject.CommonName == "b/1" {
				return errUntrusted
			}
			return nil
		}
	})
	untrusted, trusted := cluster.newNode("b/1"), cluster.newNode("c/1")
	verifier.startWithMap(buildMap(verifier))
	for _, sender := range []*testNode{untrusted, trusted} {
		sender.startWithMap(buildMap(sender, verifier))
		receiveValue(t, verifier.connects)
		sender.sendMessage(verifier, env.LaneRead, 0, nil)
		verifier.requireMessage(sender, 0)
	}

	isRotated.Store(true)
	verifier.VerifyPeers()
	require.Equal(t, untrusted.entry.ID, receiveValue(t, verifier.disconnects))
	untrusted.sendMessage(verifier, env.LaneRead, 1, nil)
	trusted.sendMessage(verifier, env.LaneRead, 2, nil)
	verifier.requireMessage(trusted, 2)
	require.Empty(t, verifier.disconnects)
	require.Empty(t, verifier.messages)
}

func TestVerifyPeersCoversAHandshakeInProgress(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	var verifier *testNode
	var verificationCount atomic.Int32
	verifier = cluster.newNode("a/1", func(config *Config) {
		config.TLS.VerifyConnection = func(tls.ConnectionState) error {
			if verificationCount.Add(1) > 1 {
				return errUntrusted
			}
			verifier.VerifyPeers()
			return nil
		}
	})
	startWithOneDialer(cluster.newNode("b/1"), verifier)
	waitUntil(t, func() bool { return verificationCount.Load() > 2 || len(verifier.connects) > 0 })
	require.Empty(t, verifier.connects)
}
