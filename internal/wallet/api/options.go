package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/openpayments"
	"example.com/relay/internal/webhook"
)

// This file is what a configuration may add to a wallet. None of it runs otherwise.

func listen(c *config.Node) (net.Listener, error) {
	if c.Wallet.CertFile == "" && c.Wallet.CertKeyFile == "" {
		return net.Listen("tcp", c.Wallet.Listen)
	}
	certificate, err := tls.LoadX509KeyPair(c.Resolve(c.Wallet.CertFile), c.Resolve(c.Wallet.CertKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s: HTTPS needs cert_file and cert_key_file, in PEM: %w", c.Path, err)
	}
	return tls.Listen("tcp", c.Wallet.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}})
}

func (s *server) startOptions(ctx context.Context, group *errgroup.Group, c *config.Node, world node.World, w *wallet.Wallet) error {
	endpoint, err := webhook.Open(c, func() time.Time { return world.Now().Time() })
	if err != nil {
		return err
	}
	if c.Wallet.OpenPayments {
		core := s.watch(func(p *client.Payment) bool { return p.Incoming && openpayments.Ours(p.Memo) })
		if s.openPayments, err = openpayments.Open(c, world, core); err != nil {
			return err
		}
		notify := s.shell.Notify
		s.shell.Notify = func(news []any) {
			notify(news)
			for _, item := range news {
				if network, ok := item.(*config.Directory); ok {
					s.openPayments.SetDirectory(network)
				}
			}
		}
		w.NeverAutoAccept = openpayments.Ours
		group.Go(func() error {
			core.untilServing(ctx)
			return s.openPayments.Run(ctx)
		})
	}
	if endpoint != nil {
		hooks{endpoint, c.Self().Ledger, world.Disk, c.Resolve(c.Data)}.start(ctx, s, group)
	}
	return nil
}
