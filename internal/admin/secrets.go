package admin

import (
	"context"
	"crypto/subtle"
	"errors"
	"log/slog"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
)

// This file has a running node take up secrets that have changed in their files.

// admits reads the token's file again before it refuses, since "relay admin reload" comes with the new token.
func (s *server) admits(header string) bool {
	matches := func() bool { return subtle.ConstantTimeCompare([]byte(header), []byte("Bearer "+*s.token.Load())) == 1 }
	return matches() || s.readToken(s.config.Load()) == nil && matches()
}

func (s *server) readToken(c *config.Node) error {
	if c.Admin == nil {
		return nil
	}
	token, err := config.ReadToken(c.Resolve(c.Admin.TokenFile))
	if err == nil {
		s.token.Store(&token)
	}
	return err
}

// startingSecrets are those that a node reads only as it starts. Much rests on a provider's token, such as every
// open stream and each customer's token, and to start afresh is the one way to be sure that nothing still does.
type startingSecrets struct{ provider, webhook, bank string }

func startingSecretsOf(c *config.Node) (s startingSecrets) {
	if c.Wallet != nil {
		s.provider, _ = config.ReadToken(c.Resolve(c.Wallet.TokenFile)) // Loading has checked both.
	}
	if c.Webhook != nil && c.Wallet != nil {
		secret, _ := c.WebhookSecret()
		old, _ := c.OldWebhookSecret()
		s.webhook = string(secret) + string(old)
	}
	if c.Bank != nil {
		secret, _ := config.ReadSecret(c.Resolve(c.Bank.SecretFile))
		s.bank = string(secret)
	}
	return s
}

// A life is one run of the node in this process.
type life struct {
	secrets startingSecrets
	end     func()
	next    chan struct{} // Closed when the following life has begun.
}

// renewing runs the node again whenever a reload ends its life.
func (s *server) renewing(run runner) runner {
	return func(ctx context.Context, _ *config.Node, world node.World) error {
		attach := world.Attach
		for {
			c := s.config.Load()
			living, end := context.WithCancel(ctx)
			l := &life{startingSecretsOf(c), end, make(chan struct{})}
			world.Attach = func(shell *node.Shell) {
				last := s.life.Swap(l)
				attach(shell)
				if last != nil && last != l {
					close(last.next)
				} else if s.config.Load() != c { // The node has begun again by itself, from the configuration that it was given.
					go s.reload()
				}
			}
			err := run(living, c, world)
			renewed := living.Err() != nil && ctx.Err() == nil
			if end(); err != nil || !renewed {
				return err
			}
		}
	}
}

// renew returns once the node runs with the secrets that a configuration names.
func (s *server) renew(c *config.Node) error {
	if err := s.readToken(c); err != nil {
		return err
	}
	l := s.life.Load()
	if l.secrets == startingSecretsOf(c) {
		return nil
	}
	slog.Info("starting again, to take up a new token or secret")
	s.quiesce()
	l.end()
	select {
	case <-l.next:
		return nil
	case <-s.ctx.Done():
		return errors.New("it has stopped")
	}
}
