package quiclink

import (
	"github.com/apernet/quic-go/qlog"
	"github.com/apernet/quic-go/qlogwriter"
)

// lossTracer reports the acks of packets that had counted as lost, which quic-go tells only to a qlog trace.
type lossTracer struct{ congestion *congestionControl }

func (t lossTracer) RecordEvent(event qlogwriter.Event) {
	if _, isSpurious := event.(qlog.SpuriousLoss); isSpurious {
		t.congestion.recordSpuriousLoss()
	}
}

func (t lossTracer) AddProducer() qlogwriter.Recorder { return t }
func (lossTracer) SupportsSchemas(string) bool        { return false }
func (lossTracer) Close() error                       { return nil }
