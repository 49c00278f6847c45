// Package webhooks posts a wallet's offers and outcomes to its provider's endpoint.
//
// The ledger's history is the queue of outcomes, so an endpoint can be down for as long as it likes. All that
// the wallet keeps, in its rows, is which parts of that history it still owes. New outcomes come from its
// stream, and never wait for older ones. Any that the endpoint does not take are set aside, and tried in passes.
package webhooks

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/internal/node/webhook"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/webhooks/owed"
	"example.com/relay/protocol"
)

// A Poster is one wallet's webhooks.
type Poster struct {
	endpoint *webhook.Endpoint
	ledger   string
	rows     *state.Store
	source   *outcomes.Source

	courier atomic.Pointer[courier] // Nil while the rows are not loaded.

	offered node.Bell
	mu      sync.Mutex
	changes []wallet.OfferChange // Those that postOffers has yet to see.
}

// New returns a poster that has yet to run.
func New(endpoint *webhook.Endpoint, ledger string, rows *state.Store, source *outcomes.Source) *Poster {
	return &Poster{endpoint: endpoint, ledger: ledger, rows: rows, source: source, offered: node.NewBell()}
}

// Notify takes the news of a round, in the core's turn.
func (p *Poster) Notify(news []any) {
	for _, item := range news {
		if change, ok := item.(wallet.OfferChange); ok {
			p.mu.Lock()
			p.changes = append(p.changes, change)
			p.mu.Unlock()
			p.offered.Ring()
		}
	}
}

// Run posts until ctx ends. It fails only if its rows are of a later release.
func (p *Poster) Run(ctx context.Context) error {
	var offers sync.WaitGroup
	defer offers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for offering := false; ; {
		life, err := p.rows.Life(ctx)
		if err != nil {
			return nil
		}
		var set *owed.Set
		names := naming{ledger: p.ledger}
		err = p.rows.Read(life, func(v state.View) (err error) {
			if set, names.Untimed, err = owed.Load(v); err == nil {
				names.lastPlaced, err = owed.LastPlaced(v)
			}
			if err == nil {
				names.lastByAttempt, err = owed.LastRefundByAttempt(v)
			}
			if err == nil {
				names.lost, err = owed.NamesLost(v)
			}
			return err
		})
		if _, refused := err.(protocol.Refusal); refused || life.Err() != nil {
			node.Sleep(ctx, savePause)
			continue
		} else if err != nil {
			return fmt.Errorf("webhooks: %w", err)
		}
		c := newCourier(p.endpoint, p.source, p.rows, names, set)
		if c.first = !offering; c.first {
			offering = true
			offers.Go(func() { p.postOffers(ctx, names) })
		}
		c.over = life.Done()
		p.courier.Store(c)
		c.run(life)
		p.courier.Store(nil)
	}
}

// Rest is for a node that is about to hand over, so that its partner sends no outcome again.
func (p *Poster) Rest(ctx context.Context) {
	if c := p.courier.Load(); c != nil {
		c.rest(ctx)
	}
}

// postOffers gives each offer a goroutine for as long as it is open. An offer
// cannot wait behind a backlog, or behind another that the endpoint chokes on.
func (p *Poster) postOffers(ctx context.Context, names naming) {
	var posting sync.WaitGroup
	defer posting.Wait()
	for open := map[string]chan struct{}{}; ctx.Err() == nil; p.offered.Await(ctx, time.Hour) {
		p.mu.Lock()
		changes := p.changes
		p.changes = nil
		p.mu.Unlock()
		for _, change := range changes {
			id := change.Payment.ID
			if stale := open[id]; stale != nil {
				close(stale)
				delete(open, id)
			}
			if change.Waiting {
				m := names.message(&change.Event)
				open[id] = make(chan struct{})
				m.Stale = open[id]
				m.Confirm = p.rows.Check // A node that is cut off would not hear that its partner has had the answer.
				posting.Go(func() { p.endpoint.Deliver(ctx, m) })
			}
		}
	}
}

// Status is safe to call in the core's turn.
func (p *Poster) Status() client.WebhookStatus {
	s := p.endpoint.Status()
	status := client.WebhookStatus{Delivered: s.Delivered, Failed: s.Failed, LastError: s.LastError, PausedUntil: s.PausedUntil}
	if c := p.courier.Load(); c != nil {
		status.OwedSince = c.owedSince()
	}
	return status
}

// Shortages are its endpoint's.
func (p *Poster) Shortages() shortage.List { return p.endpoint.Shortages() }

// Resume ends any pause that its endpoint has asked for.
func (p *Poster) Resume() { p.endpoint.Resume() }

// Owed reads a page of the outcomes beyond a cursor that the endpoint has yet to take.
func (p *Poster) Owed(ctx context.Context, after uint64) (client.Webhooks, error) {
	c := p.courier.Load()
	if c == nil {
		return client.Webhooks{}, wallet.Refuse(protocol.Unavailable, "the wallet is catching up with its ledger")
	}
	page, err := c.list(ctx, after)
	page.WebhookStatus = p.Status()
	return page, err
}

// A naming makes messages. An outcome's ID names its payment, so that one which a restore loses and gets back keeps it.
// That of a sender's refund names its order, since a restore may leave no trace of the last attempt.
// That of an offer or a refusal names a cursor, and a time too, since a lost change may have had that cursor.
type naming struct {
	ledger string
	owed.Untimed
	lastPlaced, lastByAttempt, lost protocol.Instant
}

func (n naming) message(e *client.Event) webhook.Message {
	p, side, untimed := n.standsFor(&e.Payment), "outgoing", n.Outcomes
	if p.Incoming {
		side = "incoming"
	} else if p.Key == "" {
		side = "transfer"
	}
	if !p.State.Final() {
		untimed = n.Offers
	}
	id := fmt.Sprintf("%s-%d-%s", n.ledger, e.Cursor, side)
	at := protocol.InstantOf(p.Updated)
	if side == "outgoing" && p.State == client.Refunded && at > max(n.lastPlaced, n.lastByAttempt) {
		// A key that a restore has freed may be used for another order.
		id = fmt.Sprintf("%s-%s-%s-%.32s", n.ledger, side, p.State, protocol.Digest("refund's webhook", &p.Sender, &p.Key, &p.Receiver, new(protocol.InstantOf(p.Deadline))))
	} else if at > n.lastPlaced && p.State.Final() && p.ID != "" {
		// A transfer's ID is its key's, which a restore frees for another transfer.
		id = fmt.Sprintf("%s-%s-%s-%.32s", n.ledger, side, p.State, protocol.Digest("webhook", &p.ID, &p.Receiver, &p.Amount))
	} else if at > untimed {
		id = fmt.Sprintf("%s-%d", id, int64(at))
	}
	what := string(p.State)
	if wallet.TransferTo(p, p.Receiver) { // Cash has a key too, which one of its account's orders may share.
		side = "transfer"
	} else if n.mayHaveHadAnotherID(p) {
		what = "restored"
	}
	return webhook.Message{ID: id, Type: side + "." + what, Time: p.Updated, Data: p, Cause: strings.SplitN(p.Sender, ":", 2)}
}

// mayHaveHadAnotherID reports whether an earlier release may have announced a payment as paid, under an ID that a restore has lost.
// An endpoint would credit it twice if it came as paid again, and might never hear of it if it did not come at all.
func (n naming) mayHaveHadAnotherID(p *client.Payment) bool {
	return p.EarlierID != "" || n.lost != 0 && p.State == client.Paid && protocol.Instant(p.Prepared) <= n.lost && n.lost <= protocol.InstantOf(p.Updated)
}

// standsFor turns a transfer that settles a break into its payment, of which the endpoint may have heard before the restore.
// If that is put back after all, the customer has it twice and repays one. To the endpoint, both of those are repeats.
func (n naming) standsFor(p *client.Payment) *client.Payment {
	id, settles := customer.Settles(n.ledger, p)
	if !settles || id == "" {
		return p
	}
	payment := *p
	if payment.ID, payment.Incoming = id, true; p.Receiver == n.ledger+":"+protocol.Suspense {
		payment.Sender, payment.Receiver = p.Receiver, p.Sender
	}
	return &payment
}
