package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// recordingFilter admits every message.
type recordingFilter struct {
	releases   chan topology.Release
	olderNodes chan topology.NodeID
}

func (f recordingFilter) AdmitMessage(_ env.Sender, envelope env.Envelope) bool {
	f.releases <- envelope.SenderRelease
	return true
}

func (recordingFilter) IsRefused(topology.NodeID) bool { return false }

func (f recordingFilter) RecordOlderRelease(node topology.NodeID, _ topology.Release) {
	select {
	case f.olderNodes <- node:
	default:
	}
}

func TestPeerBelowTheMinReleaseIsRefusedBeforeAnyFrame(t *testing.T) {
	for name, test := range map[string]struct {
		protocols                   []string
		minRelease, expectedRelease topology.Release
		isRefused                   bool
	}{
		"release 1":                 {nil, topology.Release3, 0, true},
		"release 3":                 {[]string{release3Protocol}, topology.Release3, 0, true},
		"release 4":                 {[]string{release4Protocol, release3Protocol}, topology.Release4, topology.Release4, false},
		"release 4 after the raise": {[]string{release4Protocol, release3Protocol}, topology.Release5, 0, true},
		"release 5":                 {[]string{release5Protocol, release4Protocol}, topology.Release5, topology.Release5, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			current, other := newPair(t)
			filter := recordingFilter{make(chan topology.Release, 1), make(chan topology.NodeID, 1)}
			current.router.Filter, other.config.TLS.NextProtos = filter, test.protocols
			other.startWithMap(buildMap(current, other).WithMinRelease(topology.Release3))
			current.startWithMap(buildMap(current, other).WithMinRelease(test.minRelease))
			if !test.isRefused {
				other.sendMessage(current, env.LaneRead, 1, nil)
				require.Equal(t, test.expectedRelease, receiveValue(t, filter.releases))
				return
			}
			current.sendMessage(other, env.LaneControl, 1, nil)
			for range 2 { // The second refusal follows a redial.
				require.Equal(t, other.entry.ID, receiveValue(t, filter.olderNodes))
			}
			require.Empty(t, other.messages)
			require.Empty(t, current.connects)
		})
	}
}
