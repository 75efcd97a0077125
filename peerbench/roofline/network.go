package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// measureNetwork saturates one loopback connection. The CPU time covers both of its ends.
func measureNetwork(ctx context.Context, duration time.Duration, useTLS bool, writeBytes int) (sample, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return sample{}, err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return sample{}, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return sample{}, err
	}
	defer receiver.Close()
	if useTLS {
		config, err := generateTLSConfig()
		if err != nil {
			return sample{}, err
		}
		sender, receiver = tls.Client(sender, config), tls.Server(receiver, config)
	}

	var group errgroup.Group
	group.Go(func() error {
		defer receiver.Close()
		// The wrappers hide ReadFrom and WriteTo, which would use smaller buffers.
		_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{receiver}, make([]byte, peerBatchBytes))
		return err
	})
	data := make([]byte, writeBytes)
	rand.Read(data)
	measured, err := measureOperations(ctx, duration, func() (int, error) { return sender.Write(data) })
	return measured, errors.Join(err, sender.Close(), group.Wait())
}

// generateTLSConfig returns a configuration for both ends, which trusts only its own certificate.
func generateTLSConfig() (*tls.Config, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{ServerName: "localhost", RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}, nil
}
