package config

import (
	"fmt"

	"github.com/covey-live/baton/internal/serverkit/proxy"
)

// LoadBalancers lists the peers that may state a client's address.
type LoadBalancers struct {
	ProxyProtocol []string `yaml:"proxy_protocol"`
	ForwardedFor  []string `yaml:"forwarded_for"`
}

// ParseSources parses both lists.
func (l LoadBalancers) ParseSources() (proxyProtocol, forwardedFor proxy.Sources, err error) {
	proxyProtocol, err = proxy.ParseSources(l.ProxyProtocol)
	if err != nil {
		return nil, nil, fmt.Errorf("load_balancers.proxy_protocol: %w", err)
	}
	forwardedFor, err = proxy.ParseSources(l.ForwardedFor)
	if err != nil {
		return nil, nil, fmt.Errorf("load_balancers.forwarded_for: %w", err)
	}
	return proxyProtocol, forwardedFor, nil
}

func (l LoadBalancers) validate() error {
	_, _, err := l.ParseSources()
	return err
}
