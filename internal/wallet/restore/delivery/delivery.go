// Package delivery is a wallet's part when another ledger has been restored. It checks that each payment which its customers
// made to that ledger has still reached its receiver, and lists a break there for any that has not. Nobody else can: the
// ledger has forgotten the payment, and a connector that has been paid gains by keeping quiet.
// A universal payment that was refunded here while that ledger was lost may have been paid there, so it is listed as in doubt.
//
// It keeps nothing. The restored ledger asks until it is told that all is checked, so a wallet that restarts begins anew.
package delivery

import (
	"log/slog"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// slack is far more than two ledgers' times differ by.
	slack = 10 * time.Second
	// lookEvery is the time between looks at whether more customers may have been charged.
	lookEvery = time.Second
	// A ledger can make restores up. So after the first few, it earns a new reading of our history
	// only once in eraSeconds, and each further page of that once a second.
	eraSeconds, eraBurst = 3600, 10
)

// Orders is what a Checker needs to know of the wallet's own payments.
type Orders interface {
	// Delivery returns the break to list if a first hop's payment has not reached its receiver, or nil unless that is on a ledger.
	Delivery(first *protocol.Escrow, ledger string) *protocol.Break
	// UnderWayTo counts the payments to a ledger that were locked by some time, and have not ended.
	UnderWayTo(ledger string, by protocol.Instant) int
}

// A Checker answers restored ledgers for one wallet.
type Checker struct {
	// These two must be set before it is AskedForStubs.
	Send          func(to string, m wire.Value)
	EachHeldSince func(protocol.Instant, func(account string))

	home    string
	ledgers *ledgerclient.Set
	orders  Orders
	now     protocol.Instant
	audits  map[string]*audit  // By the restored ledger.
	errands map[string]*errand // Likewise.
	eras    flow.Limit
	tag     uint64
}

// New returns one for the wallet of a ledger.
func New(home string, ledgers *ledgerclient.Set, orders Orders) *Checker {
	return &Checker{
		home: home, ledgers: ledgers, orders: orders, audits: map[string]*audit{}, errands: map[string]*errand{},
		eras: flow.Limit{PerSecond: 1, Burst: eraBurst * eraSeconds},
	}
}

// SetTime begins a step or a round.
func (c *Checker) SetTime(now protocol.Instant) { c.now = now }

// An audit is the work for one era of one ledger. Each of its passes reads what our ledger has settled since the last.
type audit struct {
	*Checker
	ledger string
	ask    protocol.Reconcile
	busy   int // Requests that have no answer.
	looked protocol.Instant
	doubts int    // How much might still charge a customer when the latest pass began. It is -1 before the first.
	passed uint64 // The cursor up to which our history has been read.
	// unsettled are the payments that the ledger could neither show nor list as breaks. It is not told that all is checked while there are any.
	unsettled []delivery
	warned    protocol.Instant
}

type delivery struct {
	*protocol.Break
	deadline protocol.Instant
}

// Asked is the only timer, since a restored ledger asks several times a second. The wallet must know of all its held escrows by now.
func (c *Checker) Asked(ledger string, m *protocol.Reconcile) {
	a := c.audits[ledger]
	if a != nil && (a.busy > 0 || c.now.Sub(a.looked).Abs() < lookEvery) {
		return
	}
	if c.eras.Wait(c.now, ledger, 0) > 0 {
		return
	}
	if a == nil || a.ask.Era != m.Era {
		if !c.eras.Allow(c.now, ledger, eraSeconds) {
			return
		}
		a = &audit{Checker: c, ledger: ledger, ask: *m, doubts: -1}
		c.audits[ledger] = a
	}
	a.looked = c.now
	again := a.unsettled
	a.unsettled = nil
	for _, d := range again {
		a.check(d, func() {})
	}
	a.do(c.home, &protocol.GetBreaks{}, func(r *protocol.Reply) {
		if own, ok := r.Body.(*protocol.Breaks); ok {
			a.look(own)
		}
	})
}

// Changed takes any escrow of our ledger's. One that is put back need not change what look counts, as when its connector stays away.
func (c *Checker) Changed(e *protocol.Escrow) {
	if e.State != protocol.Executed || len(c.audits) == 0 {
		return
	}
	for _, a := range c.audits {
		if e.PreparedAt <= a.ask.Began.Add(slack) && e.Cursor > a.passed {
			a.doubts = -1
		}
	}
}

// look begins a pass if a customer may have been charged since the last.
func (a *audit) look(own *protocol.Breaks) {
	doubts := a.orders.UnderWayTo(a.ledger, a.ask.Began.Add(slack))
	// Our own ledger may have lost the same payments, and have yet to get them back.
	if own.Began.Add(customer.MaxDeadline) >= a.ask.Since {
		doubts += len(own.Awaited) + len(own.Unfinished)
		for i := range own.Breaks {
			if b := &own.Breaks[i]; !b.Closed && b.By == a.ledgers.Of(a.home).Ledger.Wallet || own.More { // Nobody else's can charge a customer.
				doubts++
			}
		}
	}
	if doubts == 0 || doubts != a.doubts {
		a.doubts = doubts
		a.read(protocol.Present, a.passed, a.ledgers.Of(a.home).Era())
	}
}

// read checks one page at a time, from the latest back to a cursor. The pass began in an era of our ledger's.
func (a *audit) read(from, until uint64, era protocol.EraID) {
	a.do(a.home, &protocol.History{From: from, Backward: true, Limit: customer.PageSize, Since: a.ask.Since}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if !ok {
			a.doubts, a.passed = -1, until
			return
		}
		more, left := page.More, 1
		checked := func() {
			if left--; left == 0 && more {
				a.eras.Charge(a.now, a.ledger, 1)
				a.read(page.Next, until, era)
			} else if left == 0 && a.doubts == 0 && len(a.unsettled) == 0 && a.busy == 1 && a.ledgers.Of(a.home).Era() == era {
				a.do(a.ledger, &protocol.Reconciled{Era: a.ask.Era, Finished: true}, func(*protocol.Reply) {})
			}
		}
		for i := range page.Escrows {
			e := &page.Escrows[i]
			if e.SettledAt < a.ask.Since || e.Cursor <= until {
				more = false
				break
			}
			a.passed = max(a.passed, e.Cursor)
			doubted := a.ask.LeftInDoubt(e)
			if !doubted && (e.State != protocol.Executed || e.PreparedAt > a.ask.Began.Add(slack)) {
				continue
			}
			if b := a.orders.Delivery(e, a.ledger); b != nil {
				if doubted {
					b.Kind = protocol.InDoubt
				}
				left++
				a.check(delivery{b, e.Terms.Deadline}, checked)
			}
		}
		checked()
	})
}

// check lists a break unless its hop has executed. The ledger ends the break if that happens later.
func (a *audit) check(b delivery, done func()) {
	a.do(a.ledger, &protocol.Probe{Escrow: b.Escrow, Payment: b.Payment, Deadline: b.deadline}, func(r *protocol.Reply) {
		s, refusal := ledgerclient.Found[protocol.Sighting](r)
		if refusal != protocol.OK {
			a.putOff(b, "a restored ledger cannot show whether it has a payment that our customer was charged for", refusal)
			done()
			return
		}
		if s != nil && s.Found && s.State == protocol.Executed && s.Payee == b.Payee && s.Amount >= b.Amount {
			done()
			return
		}
		a.do(a.ledger, b.Break, func(r *protocol.Reply) {
			if r.Refusal != protocol.OK && r.Refusal != protocol.AlreadyExecuted && (r.Refusal != protocol.NotFound || b.Kind != protocol.InDoubt) {
				a.putOff(b, "a restored ledger lacks a payment that our customer was charged for, and will not list a break", r.Refusal)
			}
			done()
		})
	})
}

// putOff has a payment checked again at the next look. It logs one a minute.
func (a *audit) putOff(b delivery, why string, refusal protocol.Refusal) {
	if a.unsettled = append(a.unsettled, b); a.now.Sub(a.warned).Abs() >= time.Minute {
		a.warned = a.now
		slog.Error(why, "ledger", a.ledger, "payment", b.Payment, "amount", b.Amount, "refusal", refusal)
	}
}

func (a *audit) do(ledger string, request wire.Value, done func(*protocol.Reply)) {
	a.busy++
	a.ledgers.Of(ledger).DoFor(a.now, ledgerclient.Party{Member: "reconciling " + a.ledger}, request, func(r *protocol.Reply) {
		done(r)
		a.busy--
	})
}
