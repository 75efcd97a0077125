package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/bench/link"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/workload"
)

func (g *generator) newClientConfig(resolve func() []*server) client.Config {
	return client.Config{
		Token: g.job.Token,
		TLS:   g.tlsConfig,
		Resolve: func(context.Context) ([]client.Endpoint, error) {
			servers := resolve()
			endpoints := make([]client.Endpoint, len(servers))
			for index, server := range servers {
				endpoints[index] = client.Endpoint{URL: server.ClientURL, Address: server.route.Address}
			}
			return endpoints, nil
		},
	}
}

// newDialer completes config, and returns the function that opens all connections of one access link.
func (g *generator) newDialer(planned workload.Client, group workload.ClientGroup, interfaceIndex int, config link.Config) func(context.Context, string, string) (net.Conn, error) {
	if g.plan.Packets.IsEnabled {
		source := link.Source{ClientIndex: planned.Index, InterfaceIndex: interfaceIndex, Drops: config.Drops, DropMode: config.DropMode}
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			return source.Dial(ctx, g.clock, network, address)
		}
	}
	config.Clock, config.BitsPerSecond = g.clock, group.BandwidthKbps*1000
	config.DialSocket = (&net.Dialer{KeepAlive: -1}).DialContext
	accessLink := g.links.NewLink(config)
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		server := g.directory.byAddress[address]
		if server == nil {
			return nil, fmt.Errorf("address %s belongs to no node of the workload", address)
		}
		route := server.route
		route.RoundTrip = group.AccessRoundTrip.Duration
		if g.job.HasRealDelays {
			route.Refusals = nil
		} else {
			route.RoundTrip += server.roundTripsBySite[planned.Home.Name]
		}
		return accessLink.Dial(ctx, route)
	}
}

// LagRecorder collects harness lag from many goroutines. Its shards keep lock contention low.
type LagRecorder [16]struct {
	sync.Mutex
	samples report.Samples
}

// RecordLag adds one sample.
func (r *LagRecorder) RecordLag(lag time.Duration) {
	shard := &r[rand.IntN(len(r))]
	shard.Lock()
	defer shard.Unlock()
	shard.samples.Add(lag)
}

// AddTo adds the samples so far to samples.
func (r *LagRecorder) AddTo(samples *report.Samples) {
	for index := range r {
		r[index].Lock()
		samples.Merge(r[index].samples)
		r[index].Unlock()
	}
}
