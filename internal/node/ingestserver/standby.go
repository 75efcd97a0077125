package ingestserver

import "github.com/covey-live/baton/protocol"

// handleWatch keeps a connection without a Hello open while its token or stream key is valid.
func (r *frameReceiver) handleWatch(watch *protocol.Watch) error {
	if !r.isV2 || r.isStarted {
		return protocol.Errorf(protocol.CodeBadRequest, "Watch needs the subprotocol %s, and must precede Hello and Join", protocol.SubprotocolV2)
	}
	startCheck := func(done func(error)) {
		r.server.Loop.Run(func() { r.server.Engine.Ingest.CheckKey(r.stream, r.keyGeneration, done) })
	}
	err := r.keyMonitor.pollKey(r.keyGeneration, startCheck)
	if err != nil {
		return err
	}
	r.helloTimer.Reset(helloTimeout)
	return r.connection.Watch(*watch)
}
