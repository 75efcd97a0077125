package dial

import (
	"errors"
	"net"
	"net/url"
)

// Endpoint is one address of a server.
type Endpoint struct {
	// URL is the base URL. It provides the Host header and the TLS server name.
	URL string
	// Address is the host and port to dial. If empty, they are those of URL.
	Address string
}

// ParseServerURL does not quote server in its error, because it may contain a token or a password.
func ParseServerURL(server string) (*url.URL, error) {
	parsed, err := url.Parse(server)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || parsed.RawQuery != "" || parsed.User != nil {
		return nil, errors.New("the address is not a URL of the form http(s)://HOST[:PORT], without credentials or a query")
	}
	return parsed, nil
}

func getPort(server *url.URL) string {
	switch {
	case server.Port() != "":
		return server.Port()
	case server.Scheme == "https":
		return "443"
	default:
		return "80"
	}
}

func getAddress(server *url.URL) string { return net.JoinHostPort(server.Hostname(), getPort(server)) }

// ParseNamedServers returns those of servers, which the node has named, that do not downgrade from TLS.
func (l *Link) ParseNamedServers(servers ...string) (endpoints []Endpoint) {
	for _, server := range servers {
		parsed, err := ParseServerURL(server)
		if err == nil && (parsed.Scheme == "https" || l.server.Scheme == "http") {
			endpoints = append(endpoints, Endpoint{URL: server, Address: getAddress(parsed)})
		}
	}
	return endpoints
}
