// Package wallet acts for one provider's customers: it finds routes, sends
// payments and receives them. This package is the core; package api puts it on HTTP.
//
// The ledger is the wallet's only memory of payments. An order travels in the
// note of its escrow, and a refusal in the note of a voided slot, so a wallet
// that loses its disk loses no payment, no receipt and no idempotency key.
package wallet

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Call is a local input: a function that runs in the core's turn, and may use
// its exported methods. Those that need the ledger answer through a callback,
// which must not block either.
type Call func(*Wallet)

// A Wallet is the core of one wallet. Its Effects notify a client.Event for
// each change to a payment, and the *config.Directory at each reload.
type Wallet struct {
	// NeverAutoAccept, if set before the first step, picks by their memos the
	// offers that something else answers.
	NeverAutoAccept func(memo string) bool
	// NotifyOffers, if set before the first step, has each OfferChange notified too.
	NotifyOffers bool

	config  *config.Node
	out     node.Outbox
	now     protocol.Instant
	started protocol.Instant
	postbox *protocol.Postbox
	listing *protocol.Listing

	formerTrust protocol.Trust
	formerUntil protocol.Instant
	stopping    bool

	ledgers *ledgerclient.Set
	home    *ledgerclient.Client
	rebuilt bool   // We have seen every escrow that was held when we started.
	cursor  uint64 // Of the latest change that we have seen.

	market   market
	charters protocol.Chartered // Of the committees that we would use.
	// records has every committee that our ledger knows, trusted or not: a
	// receipt must outlast a change of trust.
	records map[protocol.CommitteeID]*protocol.Committee

	sending
	sweeping
	gate
	receiving
	shares     shares
	counts     counts
	customers  map[string]bool // Accounts beyond the numbered ones that we know to be ours.
	autoAccept map[string]bool // The customers who have chosen.
}

// New returns a wallet that knows only its configuration.
func New(c *config.Node, now protocol.Instant) (*Wallet, error) {
	listing := &protocol.Listing{Issued: now, Trust: c.Trust.Keys()}
	if c.Wallet == nil || c.Self().Role != config.Wallet || len(listing.Trust.Notaries) > protocol.MaxNotaries {
		return nil, fmt.Errorf("%s: a wallet needs that role in the directory, a [wallet] section, and at most %d trusted notaries",
			c.Path, protocol.MaxNotaries)
	}
	listing.Signature = c.Key.Sign(listing.Statement())
	w := &Wallet{
		config: c, now: now, started: now, postbox: protocol.NewPostbox(c.Key), listing: listing,
		charters: protocol.Chartered{}, records: map[protocol.CommitteeID]*protocol.Committee{},
		market: market{inquiries: flow.Limit{PerSecond: 1, Burst: 2 * inquiryCost}, listings: newListings()},
		gate:   gate{window: maxPayments}, sending: newSending(), receiving: newReceiving(), shares: newShares(), counts: newCounts(),
		sweeping: sweeping{loose: map[paymentKey]uint64{}}, customers: map[string]bool{}, autoAccept: map[string]bool{},
	}
	w.ledgers = ledgerclient.NewSet(c.Network, &w.out)
	w.home = w.ledgers.Of(c.Self().Ledger)
	w.home.Watch(protocol.Watch{After: protocol.Present, Held: true, Proofs: true}, w.changed)
	w.survey()
	return w, nil
}

// Step implements node.Core.
func (w *Wallet) Step(now protocol.Instant, from string, input any) {
	w.now, w.began = now, cmp.Or(w.began, now)
	switch m := input.(type) {
	case Call:
		m(w)
	case node.Reload:
		w.reload(m.Config)
	case node.Strain:
		w.strain = m
	}
	p := w.market.peers[from]
	if w.ledgers.Step(now, from, input) || p == nil {
		return
	}
	p.silent = false
	switch m := input.(type) {
	case node.Down:
		w.lost(p)
	case *protocol.Listing:
		w.listed(p, m)
	case *protocol.Inquiry:
		w.inquired(p, m)
	case *protocol.Hearsay:
		w.overheard(p, m)
	case *protocol.Charters:
		w.chartered(p, m)
	case *protocol.Answer:
		w.answered(p, m)
	case *protocol.Progress:
		w.progressed(p, m)

	case *protocol.WatchListing:
		w.out.Send(from, w.listing)
	case *protocol.Charter:
		w.shown(p, *m)
	case *protocol.Invite:
		w.invited(p, m)
	case *protocol.Withdraw:
		w.withdraw(p, m)
	}
}

// Ready implements node.Core.
func (w *Wallet) Ready(now protocol.Instant) node.Effects {
	w.now = now
	w.timeRound()
	w.readListings()
	w.adjust()
	w.wakePayments()
	w.letIn()
	w.foundAhead()
	w.inquire()
	w.attendOffers()
	w.out.WakeAt(coarse(w.paymentTimers.Next()))
	w.out.WakeAt(coarse(w.offerTimers.Next()))
	w.ledgers.Ready(now)
	return w.out.Take()
}

// coarse rounds a time up to 20 ms. Nearly every timer is stale when it falls
// due, and none is worth a wake-up of its own.
func coarse(t protocol.Instant) protocol.Instant {
	const step = 20_000
	return (t + step - 1) / step * step
}

func (w *Wallet) changed(m *protocol.Changes) {
	w.record(m.Charters)
	for i := range m.Escrows {
		e := &m.Escrows[i]
		if n := w.noteOf(e); n != nil {
			w.sent(e, n)
		}
		w.received(e)
	}
	if m.Live && !w.rebuilt {
		w.sweep(&sweep{from: m.Cursor + 1, later: map[paymentKey]bool{}})
		if m.Cursor > 0 { // Otherwise the ledger is new, and nobody has been waiting.
			w.startSlowly()
		}
	}
	w.rebuilt, w.cursor = w.rebuilt || m.Live, m.Cursor
}

// announce tells the front end of a change. A customer resumes from the highest cursor that
// it has seen, so a change that has come before its turn must not move that.
func (w *Wallet) announce(e *protocol.Escrow, view client.Payment) {
	w.out.Notify(client.Event{Cursor: min(e.Cursor, w.home.Cursor()), Payment: view})
}

// Cursor is how far we have followed our ledger.
func (w *Wallet) Cursor() uint64 { return w.cursor }

func (w *Wallet) record(charters []protocol.Charter) {
	for _, c := range charters {
		w.records[c.Committee.ID()] = &c.Committee
		w.charters.Add(c, w.listing.Trust)
	}
}

// surveyTime is how long a starting wallet waits for price lists before it
// routes with those that it has.
const surveyTime = 2 * time.Second

// Serving reports whether the wallet has caught up enough to answer customers.
func (w *Wallet) Serving() bool {
	return w.rebuilt && !w.stopping && (w.market.surveyed || w.now.Sub(w.started).Abs() > surveyTime)
}

func (w *Wallet) knownCustomer(account string) bool {
	n, err := strconv.Atoi(account)
	return w.customers[account] || err == nil && 0 <= n && n < w.config.Wallet.Customers && strconv.Itoa(n) == account
}

// isCustomer finds out whether an account on our ledger is ours to act for.
func (w *Wallet) isCustomer(asker ledgerclient.Party, account string, done func(bool)) {
	if w.knownCustomer(account) {
		done(true)
		return
	}
	w.home.DoFor(w.now, asker, &protocol.GetBalance{Account: account}, func(r *protocol.Reply) {
		if r.Refusal == protocol.OK {
			w.customers[account] = true
		}
		done(r.Refusal == protocol.OK)
	})
}

func (w *Wallet) address(account string) protocol.Address {
	return protocol.Address{Ledger: w.home.Ledger.ID, Account: account}
}
