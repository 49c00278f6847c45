// Package wallet acts for one provider's customers. It is the core, and only dispatches:
// package send makes their payments, package receive takes those made to them, and package
// market knows the other firms and finds routes. Package api puts the core on HTTP.
package wallet

import (
	"cmp"
	"fmt"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/receive"
	"example.com/relay/internal/wallet/restore/delivery"
	"example.com/relay/internal/wallet/restore/lost"
	"example.com/relay/internal/wallet/restore/replay"
	"example.com/relay/internal/wallet/send"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// A Call is a local input: a function that runs in the core's turn, and may use
// its exported methods. Those that need the ledger answer through a callback,
// which must not block either.
type Call func(*Wallet)

// A Wallet is the core of one wallet. Its Effects notify an *Event for
// each change to a payment, and the *config.Directory at each reload.
type Wallet struct {
	// Webhooks, if set before the first step, says how those are faring.
	Webhooks func() client.WebhookStatus
	// Bank likewise says how its core is.
	Bank     func() client.BankStatus
	OwnMoney func() map[string]int64

	config   *config.Node
	out      node.Outbox
	stopping bool
	began    protocol.Instant // Of this round. Zero until it has had an input.

	ledgers  *ledgerclient.Set
	home     *customer.Home
	rows     *state.Store
	start    start
	rebuilt  bool   // We have seen every escrow of our customers' own that was held when we started.
	cursor   uint64 // We have seen every change up to this,
	furthest uint64 // and none beyond this.
	place    *Place // The last that was notified.
	marking  marking
	heard    uint64

	market   *market.Market
	sender   *send.Sender
	receiver *receive.Receiver
	replays  *replay.Desk
	arrivals *delivery.Checker
}

// New returns a wallet that knows only its configuration.
func New(c *config.Node, now protocol.Instant) (*Wallet, error) {
	if c.Wallet == nil || c.Self().Role != config.Wallet || len(c.Trust.Keys().Notaries) > protocol.MaxNotaries {
		return nil, fmt.Errorf("%s: a wallet needs that role in the directory, a [wallet] section, and at most %d trusted notaries",
			c.Path, protocol.MaxNotaries)
	}
	w, postbox := &Wallet{config: c}, protocol.NewPostbox(c.Key)
	postbox.SetKeys(c.Key, c.Held())
	w.ledgers = ledgerclient.NewSet(c.Network, &w.out)
	w.home = customer.NewHome(c, w.ledgers.Of(c.Self().Ledger), &w.out)
	w.rows = state.New(rowSettings(c), w.home, &w.out)
	w.home.OnEra = w.eraBegan
	if w.market = market.New(c, &w.out, now); c.Partnered() {
		w.market.Open() // It makes few links at first, and its customers are waiting to pay.
	}
	w.sender = send.New(c, &w.out, w.home, w.ledgers, w.market, w.rows)
	w.replays = replay.New(c.Self().Ledger, w.ledgers, &w.out, w.sender.Restores)
	w.replays.Bank = postings{w}
	w.replays.Refunded = w.sender.LostRefund
	w.arrivals = delivery.New(c.Self().Ledger, w.ledgers, struct {
		*send.Sender
		*lost.Judge
	}{w.sender, w.sender.Restores})
	w.receiver = receive.New(c, &w.out, w.home, w.market, postbox, w.rows)
	w.arrivals.Send, w.arrivals.EachHeldSince = w.out.Send, w.receiver.EachHeldSince
	w.receiver.Untaken, w.receiver.Ordered = w.untaken, w.sender.Slots.Details
	w.market.Payee, w.market.Payer = w.sender.ExpectToPay, postbox.Expect
	w.equip(c)
	w.sender.Originals, w.sender.Claim, w.sender.PaidOut = w.receiver.Received, w.claimFor, w.replays.PaidOut
	w.sender.WhenSynced, w.sender.ToldRefunded = w.replays.Signatures.WhenSynced, w.replays.ToldRefunded
	w.sender.EndedMeanwhile = func(e *protocol.Escrow) {
		w.replays.Signatures.Note(w.home.Client, e, e.Terms.ID())
		w.replays.NoteEnd(e)
	}
	w.setTime(now)
	return w, nil
}

// equip has the core serve whatever its configuration puts in front of it.
func (w *Wallet) equip(c *config.Node) {
	w.receiver.NotifyOffers = c.Webhook != nil || c.Wallet.OpenPayments
	w.home.NotifyOutcomes = w.receiver.NotifyOffers || c.Bank != nil
	if c.Wallet.OpenPayments {
		w.receiver.NeverAutoAccept = func(memo string) bool { return strings.HasPrefix(memo, customer.BillPrefix) }
	}
	if c.Bank != nil {
		w.home.Pooled, w.home.Screens = c.Bank.Pools, c.Bank.Screen
		w.market.ListConfirms()
	}
}

func (w *Wallet) setTime(now protocol.Instant) {
	w.home.SetTime(now)
	w.rows.SetTime(now)
	w.market.SetTime(now)
	w.sender.SetTime(now)
	w.replays.SetTime(now)
	w.receiver.SetTime(now)
	w.arrivals.SetTime(now)
}

// Step implements node.Core.
func (w *Wallet) Step(now protocol.Instant, from string, input any) {
	w.setTime(now)
	w.began = cmp.Or(w.began, now)
	switch input.(type) {
	case Call, *protocol.Answer:
	default:
		w.sender.Submit()
	}
	switch m := input.(type) {
	case Call:
		w.sender.Serving(w.Serving())
		m(w)
	case node.Crowding:
		w.market.Machine = m
	case node.Leisure:
		w.receiver.Leisure(m)
	case node.Strain:
		w.receiver.Strain(m)
		w.market.Strain(m)
	case market.ListingsKept:
		w.market.Kept(m)
	case localcopy.Done:
		m()
	case node.Reload:
		w.reload(m.Config)
	case *protocol.Listing:
		w.market.ListedAtHome(from, m)
		if p := w.market.Peer(from); p != nil && p.Role == config.Wallet && p.Lost() {
			w.sender.WantSpares(from)
		}
	case *protocol.WatchListing:
		w.market.WatchedAtHome(from)
	case *protocol.Reconcile:
		if w.rebuilt && w.config.Network.Is(from, config.Replica) {
			w.asked(w.config.Network.Member(from).Ledger, m)
		}
	case *protocol.Replay:
		if m.Prices && w.config.Network.Is(from, config.Connector) {
			w.out.Send(from, &protocol.Replayed{Tag: m.Tag, Prices: w.sender.Restores.Prices(from, &m.Terms, m.Stub)})
		} else if paid := m.Proof != nil && !m.Refunded && m.First == nil; w.config.Network.Is(from, config.Connector) || paid && w.config.Network.Is(from, config.Wallet) {
			w.replays.Take(now, from, m)
		}
	case *protocol.Replayed:
		w.arrivals.Replayed(from, m)
	case *protocol.Reply, *protocol.Changes:
		w.heard++
	case *protocol.Signed:
		w.signed(from, m)
	case node.Down:
		if w.config.Network.Is(from, config.Wallet) {
			w.claimFor(from, w.sender.TakeSpares(from))
		}
	case *protocol.Stuck:
		if w.config.Network.Is(from, config.Connector) {
			w.replays.Stuck(from, m)
		}
	}
	w.ledgers.Step(now, from, input)
	p := w.market.Peer(from)
	if p != nil {
		if _, down := input.(node.Down); down && w.market.Unlink(p) {
			w.sender.Lost(p)
		}
		w.market.Step(p, input)
		w.receiver.Step(p, input)
	}
	w.sender.Step(p, input)
}

// Ready implements node.Core.
func (w *Wallet) Ready(now protocol.Instant) node.Effects {
	w.setTime(now)
	w.receiver.RoundBegan(cmp.Or(w.began, now))
	w.began = 0
	w.goOnStarting(now)
	w.market.ListStanding(w.receiver.AllAutomatic(), w.receiver.NoneAutomatic())
	w.market.Beat(w.home.AnswerBeat())
	w.market.ReadListings()
	w.out.WakeAt(coarse(w.sender.Ready()))
	w.market.Ready()
	if w.Serving() { // By now its peers have had time to bring its directory up to date.
		w.receiver.Sweep()
	}
	w.out.WakeAt(coarse(w.receiver.Ready()))
	w.receiver.Serving(w.TakesAnswers())
	w.keepMarks()
	w.replays.Signatures.Ready(now, &w.out)
	w.replays.Refunds.Ready(now, &w.out)
	w.rows.Ready()
	w.watchWhenDue(now)
	w.sender.Serving(w.Serving())
	w.sender.Submit()
	w.ledgers.Ready(now)
	w.notifyPlace()
	return w.out.Take()
}

// coarse rounds a time up to 20 ms. Nearly every timer is stale when it falls
// due, and none is worth a wake-up of its own.
func coarse(t protocol.Instant) protocol.Instant {
	const step = 20_000
	return (t + step - 1) / step * step
}

func (w *Wallet) changed(m *protocol.Changes) {
	w.start.shown = w.start.shown || m.Live || len(m.Escrows) > 0
	w.market.Record(m.Charters)
	w.receiver.Showing(m)
	defer w.receiver.Showing(nil)
	for i := range w.home.InTurn(m.Escrows) {
		w.sender.Expect(warm.Next(m.Escrows, i))
		w.receiver.Expect(warm.Next(w.home.Payments(), i))
		w.market.Busy()
		e := &m.Escrows[i]
		w.furthest = max(w.furthest, e.Cursor)
		w.replays.Changed(e, w.home.Payments()[i])
		w.sender.Changed(e)
		w.receiver.PaymentChanged(e, w.home.Payments()[i])
	}
	if m.Live && !w.rebuilt {
		w.rebuilt = true
		w.sender.CaughtUp(m.Cursor)
		w.receiver.CaughtUp()
	}
	if m.Complete() {
		w.receiver.SeenAll()
	}
	w.cursor, w.furthest = m.Cursor, max(w.furthest, m.Cursor)
	w.sender.Followed(m.Cursor)
}

// untaken tells of an executed escrow that is no payment to our customers, unless it is one of theirs.
func (w *Wallet) untaken(e *protocol.Escrow) {
	if !w.sender.Made(e) {
		w.home.Announce(e, customer.Transfer(w.home.Ledger.ID, e))
	}
}

func (w *Wallet) reload(c *config.Node) {
	w.config = c
	w.ledgers.SetDirectory(c.Network)
	w.home.Reload(c)
	w.rows.Reload(rowSettings(c))
	w.sender.Reload(c)
	w.receiver.Reload(c)
	for _, gone := range w.market.Reload(c) {
		w.sender.Lost(gone)
	}
	w.out.Notify(c.Network)
}

// Cursor is how far we have followed our ledger, and told of what we saw.
func (w *Wallet) Cursor() uint64 { return min(w.cursor, w.home.BeforeHolds()) }

// Furthest is the highest cursor that we have seen. It is beyond Cursor while the ledger sends changes ahead of their turn.
func (w *Wallet) Furthest() uint64 { return w.furthest }

// Serving reports whether the wallet has caught up enough to answer customers.
func (w *Wallet) Serving() bool {
	return w.TakesAnswers() && w.rebuilt && w.receiver.Recalled() && w.market.Surveyed()
}

// Heard counts the replies and changes that have come from ledgers.
func (w *Wallet) Heard() uint64 { return w.heard }

// TakesAnswers reports whether it has caught up enough to take answers to offers. Those have deadlines, and need nobody's prices, nor any other escrow.
func (w *Wallet) TakesAnswers() bool {
	return (w.rebuilt || w.start.fenced) && w.rows.Serving() && !w.stopping
}

// Quiesce stops taking customers' calls, and reports whether every payment under way has ended.
func (w *Wallet) Quiesce() bool {
	w.stopping = true
	w.receiver.Serving(false)
	return w.sender.Idle() && w.home.Pending() == 0 && w.receiver.Idle() && !w.replays.Signatures.Behind() && !w.replays.Refunds.Behind()
}
