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

// AskLedger sends a request until it is answered, whether or not the wallet is serving.
func (c core) AskLedger(ctx context.Context, read wire.Value) (*protocol.Reply, error) {
	return askAnyway(ctx, c, func(w *wallet.Wallet, done wallet.Answer[*protocol.Reply]) {
		w.Ask(read, func(r *protocol.Reply) { done(r, nil) })
	})
}
