package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// proxyFunc returns nil if server is reached directly.
type proxyFunc func(server *url.URL) (*url.URL, error)

// newProxyFunc follows HTTPS_PROXY, HTTP_PROXY and NO_PROXY.
func newProxyFunc() proxyFunc { return httpproxy.FromEnvironment().ProxyFunc() }

func (p *path) getProxy(server *url.URL) (*url.URL, error) {
	if p.findProxy == nil {
		return nil, nil
	}
	return p.findProxy(server)
}

// dialThroughProxy leaves the lookup of target to the proxy. Its errors omit the proxy's password.
func (p *path) dialThroughProxy(ctx context.Context, proxyURL *url.URL, target string) (conn net.Conn, err error) {
	switch proxyURL.Scheme {
	case "http", "https":
		conn, err = p.openTunnel(ctx, proxyURL, target)
	default:
		var dialer proxy.Dialer
		if dialer, err = proxy.FromURL(proxyURL, p.newDialer()); err == nil {
			conn, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", target)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", proxyURL.Host, err)
	}
	return conn, nil
}

func (p *path) openTunnel(ctx context.Context, proxyURL *url.URL, target string) (net.Conn, error) {
	socket, err := p.dialTCP(ctx, getAddress(proxyURL))
	if err != nil {
		return nil, err
	}
	conn, stop := socket, context.AfterFunc(ctx, func() { _ = socket.Close() })
	if proxyURL.Scheme == "https" {
		conn = tls.Client(socket, &tls.Config{ServerName: proxyURL.Hostname()})
	}
	if err = requestTunnel(conn, proxyURL.User, target); !stop() || err != nil {
		_ = socket.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return conn, nil
}

// requestTunnel may discard its buffer, because a node sends nothing before the client has.
func requestTunnel(conn net.Conn, user *url.Userinfo, target string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: target}, Host: target, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("CONNECT %s has HTTP status %d", target, response.StatusCode)
	}
	return err
}
