package client

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"time"
)

const (
	// lookupTimeout allows for two retransmissions by the system's resolver.
	lookupTimeout = 12 * time.Second
	// maxLookupWait is how long a lookup may delay a connection to an address that is known.
	maxLookupWait = 500 * time.Millisecond
)

type lookupFunc func(ctx context.Context, server *url.URL) (addresses []string, err error)

// listLookups returns the system's resolver, and one through each bound interface. A path that is down or
// behind a captive portal then costs the others no address.
func listLookups(paths []*networkPath) []lookupFunc {
	lookups := []lookupFunc{paths[0].newLookup(net.DefaultResolver)}
	for _, path := range paths {
		if path.isBound() {
			lookups = append(lookups, path.newLookup(path.newResolver()))
		}
	}
	return lookups
}

// newLookup leaves a proxied name to its proxy, since the network may have no name server for it.
func (p *networkPath) newLookup(resolver *net.Resolver) lookupFunc {
	return func(ctx context.Context, server *url.URL) ([]string, error) {
		proxyURL, err := p.findProxy(server)
		if proxyURL != nil || err != nil {
			return []string{server.Hostname()}, err
		}
		return resolver.LookupHost(ctx, server.Hostname())
	}
}

// dnsResolver expands server URLs to one endpoint per address. A failed or slow lookup yields the
// previous answer, so a DNS outage does not prevent a reconnect. It is not safe for concurrent use.
type dnsResolver struct {
	// servers has an entry for each URL and lookupFunc.
	servers []*resolvedServer
	// results has room for one result per server, so a lookup ends without a receiver.
	results chan lookupResult
}

type resolvedServer struct {
	url        string
	lookupHost lookupFunc
	endpoints  []Endpoint
	lastError  error
	isPending  bool
	// isSlow is set once a lookup exceeds maxLookupWait, until another is faster. Meanwhile
	// lookups are awaited only if no server has an address.
	isSlow bool
}

type lookupResult struct {
	server    *resolvedServer
	endpoints []Endpoint
	err       error
	duration  time.Duration
}

func newDNSResolver(serverURLs []string, lookups ...lookupFunc) *dnsResolver {
	r := &dnsResolver{results: make(chan lookupResult, len(serverURLs)*len(lookups))}
	for _, serverURL := range serverURLs {
		for _, lookupHost := range lookups {
			r.servers = append(r.servers, &resolvedServer{url: serverURL, lookupHost: lookupHost})
		}
	}
	return r
}

// resolveEndpoints leaves slow lookups running until ctx ends or lookupTimeout passes. The next
// call uses their answers.
func (r *dnsResolver) resolveEndpoints(ctx context.Context) ([]Endpoint, error) {
	for len(r.results) > 0 {
		(<-r.results).apply()
	}
	r.startLookups(ctx)
	for waitExpired := time.After(maxLookupWait); ; {
		endpoints, err := r.listEndpoints()
		if !slices.ContainsFunc(r.servers, func(s *resolvedServer) bool { return s.isPending && (!s.isSlow || len(endpoints) == 0) }) {
			return endpoints, err
		}
		select {
		case result := <-r.results:
			result.apply()
		case <-waitExpired:
			for _, server := range r.servers {
				server.isSlow = server.isSlow || server.isPending
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (r *dnsResolver) startLookups(ctx context.Context) {
	for _, server := range r.servers {
		if server.isPending {
			continue
		}
		server.isPending = true
		go func() {
			startedAt := time.Now()
			endpoints, err := lookupEndpoints(ctx, server.lookupHost, server.url)
			r.results <- lookupResult{server, endpoints, err, time.Since(startedAt)}
		}()
	}
}

func lookupEndpoints(ctx context.Context, lookupHost lookupFunc, serverURL string) (endpoints []Endpoint, err error) {
	server, err := parseServerURL(serverURL)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hosts, err := lookupHost(ctx, server)
	for _, host := range hosts {
		endpoints = append(endpoints, Endpoint{URL: serverURL, Address: net.JoinHostPort(host, getPort(server))})
	}
	return endpoints, err
}

func (r lookupResult) apply() {
	r.server.isPending, r.server.isSlow, r.server.lastError = false, r.duration > maxLookupWait, r.err
	if r.err == nil {
		r.server.endpoints = r.endpoints
	}
}

// listEndpoints returns the lookup errors only if no server has an address.
func (r *dnsResolver) listEndpoints() (endpoints []Endpoint, err error) {
	for _, server := range r.servers {
		for _, endpoint := range server.endpoints {
			if !slices.Contains(endpoints, endpoint) {
				endpoints = append(endpoints, endpoint)
			}
		}
		err = errors.Join(err, server.lastError)
	}
	if len(endpoints) > 0 {
		return endpoints, nil
	}
	return nil, err
}
