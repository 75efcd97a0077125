package ingestserver

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

func (r *frameReceiver) handleReport(report *protocol.Report) error {
	if r.attemptConnection == nil {
		return protocol.Errorf(protocol.CodeBadRequest, "Report needs the subprotocol %s, and must follow Hello or Join", protocol.SubprotocolV2)
	}
	err := report.Validate()
	if err != nil {
		return err
	}
	if len(report.WriteTimes) > 0 || time.Since(r.reportedAt) >= protocol.ReportInterval/10 { // Further reports would only load the event loop.
		r.reportedAt = time.Now()
		r.attemptConnection.attempt.connection.ApplyReport(report)
	}
	return nil
}

func (r *frameReceiver) handleHeartbeat() {
	if time.Since(r.heartbeatAt) < protocol.ReportInterval { // Further heartbeats would only load the event loop.
		return
	}
	r.heartbeatAt = time.Now()
	if r.attemptConnection != nil {
		r.attemptConnection.attempt.connection.RecordHeartbeat()
	} else {
		r.connection.RecordHeartbeat()
	}
}
