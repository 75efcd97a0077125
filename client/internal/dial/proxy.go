package dial

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

const maxProxyResponseBytes = 64 << 10

// findProxy returns nil for a direct connection. Only the system's route follows the environment,
// because a proxy belongs to one network. A cluster without TLS is local, so HTTP_PROXY does not apply.
func (p *networkPath) findProxy(server *url.URL) (*url.URL, error) {
	if p.Name != "" || p.Dial != nil || server.Scheme != "https" {
		return nil, nil
	}
	return httpproxy.FromEnvironment().ProxyFunc()(server)
}

// dialServer opens a TCP connection to address, or a tunnel to it through the proxy for server.
func (p *networkPath) dialServer(ctx context.Context, server *url.URL, address string) (net.Conn, error) {
	proxyURL, err := p.findProxy(server)
	switch {
	case err != nil:
		return nil, err
	case proxyURL == nil:
		return p.dialTCP(ctx, address)
	}
	conn, err := p.dialThroughProxy(ctx, proxyURL, address)
	if err != nil {
		return nil, fmt.Errorf("proxy %s of HTTPS_PROXY: %w", proxyURL.Host, err)
	}
	return conn, nil
}

func (p *networkPath) dialThroughProxy(ctx context.Context, proxyURL *url.URL, address string) (net.Conn, error) {
	if proxyURL.Scheme != "http" && proxyURL.Scheme != "https" {
		dialer, err := proxy.FromURL(proxyURL, &net.Dialer{KeepAlive: -1, Control: p.configureSocket})
		if err != nil {
			return nil, err
		}
		return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address) // It is a SOCKS5 dialer.
	}
	socket, err := p.dialTCP(ctx, getAddress(proxyURL))
	if err != nil {
		return nil, err
	}
	conn := socket
	if proxyURL.Scheme == "https" {
		conn = tls.Client(socket, &tls.Config{ServerName: proxyURL.Hostname()})
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = requestTunnel(conn, proxyURL.User, address)
	isStopped := stopClosing()
	if !isStopped {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

func requestTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	err := request.Write(conn)
	if err != nil {
		return err
	}
	// The buffer holds no byte of the tunnel, because a TLS server awaits the client's first message.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyResponseBytes)), request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("CONNECT %s got status %d", address, response.StatusCode)
	}
	return nil
}
