package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// firstLookupTimeout allows for two retransmissions by the system's resolver.
	firstLookupTimeout = 12 * time.Second
	// refreshLookupTimeout applies when an earlier answer can be used instead.
	refreshLookupTimeout = 500 * time.Millisecond
)

// dnsResolver expands server URLs to one endpoint per address. A failed lookup yields the
// previous answer, so a DNS outage does not prevent a reconnect.
type dnsResolver struct {
	servers []string
	answers [][]Endpoint
}

func newDNSResolver(servers []string) *dnsResolver {
	return &dnsResolver{servers: servers, answers: make([][]Endpoint, len(servers))}
}

func (r *dnsResolver) resolveEndpoints(ctx context.Context) ([]Endpoint, error) {
	lookupErrors := make([]error, len(r.servers))
	var lookups sync.WaitGroup
	for index := range r.servers {
		lookups.Go(func() { lookupErrors[index] = r.refreshAnswer(ctx, index) })
	}
	lookups.Wait()
	if endpoints := slices.Concat(r.answers...); len(endpoints) > 0 {
		return endpoints, nil
	}
	return nil, errors.Join(lookupErrors...)
}

func (r *dnsResolver) refreshAnswer(ctx context.Context, index int) error {
	server, err := parseServerURL(r.servers[index])
	if err != nil {
		return err
	}
	timeout := firstLookupTimeout
	if len(r.answers[index]) > 0 {
		timeout = refreshLookupTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hosts, err := net.DefaultResolver.LookupHost(ctx, server.Hostname())
	if err != nil {
		return err
	}
	r.answers[index] = nil
	for _, host := range hosts {
		r.answers[index] = append(r.answers[index], Endpoint{URL: r.servers[index], Address: net.JoinHostPort(host, getPort(server))})
	}
	return nil
}
