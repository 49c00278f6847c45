package api

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"example.com/relay/internal/config"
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
	if certificate.current.Load() == nil {
		return net.Listen("tcp", c.Wallet.Listen)
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.current.Load(), nil }
	return tls.Listen("tcp", c.Wallet.Listen, &tls.Config{GetCertificate: current, GetConfigForClient: newUsage().greet})
}
