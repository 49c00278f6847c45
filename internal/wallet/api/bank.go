package api

import (
	"context"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/bank"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/protocol"
)

func poolOf(c *config.Node) bank.Pool {
	if c.Bank == nil {
		return nil
	}
	return c.Bank.Prefixes
}

// openBank returns nil if the configuration names no core. It must be called before the wallet's first step.
func openBank(c *config.Node, w *wallet.Wallet, from core) (*bank.Desk, error) {
	if c.Bank == nil {
		return nil, nil
	}
	secret, err := config.ReadSecret(c.Resolve(c.Bank.SecretFile))
	if err != nil {
		return nil, err
	}
	desk := bank.New(banking.NewClient(c.Bank.URL, secret), from, w.Rows(), c.Self().Ledger, poolOf(c))
	w.Bank, desk.Eras = desk.Status, w.Eras
	return desk, nil
}

// Outcomes has the payments that have ended.
func (c core) Outcomes() *outcomes.Source { return c.outcomes }

// Incoming reads a payment that has been made to an account.
func (c core) Incoming(ctx context.Context, address, id string) (client.Payment, error) {
	received, err := c.received(ctx, address, id, 0)
	return received.Payment, err
}

// InTurn has f run in the core's turn.
func (c core) InTurn(ctx context.Context, f func()) error {
	return c.shell.Post(ctx, wallet.Call(func(*wallet.Wallet) { f() }))
}

func (s *server) pooledOrders(r *request) (any, error) {
	return s.listOrders(r, func(w *wallet.Wallet, done wallet.Answer[client.UnderWay]) { done(w.PooledOrders()) })
}

func (s *server) repost(r *request) (any, error) {
	var from client.Repost
	if err := r.decode(&from); err != nil {
		return nil, err
	} else if s.core.bank == nil {
		return nil, wallet.Refuse(protocol.Unsupported, "this wallet has no [bank] section")
	}
	era, err := s.core.rows.Life(r.Context()) // Its reads must all be of one history.
	if err != nil {
		return nil, errCatchingUp
	}
	// A payment that the ledger has sent ahead of its turn is no longer under way, so it must not be left out.
	present, err := ask(era, s.core, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Furthest(), nil) })
	if err == nil {
		_, err = ask(era, s.core, (*wallet.Wallet).Confirm) // Another process may have taken over, and gone further.
	}
	if err != nil {
		return nil, err
	}
	return s.core.bank.Repost(era, from.After, present)
}

// bankAccount gives a pooled customer its own balance. The ledger knows only the whole pool's.
func (c core) bankAccount(ctx context.Context, a client.Account) (client.Account, error) {
	name, pooled := c.bank.Account(a.Account)
	if !pooled || name == banking.Pool {
		return a, nil
	}
	own, err := c.bank.LookUp(ctx, name)
	if err != nil {
		return client.Account{}, err
	}
	a.Available, a.Held, a.Name = own.Available, own.Reserved, own.Name
	a.AvailableText, a.HeldText = strconv.FormatInt(a.Available, 10), strconv.FormatInt(a.Held, 10)
	return a, nil
}

// paymentOrLoss is Payment, but a restored ledger's word that it has none is not enough if a bank's core has posted one.
func (c core) paymentOrLoss(ctx context.Context, sender, key string, final bool) (client.Payment, error) {
	p, err := c.Payment(ctx, sender, key, final)
	if c.bank == nil || wallet.RefusalOf(err) != protocol.NotFound {
		return p, err
	}
	lost := c.bank.Lost(ctx, sender, key)
	if lost == nil {
		return p, err
	}
	if p, err = c.Payment(ctx, sender, key, final); wallet.RefusalOf(err) == protocol.NotFound { // Otherwise it was ordered just now.
		err = lost
	}
	return p, err
}
