package bank

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const (
	// sweepEvery is also the least time that a customer has to repeat an order which a crash cut short, before it is ended for them.
	sweepEvery = 5 * time.Second
	sweepWidth = 64
)

// sweep asks the ledger about each reservation that is in two of the core's lists in a row, until ctx ends.
// Time only chooses which to ask about. It is the ledger's answer that ends one.
func (d *Desk) sweep(ctx context.Context) {
	list := func(ctx context.Context) ([]banking.Reservation, error) { return banking.AllReservations(ctx, d.core) }
	for listed := map[string]bool{}; ctx.Err() == nil; node.Sleep(ctx, sweepEvery) {
		open, err := try(ctx, d, longestPost, list)
		if err != nil {
			continue
		}
		before, found := listed, make([]client.Payment, len(open))
		listed = make(map[string]bool, len(open))
		round, cancel := context.WithTimeout(ctx, longestPost)
		var asking errgroup.Group
		asking.SetLimit(sweepWidth)
		for i, r := range open {
			if listed[r.ID] = true; before[r.ID] {
				asking.Go(func() error { found[i] = d.find(round, r); return nil })
			}
		}
		_ = asking.Wait()
		cancel()
		var calls []banking.Call
		for i := range found {
			if found[i].State.Final() {
				calls = d.appendEnds(calls, &found[i], 0)
			}
		}
		_ = d.post(ctx, calls)
	}
}

// find returns a reservation's payment, which is not final unless the ledger has shown that.
func (d *Desk) find(ctx context.Context, r banking.Reservation) client.Payment {
	switch t, ours := parseTicket(r.Ticket); {
	case !ours:
		return client.Payment{}
	case t.Order != nil:
		return d.findOrder(ctx, t.Order)
	default:
		return d.findOffer(ctx, &t)
	}
}

// findOrder repeats an order, and withholds its approval. That joins the payment if it is under way, and otherwise voids its slot or finds it filled.
func (d *Desk) findOrder(ctx context.Context, o *client.Order) client.Payment {
	id := orderID(o.Sender, o.Key)
	d.forgone.Store(id, true)
	defer d.forgone.Delete(id)
	p, err := d.wallet.Pay(ctx, *o)
	if why := wallet.RefusalOf(err); (why == protocol.TooOld || why == protocol.Archived) && d.postedAll(ctx) {
		// Nothing is held under the key, and nothing can be. If it had paid, the core would have had the commit.
		return client.Payment{Sender: o.Sender, Receiver: o.Receiver, Key: o.Key, State: client.Refused}
	}
	if err != nil { // Another order may have the key.
		p, err = d.wallet.Payment(ctx, o.Sender, o.Key, false)
	}
	if wallet.RefusalOf(err) == protocol.KeyReused && d.postedAll(ctx) { // An earlier holder of the account had it.
		return client.Payment{Sender: o.Sender, Receiver: o.Receiver, Key: o.Key, State: client.Refused}
	}
	return p
}

// postedAll waits a while for the core to have been told of every payment that has ended by now.
func (d *Desk) postedAll(ctx context.Context) (posted bool) {
	ctx, cancel := context.WithTimeout(ctx, sweepEvery)
	defer cancel()
	present, err := d.wallet.Present(ctx)
	for err == nil && !posted && node.Sleep(ctx, tryAgain) {
		posted = d.Status().Posted >= present
	}
	return posted
}

// findOffer takes an escrow that a restore has lost for refunded. If it comes back, its commit overrides the release.
func (d *Desk) findOffer(ctx context.Context, t *ticket) client.Payment {
	p := client.Payment{ID: t.Offer.Payment.String(), Incoming: true, Sender: t.Sender, Receiver: t.Payee, Memo: t.Memo}
	reply, err := d.wallet.AskLedger(ctx, t.Offer)
	if err != nil {
		return p
	}
	switch seen, ok := reply.Body.(*protocol.Sighting); {
	case !ok:
	case !seen.Found, seen.State == protocol.Refunded:
		p.State = client.Refunded
	case seen.State == protocol.Executed:
		// Its mark needs its tag. One that is too old to be read has had its mark from postEnds.
		if whole, err := d.wallet.Incoming(ctx, p.Receiver, p.ID); ctx.Err() == nil && wallet.RefusalOf(err) != protocol.Unavailable {
			p.State, p.Amount, p.OrderTag = client.Paid, int64(seen.Amount), whole.OrderTag
			p.Returns, p.Updated = whole.Returns, whole.Updated
		}
	}
	return p
}
