package dial

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"time"
)

const (
	// LookupTimeout allows for two retransmissions by the system's resolver.
	LookupTimeout = 12 * time.Second
	// MaxLookupWait is how long a lookup may delay a connection to an address that is known.
	MaxLookupWait = 500 * time.Millisecond
)

// LookupFunc returns the hosts to dial for server.
type LookupFunc func(ctx context.Context, server *url.URL) (addresses []string, err error)

// ListLookups returns the system's resolver, and one through each bound interface. A path that is down or
// behind a captive portal then costs the others no address.
func (d *Dialer) ListLookups() []LookupFunc {
	lookups := []LookupFunc{d.paths[0].newLookup(net.DefaultResolver)}
	for _, path := range d.paths {
		if path.isBound() {
			lookups = append(lookups, path.newLookup(path.newResolver()))
		}
	}
	return lookups
}

// newLookup leaves a proxied name to its proxy, since the network may have no name server for it.
func (p *networkPath) newLookup(resolver *net.Resolver) LookupFunc {
	return func(ctx context.Context, server *url.URL) ([]string, error) {
		proxyURL, err := p.findProxy(server)
		if proxyURL != nil || err != nil {
			return []string{server.Hostname()}, err
		}
		return resolver.LookupHost(ctx, server.Hostname())
	}
}

// Resolver expands server URLs to one endpoint per address. A failed or slow lookup yields the
// previous answer, so a DNS outage does not prevent a reconnect. It is not safe for concurrent use.
type Resolver struct {
	// servers has an entry for each URL and LookupFunc.
	servers []*resolvedServer
	// results has room for one result per server, so a lookup ends without a receiver.
	results chan lookupResult
}

type resolvedServer struct {
	url        string
	lookupHost LookupFunc
	endpoints  []Endpoint
	lastError  error
	isPending  bool
	// isSlow is set once a lookup exceeds MaxLookupWait, until another is faster. Meanwhile
	// lookups are awaited only if no server has an address.
	isSlow bool
}

type lookupResult struct {
	server    *resolvedServer
	endpoints []Endpoint
	err       error
	duration  time.Duration
}

// NewResolver asks each of lookups for each of serverURLs.
func NewResolver(serverURLs []string, lookups ...LookupFunc) *Resolver {
	r := &Resolver{results: make(chan lookupResult, len(serverURLs)*len(lookups))}
	for _, serverURL := range serverURLs {
		for _, lookupHost := range lookups {
			r.servers = append(r.servers, &resolvedServer{url: serverURL, lookupHost: lookupHost})
		}
	}
	return r
}

// ResolveEndpoints leaves slow lookups running until ctx ends or LookupTimeout passes. The next
// call uses their answers.
func (r *Resolver) ResolveEndpoints(ctx context.Context) ([]Endpoint, error) {
	for len(r.results) > 0 {
		(<-r.results).apply()
	}
	r.startLookups(ctx)
	for waitExpired := time.After(MaxLookupWait); ; {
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

func (r *Resolver) startLookups(ctx context.Context) {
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

func lookupEndpoints(ctx context.Context, lookupHost LookupFunc, serverURL string) (endpoints []Endpoint, err error) {
	server, err := ParseServerURL(serverURL)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, LookupTimeout)
	defer cancel()
	hosts, err := lookupHost(ctx, server)
	for _, host := range hosts {
		endpoints = append(endpoints, Endpoint{URL: serverURL, Address: net.JoinHostPort(host, getPort(server))})
	}
	return endpoints, err
}

func (r lookupResult) apply() {
	r.server.isPending, r.server.isSlow, r.server.lastError = false, r.duration > MaxLookupWait, r.err
	if r.err == nil {
		r.server.endpoints = r.endpoints
	}
}

// listEndpoints returns the lookup errors only if no server has an address.
func (r *Resolver) listEndpoints() (endpoints []Endpoint, err error) {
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
