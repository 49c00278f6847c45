package api

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/api/http1"
)

// A renewable certificate can change while connections stay open.
type renewable struct {
	current atomic.Pointer[tls.Certificate]
}

func (r *renewable) load(c *config.Node) error {
	certificate, err := c.Certificate()
	if err == nil {
		r.current.Store(certificate)
	}
	return err
}

func listen(c *config.Node, certificate *renewable) (net.Listener, error) {
	if err := certificate.load(c); err != nil {
		return nil, err
	}
	listener, err := http1.Listen(c.Wallet.Listen)
	if err != nil || certificate.current.Load() == nil {
		return listener, err
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.current.Load(), nil }
	return tls.NewListener(listener, &tls.Config{GetCertificate: current, GetConfigForClient: newUsage().greet}), nil
}
