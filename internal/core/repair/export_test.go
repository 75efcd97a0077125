package repair

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

func (s *Service) RequestCopy(node topology.NodeID, stream string, sealed record.Descriptor, done func(error)) {
	s.jobs.requestTransfer(node, &transferRequest{Stream: stream, Segment: sealed}, done)
}

func (s *Service) QueueCollection(key record.SegmentKey) { s.collector.queueCollection(key, 0) }

func (s *Service) CountTasks() int { return s.coordinator.tasks.Len() }

const MaxWaitingJobs = maxWaitingJobs

func IsCopyRequest(message env.Message) bool {
	request, isTransfer := message.(*transferRequest)
	return isTransfer && !request.IsCheck
}

func (s *Service) ReadUptime(done func(int64, error)) { s.uptime.readUpperBound(done) }
