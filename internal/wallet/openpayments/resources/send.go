package resources

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file sees each outgoing payment to its end. Its row has the whole order, so any process can.

const paymentTime = 30 * time.Second

func (p *Payment) order(at *site.Site) client.Order {
	return client.Order{
		Key: MemoPrefix + p.ID, Sender: at.Address(p.Account()), Receiver: p.Address, Memo: p.Memo,
		Amount: p.Receive.Value, MaxCost: p.Debit.Value, MaxLockMS: p.MaxLockMS, Mode: p.Mode, Deadline: p.Created.Add(paymentTime),
		Quote: p.Exactly,
	}
}

// send looks without a ring too, since a payment can be committed after its request has given up.
func (s *Server) send(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	var running sync.Map
	for ; ctx.Err() == nil; s.unsent.Await(ctx, retryTime) {
		for row := range s.rows.Peek().Scan(records.PendingPrefix, "", false) {
			id := strings.TrimPrefix(row.Key, records.PendingPrefix)
			if _, already := running.LoadOrStore(id, true); already {
				continue
			}
			work.Go(func() {
				defer running.Delete(id)
				for s.pursue(ctx, id) != nil && node.Sleep(ctx, retryTime) { // The wallet is busy.
				}
			})
		}
	}
}

// pursue takes an outcome only from the ledger. An order that comes too late is refused there too.
func (s *Server) pursue(ctx context.Context, id string) error {
	p, err := LoadPayment(s.rows.Peek(), id)
	if err != nil || p.State.Final() {
		return s.unlist(ctx, id)
	}
	o := p.order(s.site)
	end, err := s.wallet.Payment(ctx, o.Sender, o.Key, true)
	if call.Refused(err, protocol.NotFound) {
		if p.Doubted { // It may have failed in what a restore has lost, or be a thief's.
			o.Deadline = s.site.Now().Add(-paymentTime)
		}
		if end, err = s.wallet.Pay(ctx, o); err == nil && !end.State.Final() {
			end, err = s.wallet.Payment(ctx, o.Sender, o.Key, true)
		}
	}
	if call.Refused(err, protocol.UnknownAccount) || call.Refused(err, protocol.KeyReused) { // Its account is closed, or an earlier holder had its key.
		why := customer.Explain(customer.RefusalOf(err), "")
		end, err = client.Payment{State: client.Refused, Failure: why, Receiver: o.Receiver, Amount: o.Amount, Memo: o.Memo}, nil
	}
	if err != nil {
		return err
	}
	return s.settle(ctx, id, end)
}

// unlist takes out of the index a payment that is not pending. Only a thief leaves one there.
func (s *Server) unlist(ctx context.Context, id string) error {
	return s.rows.Do(ctx, func(t *state.Tx) error {
		if p, err := LoadPayment(t.View, id); err != nil || p.State.Final() {
			t.Delete(records.PendingPrefix + id)
		}
		return nil
	})
}

// settleEnded settles the pending payments that have ended, and waits for no other.
func (s *Server) settleEnded(ctx context.Context) error {
	const width = 16
	var lookups errgroup.Group
	lookups.SetLimit(width)
	view := s.rows.Peek()
	for row := range view.Scan(records.PendingPrefix, "", false) {
		lookups.Go(func() error {
			id := strings.TrimPrefix(row.Key, records.PendingPrefix)
			p, err := LoadPayment(view, id)
			if err != nil {
				return s.unlist(ctx, id)
			}
			o := p.order(s.site)
			switch end, err := s.wallet.Payment(ctx, o.Sender, o.Key, false); {
			case err == nil && end.State.Final():
				return s.settle(ctx, p.ID, end)
			case call.Refused(err, protocol.NotFound), call.Refused(err, protocol.UnknownAccount), call.Refused(err, protocol.KeyReused):
				return nil
			default:
				return err
			}
		})
	}
	return lookups.Wait()
}

// settle takes the outcome of an order's key.
func (s *Server) settle(ctx context.Context, id string, end client.Payment) error {
	return s.rows.Do(ctx, func(t *state.Tx) error { s.settleIn(t, id, end); return nil })
}

// checkSuspects gives the ledger's outcome to those of some ended payments that a thief may have written, and reports whether any has changed.
// One whose outcome cannot be read stays as it is, and shows that it is in doubt.
func (s *Server) checkSuspects(ctx context.Context, ids ...string) (changed bool) {
	ends := map[string]client.Payment{}
	for _, id := range ids {
		p, err := LoadPayment(s.rows.PeekFor(ctx), id)
		if err != nil || !p.Suspect || !p.State.Final() {
			continue
		}
		o := p.order(s.site)
		switch end, err := s.wallet.Payment(ctx, o.Sender, o.Key, false); {
		case err == nil && end.State.Final():
			ends[id] = s.outcomeOf(p, end)
		case call.Refused(err, protocol.NotFound) && !s.rows.Peek().Restored():
			ends[id] = client.Payment{State: client.Refused, Failure: cmp.Or(p.Failure, customer.Explain(protocol.NotFound, ""))}
		}
	}
	return len(ends) > 0 && s.rows.Do(ctx, func(t *state.Tx) error {
		for id, end := range ends {
			if p, err := LoadPayment(t.View, id); err == nil && p.Suspect {
				if p.State, p.Failure, p.Sent, p.Doubted = end.State, end.Failure, 0, false; end.State == client.Paid {
					p.Sent = end.Cost
				}
				p.Save(t)
			}
		}
		return nil
	}) == nil
}

// outcomeOf is what the outcome of a payment's key means for it.
func (s *Server) outcomeOf(p *Payment, end client.Payment) client.Payment {
	switch o := p.order(s.site); {
	case end.Receiver != o.Receiver || end.Amount != o.Amount || end.Memo != o.Memo || end.Cost > o.MaxCost:
		// The account's holder can use any key, and that must not pass for this payment.
		end.State, end.Failure = client.Refused, customer.Refuse(protocol.KeyReused, "another payment has taken its key")
	case end.Failure != nil && customer.Posted(customer.RefusalOf(end.Failure)):
		end.State, end.Failure, end.Cost = client.Paid, nil, p.Debit.Value
	}
	return end
}

func (s *Server) settleIn(t *state.Tx, id string, end client.Payment) {
	p, err := LoadPayment(t.View, id)
	if err != nil {
		return
	}
	end = s.outcomeOf(p, end)
	ended := p.State.Final()
	if ended && (p.State == client.Paid || end.State != client.Paid) {
		return
	}
	if p.State, p.Failure = end.State, end.Failure; end.State == client.Paid {
		p.Sent = end.Cost
	}
	t.Vital()
	p.Save(t)
	if g, err := auth.LoadGrant(t.View, p.Grant); err == nil && !p.Counted {
		if ended {
			g.Spent.Add(p.Spend())
		}
		g.Spent.Settle(p.Spend(), p.Sent)
		g.Save(t)
	}
}
