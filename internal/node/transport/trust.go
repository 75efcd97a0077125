package transport

import "context"

// VerifyPeers closes every connection that Config.TLS.VerifyConnection no longer accepts, including
// one whose handshake is in progress. Call it after a change of the authorities.
func (t *Transport) VerifyPeers() {
	t.trustVersion.Add(1)
	for authenticated := range t.authenticated.Range {
		t.verifyConnection(authenticated.(*connection))
	}
}

// trackConnection makes a connection known to VerifyPeers. trustVersion precedes its handshake.
func (t *Transport) trackConnection(connection *connection, trustVersion uint64) {
	t.authenticated.Store(connection, nil)
	context.AfterFunc(connection.ctx, func() { t.authenticated.Delete(connection) })
	if trustVersion != t.trustVersion.Load() {
		t.verifyConnection(connection)
	}
}

func (t *Transport) verifyConnection(connection *connection) {
	err := t.config.TLS.VerifyConnection(connection.tls.ConnectionState())
	if err != nil {
		t.config.Logger.Debug("closed a peer connection whose certificate is no longer valid", "peer", connection.peer.id, "error", err)
		connection.cancel()
	}
}
