// Package customer has what a wallet's parts share about its customers: the ledger
// that holds their accounts, and the words in which they are refused.
package customer

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/receipt"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// MaxDeadline is how far ahead a payment's deadline may be.
	MaxDeadline = time.Hour
	// PageSize is how many escrows we read from our ledger's history at once.
	PageSize = 200
	// MaxChores is how many chores of one kind a round does before it looks for new input.
	MaxChores = 256
	// MaxReading bounds reads apart from orders. A customer that cannot learn what became
	// of its orders sends them again.
	MaxReading = 4096
	// remembered bounds the accounts that we know without asking, since a ledger may have a hundred million. Any other costs one read.
	remembered = 1 << 18
)

// Gone reports whether a caller has stopped waiting for its answer.
type Gone func() bool

// Home is the client of the wallet's own ledger, and what we know of the accounts there.
type Home struct {
	*ledgerclient.Client
	NotifyOutcomes bool // Announce also notifies an Outcome, where a payment has ended.
	// Pooled, if set before the first step, picks the accounts whose payments need an Approval.
	Pooled  func(account string) bool
	Screens bool // Every other account's need one too, though nothing is reserved for them.

	out       *node.Outbox
	now       protocol.Instant
	numbered  int                          // The accounts from 0 up to this are ours.
	customers flow.Recent[string, finding] // Accounts that we have lately found to be ours.
	watched   map[string]bool              // Those of them that we only watch.
	reading   flow.Room                    // Reads that our ledger has yet to answer.
	unread    []uint64                     // During InTurn: the lowest cursor of the changes still to come, for each number of those.
	holds     []*hold                      // By cursor. The first has not been released.
}

// A hold is a change that we have seen, and cannot announce yet.
type hold struct {
	cursor   uint64
	released bool
}

// NewHome wraps the client of the wallet's ledger.
func NewHome(c *config.Node, ledger *ledgerclient.Client, out *node.Outbox) *Home {
	return &Home{
		Client: ledger, out: out, numbered: c.Wallet.Customers,
		customers: flow.Recent[string, finding]{Size: remembered}, watched: map[string]bool{}, reading: flow.Room{Size: MaxReading},
	}
}

// SetTime begins a step or a round.
func (h *Home) SetTime(now protocol.Instant) { h.now = now }

// Now is the time of this step or round.
func (h *Home) Now() protocol.Instant { return h.now }

// Request is Do at that time.
func (h *Home) Request(body wire.Value, done func(*protocol.Reply)) { h.Do(h.now, body, done) }

// Reload adopts a new configuration.
func (h *Home) Reload(c *config.Node) { h.numbered = c.Wallet.Customers }

// Announce tells the front end of a change.
func (h *Home) Announce(e *protocol.Escrow, view client.Payment) {
	h.Tell(e, &Event{Event: client.Event{Payment: view}})
}

// Tell is Announce for an event that has all but its cursor, and must not be changed afterwards. A customer resumes
// from the highest cursor that it has seen, so a change that has come before its turn must not move that.
func (h *Home) Tell(e *protocol.Escrow, news *Event) {
	news.Cursor, news.Change = h.cursorOf(e), e.Cursor
	if e.State != protocol.Prepared && !news.Payment.State.Final() { // The same change may end the payment for its receiver, who has yet to be told.
		news.Cursor = min(news.Cursor, max(e.Cursor, 1)-1)
	}
	h.out.Notify(news)
	if h.NotifyOutcomes && news.Payment.State.Final() {
		h.out.Notify(Outcome{Cursor: e.Cursor, Payment: news.Whole()})
	}
}

// Event is what Announce tells.
func (h *Home) Event(e *protocol.Escrow, view client.Payment) client.Event {
	return client.Event{Cursor: h.cursorOf(e), Payment: view}
}

func (h *Home) cursorOf(e *protocol.Escrow) uint64 { return min(e.Cursor, h.Cursor(), h.BeforeHolds()) }

// An Event is news of a payment. Its receipt is written only by whoever needs it.
type Event struct {
	client.Event
	Receipt *receipt.Draft
	Change  uint64 // The cursor that it has in the ledger's history.
}

// Whole returns the payment with its receipt, if it has one.
func (e *Event) Whole() client.Payment {
	p := e.Payment
	if e.Receipt != nil {
		p.Receipt = e.Receipt.JSON()
	}
	return p
}

// An Outcome is a payment that has ended, with the cursor that it has in the ledger's history.
type Outcome client.Event

// HoldCursor keeps announcements from moving a customer's cursor up to a change, until release is called.
func (h *Home) HoldCursor(e *protocol.Escrow) (release func()) {
	held := &hold{cursor: e.Cursor}
	i, _ := slices.BinarySearchFunc(h.holds, held, func(a, b *hold) int { return cmp.Compare(a.cursor, b.cursor) })
	h.holds = slices.Insert(h.holds, i, held)
	return func() {
		held.released = true
		for len(h.holds) > 0 && h.holds[0].released {
			h.holds = h.holds[1:]
		}
	}
}

// InTurn yields the places of a batch of changes. The stream's cursor is past them all already, and what
// came ahead of its turn may be told before them. So each holds the cursor until its own turn.
func (h *Home) InTurn(changes []protocol.Escrow) iter.Seq[int] {
	return func(yield func(int) bool) {
		lowest := protocol.Present
		for i := len(changes) - 1; i > 0; i-- {
			lowest = min(lowest, changes[i].Cursor)
			h.unread = append(h.unread, lowest)
		}
		for i := 0; i < len(changes) && yield(i); i++ {
			h.unread = h.unread[:max(len(h.unread)-1, 0)]
		}
		h.unread = h.unread[:0]
	}
}

// BeforeHolds is the last cursor that HoldCursor and InTurn allow.
func (h *Home) BeforeHolds() uint64 {
	last := protocol.Present
	if len(h.unread) > 0 {
		last = max(h.unread[len(h.unread)-1], 1) - 1
	}
	if len(h.holds) > 0 {
		last = min(last, max(h.holds[0].cursor, 1)-1)
	}
	return last
}

// A finding is what our ledger has shown of one of our accounts.
type finding uint8

const (
	unseen finding = iota
	open
	closed
)

// Numbered reports whether an account is among so many that a ledger began with.
func Numbered(account string, customers int) bool {
	n, err := strconv.Atoi(account)
	return err == nil && 0 <= n && n < customers && strconv.Itoa(n) == account
}

// Knows reports whether we know, without asking, that an account is ours to act for. A numbered one may have been closed unseen, so an answer needs IsCustomer.
func (h *Home) Knows(account string) bool {
	found := h.customers.Get(account)
	return found == open || found == unseen && Numbered(account, h.numbered) || h.InPool(account)
}

// SeenOpen is Knows without that doubt.
func (h *Home) SeenOpen(account string) bool {
	return h.customers.Get(account) == open || h.InPool(account)
}

// Learn notes that our ledger has shown us an account.
func (h *Home) Learn(account string) {
	if !h.InPool(account) { // A pool has names without end.
		h.customers.Put(account, open)
	}
}

// LearnFrom is Learn for a reply to GetBalance, which also says whether we only watch the account, and whether it is closed.
func (h *Home) LearnFrom(account string, reply wire.Value) {
	h.Learn(account)
	switch b, ok := reply.(*protocol.Balance); {
	case ok && b.Watched:
		h.watched[account] = true
	case ok && b.Standing == protocol.Closed: // A sender would blame us for a yes that its ledger then belies.
		h.customers.Put(account, closed)
	}
}

// NewEra forgets what an earlier one showed of the accounts.
func (h *Home) NewEra() { h.customers = flow.Recent[string, finding]{Size: remembered} }

// Watches reports whether we know that we may read an account, and not spend from it.
func (h *Home) Watches(account string) bool { return h.watched[account] }

// IsCustomer finds out whether an account on our ledger is open and ours to act for, or why not.
func (h *Home) IsCustomer(asker ledgerclient.Party, account string, done func(protocol.Refusal)) {
	if h.SeenOpen(account) {
		done(protocol.OK)
		return
	}
	h.DoFor(h.now, asker, &protocol.GetBalance{Account: account}, func(r *protocol.Reply) {
		if r.Refusal == protocol.OK {
			h.LearnFrom(account, r.Body)
		}
		if r.Refusal == protocol.OK && !h.Knows(account) {
			done(protocol.UnknownAccount)
		} else {
			done(r.Refusal)
		}
	})
}

// Address is that of an account on our ledger.
func (h *Home) Address(account string) protocol.Address {
	return protocol.Address{Ledger: h.Ledger.ID, Account: account}
}

// Account reads the address of an account on our ledger.
func (h *Home) Account(address string) (string, *client.Error) {
	return AccountOn(h.Ledger.ID, address)
}

// AccountOn is Account for a wallet of that ledger.
func AccountOn(ledger, address string) (string, *client.Error) {
	a, err := protocol.ParseAddress(address)
	if err != nil {
		return "", Refuse(protocol.Malformed, "%v", err)
	}
	if a.Ledger != ledger {
		return "", Refuse(protocol.UnknownAccount, "this wallet serves %s, not %s", ledger, a.Ledger)
	}
	return a.Account, nil
}

// Read asks our ledger something about an account, and passes on a reply of the right kind.
func Read[R wire.Value, T any](h *Home, address string, ask func(account string) wire.Value, done Answer[T], use func(R)) {
	var none T
	account, refusal := h.Account(address)
	if refusal != nil && address != "" {
		done(none, refusal)
		return
	}
	if !h.reading.Fits(account, 1) {
		done(none, Explain(protocol.Busy, ""))
		return
	}
	h.reading.Take(account, 1)
	request := ask(account)
	h.Do(h.now, request, func(r *protocol.Reply) {
		h.reading.Free(account, 1)
		if body, ok := r.Body.(R); ok {
			use(body)
		} else if _, ofKey := request.(*protocol.Find); ofKey && r.Refusal == protocol.Unavailable {
			done(none, Refuse(r.Refusal, KeyInDoubt))
		} else {
			done(none, Explain(r.Refusal, ""))
		}
	})
}

// KeyInDoubt is why a ledger that is serving calls a key unavailable.
const KeyInDoubt = "after a restore or an upgrade of the ledger, it is not yet known what became of this key: repeat the order later"

// Updated is when an escrow last changed.
func Updated(e *protocol.Escrow) time.Time { return max(e.PreparedAt, e.SettledAt).Time() }

// Ask is Do at the present time, or DoInEra for a command. It notes what that does to an account.
func (h *Home) Ask(body wire.Value, done func(*protocol.Reply)) {
	if !protocol.Fenced(body) {
		h.Do(h.now, body, done)
		return
	}
	h.DoInEra(h.now, body, func(r *protocol.Reply) {
		if m, ok := body.(*protocol.Administer); ok {
			h.administered(m, r)
		}
		done(r)
	})
}

func (h *Home) administered(m *protocol.Administer, r *protocol.Reply) {
	switch {
	case r == nil || r.Refusal != protocol.OK:
	case m.Act == protocol.CloseAccount:
		h.customers.Put(m.Account, closed)
	case m.Act == protocol.OpenAccount:
		h.customers.Delete(m.Account)
	}
}
