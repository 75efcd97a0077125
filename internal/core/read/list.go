package read

import (
	"cmp"
	"slices"
	"sort"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// ListLiveStreams returns the first maxCount live streams whose names sort above after.
// It asks every node for the streams that it owns, so its cost does not depend on how many streams
// have ended. The result is not a quorum read: a stream in the middle of a handoff may be missing.
func (s *Service) ListLiveStreams(after string, maxCount int, done func(protocol.StreamList)) {
	list := protocol.StreamList{Streams: []protocol.LiveStream{}}
	// One extra entry shows whether another page follows.
	request := &listRequest{After: after, MaxCount: maxCount + 1}
	pendingCount := 0
	handleReply := func(from env.Sender, reply *listReply, err error) {
		if err != nil {
			list.UnreachableNodes = append(list.UnreachableNodes, string(from.Node))
		} else {
			list.Streams = mergeLiveStreams(list.Streams, reply.Streams, request.MaxCount)
		}
		if pendingCount--; pendingCount > 0 {
			return
		}
		if len(list.Streams) > maxCount {
			list.Streams, list.NextAfter = list.Streams[:maxCount], list.Streams[maxCount-1].Name
		}
		slices.Sort(list.UnreachableNodes)
		done(list)
	}
	clusterMap := s.env.Topology.Map()
	for _, node := range clusterMap.Nodes {
		if !clusterMap.IsLost(node.ID) {
			pendingCount++
			env.Call(s.env.Router, node.ID, request, controlTimeout, handleReply)
		}
	}
}

// mergeLiveStreams returns the first maxCount streams by name, each with its highest epoch.
func mergeLiveStreams(merged, added []protocol.LiveStream, maxCount int) []protocol.LiveStream {
	merged = append(merged, added...)
	slices.SortFunc(merged, func(a, b protocol.LiveStream) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Epoch, a.Epoch))
	})
	merged = slices.CompactFunc(merged, func(a, b protocol.LiveStream) bool { return a.Name == b.Name })
	return merged[:min(len(merged), maxCount)]
}

func (s *Service) serveList(_ env.Sender, request *listRequest, respond func(*listReply)) {
	owned := s.dependencies.ListOwnedStreams()
	owned = owned[sort.Search(len(owned), func(index int) bool { return owned[index].Name > request.After }):]
	respond(&listReply{Streams: owned[:min(len(owned), max(request.MaxCount, 0))]})
}
