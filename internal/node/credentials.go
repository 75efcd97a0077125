package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

var (
	certificateExpiryGauge = &env.Metric{Name: "baton_certificate_expiry_timestamp_seconds", Help: "Earliest expiry of the peer and client certificates, in Unix time."}
	reloadFailedGauge      = &env.Metric{Name: "baton_credentials_reload_failed", Help: "1 if the last reload failed, so the node still uses its earlier keys and certificates."}
)

// credentials holds the keys and certificates of a node. A reload replaces all of them or none.
type credentials struct {
	settings config.Node
	metrics  env.Metrics
	nodeID   topology.NodeID
	keyring  *auth.Keyring
	peer     atomic.Pointer[auth.PeerCredentials]
	client   atomic.Pointer[tls.Certificate]
}

func loadCredentials(settings config.Node, metrics env.Metrics) (*credentials, error) {
	c := &credentials{settings: settings, metrics: metrics, keyring: auth.NewKeyring(auth.Keys{})}
	return c, c.reloadFiles()
}

func (c *credentials) reloadFiles() error {
	var keys auth.Keys
	keysErr := config.LoadFile(c.settings.SigningKeysFile, &keys)
	peer, peerErr := c.readPeerCredentials()
	client, clientErr := tls.LoadX509KeyPair(c.settings.Client.CertificateFile, c.settings.Client.KeyFile)
	if clientErr != nil {
		clientErr = fmt.Errorf("client.certificate_file %s: %w", c.settings.Client.CertificateFile, clientErr)
	}
	if err := errors.Join(keysErr, peerErr, clientErr); err != nil {
		c.metrics.Set(reloadFailedGauge, 1)
		return err
	}
	c.keyring.SetKeys(keys)
	c.peer.Store(peer)
	c.client.Store(&client)
	c.metrics.Set(reloadFailedGauge, 0)
	c.metrics.Set(certificateExpiryGauge, float64(min(peer.Certificate.Leaf.NotAfter.Unix(), client.Leaf.NotAfter.Unix())))
	return nil
}

// readPeerCredentials sets nodeID at its first call.
func (c *credentials) readPeerCredentials() (*auth.PeerCredentials, error) {
	files := c.settings.Peer
	authorities, authoritiesErr := os.ReadFile(files.CAFile)
	certificate, certificateErr := os.ReadFile(files.CertificateFile)
	key, keyErr := os.ReadFile(files.KeyFile)
	if err := errors.Join(authoritiesErr, certificateErr, keyErr); err != nil {
		return nil, err
	}
	peer, err := auth.ParsePeerCredentials(authorities, auth.KeyPair{Certificate: certificate, Key: key})
	if err != nil {
		return nil, fmt.Errorf("peer.certificate_file %s with peer.ca_file %s: %w", files.CertificateFile, files.CAFile, err)
	}
	if nodeID := topology.NodeID(peer.Certificate.Leaf.Subject.CommonName); c.nodeID == "" {
		c.nodeID = nodeID
	} else if nodeID != c.nodeID {
		return nil, fmt.Errorf("peer.certificate_file %s belongs to node %q, but this is node %q", files.CertificateFile, nodeID, c.nodeID)
	}
	return peer, nil
}

func (c *credentials) newClientTLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.client.Load(), nil }}
}
