package api

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/config"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/send"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// keepRows brings what earlier releases kept into the wallet's rows. It fails if another process takes those over,
// which stops this one: the two have one key, and would go on taking each other's links.
func (s *server) keepRows(ctx context.Context, c *config.Node, world node.World) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-s.deposed:
			return fmt.Errorf("%w: another process of this wallet has taken over, so this one has stopped", protocol.Deposed)
		case <-ctx.Done():
			return nil
		}
	})
	group.Go(func() error {
		return s.core.rows.Import(ctx, func(ctx context.Context, do state.Importer) error {
			if err := s.checkToken(c); err != nil {
				return err
			}
			m := &migrate.Rows{Config: c, Disk: world.Disk, Dir: c.Resolve(c.Data), Import: do, Peek: s.core.rows.Peek, Ask: s.core.AskLedger}
			if err := m.Fill(ctx); err != nil {
				return err
			}
			if !send.HasTagSecret(m.Peek()) {
				if err := m.Do(ctx, func(t *state.Tx) error { send.SaveTagSecret(t, c); return nil }); err != nil {
					return err
				}
			}
			return poolOf(c).Found(ctx, s.core, s.core.rows.Peek(), do)
		})
	})
	return group.Wait()
}

// checkToken is for each load of the rows. A process that slept while its successor ran is deposed by that one's term,
// unless a restore has lost it. It must not then serve under a provider's token that has been changed meanwhile.
func (s *server) checkToken(c *config.Node) error {
	if !s.core.rows.Peek().Restored() {
		return nil
	}
	if token, err := config.ReadToken(c.Resolve(c.Wallet.TokenFile)); err == nil && token != string(s.tokens.provider) {
		return fmt.Errorf("%w: its ledger was restored, and its token's file has changed since it started, so it must be started again", protocol.Deposed)
	}
	return nil
}

// AskLedger sends a request until it is answered, whether or not the wallet is serving.
func (c core) AskLedger(ctx context.Context, read wire.Value) (*protocol.Reply, error) {
	return askAnyway(ctx, c, func(w *wallet.Wallet, done wallet.Answer[*protocol.Reply]) {
		w.Ask(read, func(r *protocol.Reply) { done(r, nil) })
	})
}
