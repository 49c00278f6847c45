package delivery

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A connector that stays away may have carried a payment which its sender's ledger has lost. The last hop has the order's stub too,
// so this file takes that back to its origin, as the connector would. Until we report, that ledger lets no old key pay.

// replayAgain is how long an origin has to answer. It may have restarted.
const replayAgain = 2 * time.Second

// An errand is that work for one era of one ledger. It has one page of our history under way at a time.
type errand struct {
	audit
	origin   string
	began    protocol.EraID   // Our own ledger's, when the pass did.
	restored protocol.Instant // When a restore began that era, if one did.
	next     uint64           // Where the pass goes on. Zero before it has begun.
	read     bool             // It has come to its end.
	unproven bool             // It has met a payment whose key cannot be shown.
	replays  map[uint64]*protocol.Replay
	sent     protocol.Instant
}

// AskedForStubs is the only timer, as Asked is. It is told the restored ledger's wallet.
func (c *Checker) AskedForStubs(ledger, origin string, m *protocol.Reconcile) {
	e := c.errands[ledger]
	if e != nil && e.busy > 0 || c.eras.Wait(c.now, ledger, 0) > 0 {
		return
	}
	if e == nil || e.ask.Era != m.Era {
		if !c.eras.Allow(c.now, ledger, eraSeconds) {
			return
		}
		e = &errand{audit: audit{Checker: c, ledger: ledger, ask: *m}, origin: origin, replays: map[uint64]*protocol.Replay{}}
		c.errands[ledger], c.tag = e, max(c.tag, uint64(c.now)) // An answer to an earlier process must match no tag.
	}
	switch {
	case len(e.replays) > 0:
		e.repeat()
	case e.next != 0:
		e.proceed()
	case c.now.Sub(e.looked).Abs() >= lookEvery:
		e.begin()
	}
}

// Replayed takes an origin's answer.
func (c *Checker) Replayed(origin string, m *protocol.Replayed) {
	for _, e := range c.errands { // Only one has the tag.
		if sent := e.replays[m.Tag]; sent != nil && e.origin == origin {
			if delete(e.replays, m.Tag); m.Unread {
				e.cannotShow(sent.Terms.ID())
			}
			e.proceed()
		}
	}
}

// begin waits until no payment from before the restore can still arrive in our history.
func (e *errand) begin() {
	e.looked, e.began = e.now, e.ledgers.Of(e.home).Era()
	e.do(e.home, &protocol.GetBreaks{}, func(r *protocol.Reply) {
		own, ok := r.Body.(*protocol.Breaks)
		if !ok {
			return
		}
		waits := own.Began.Add(customer.MaxDeadline) >= e.ask.Since && e.mayGetBack(own)
		e.EachHeldSince(e.ask.Began.Add(slack), func(string) { waits = true })
		if !waits {
			e.next, e.read, e.unproven = protocol.Present, false, false
			if e.restored = own.Began; own.Began.Add(customer.MaxDeadline) >= e.ask.Since {
				e.replayFrozen(own)
			}
		}
	})
}

// replayFrozen takes a page of our own ledger's breaks. A last hop that is in doubt may have been paid, or may be by the suspense
// account, so its origin must hold the key. These come before the history, where one that ends meanwhile is found.
func (e *errand) replayFrozen(own *protocol.Breaks) {
	for _, b := range own.Breaks {
		if b.Frozen() {
			e.step(&protocol.ReadHops{Account: b.Payee, Escrow: &b.Escrow, Since: e.ask.Since}, func(r *protocol.Reply) {
				switch page, _ := ledgerclient.Found[protocol.Hops](r); {
				case r.Refusal == protocol.NotAuthorized: // It pays a connector.
				case page == nil || len(page.Hops) != 1:
					e.cannotShow(b.Payment)
				case e.theirs(&page.Hops[0].Escrow):
					e.show(page)
				}
			})
		}
	}
	if own.More {
		last := &own.Breaks[len(own.Breaks)-1]
		e.step(&protocol.GetBreaks{After: last.ID()}, func(r *protocol.Reply) {
			if next, ok := r.Body.(*protocol.Breaks); ok {
				e.replayFrozen(next)
			} else {
				e.cannotShow(last.Payment)
			}
		})
	}
}

// theirs reports whether a hop is of a payment that the restored ledger's wallet made before that restore.
func (e *errand) theirs(last *protocol.Escrow) bool {
	return e.origin != "" && last.Route.Origin == e.origin && last.PreparedAt <= e.ask.Began.Add(slack)
}

// mayGetBack reports whether our own ledger may have lost a last hop of which the restored one has not heard.
// If one connector is gone, whoever paid it has the hop before. Between two, nobody else can read that.
func (e *errand) mayGetBack(own *protocol.Breaks) bool {
	connectors := slices.DeleteFunc(slices.Clone(own.Unfinished), func(name string) bool { return name == e.ledgers.Of(e.home).Ledger.Wallet })
	awaited := func(name string) bool { return !slices.Contains(own.Away, name) && !slices.Contains(own.Waived, name) }
	return !own.Open || len(connectors) > 1 || slices.ContainsFunc(connectors, awaited)
}

// proceed reads another page, or ends the pass, once the last has been answered.
func (e *errand) proceed() {
	switch {
	case e.busy > 0 || len(e.replays) > 0 || e.next == 0:
	case e.began != e.ledgers.Of(e.home).Era():
		e.next = 0
	case !e.read:
		e.readPage()
	case !e.unproven:
		e.do(e.ledger, &protocol.Reconciled{Era: e.ask.Era, Provisional: true}, func(*protocol.Reply) {})
	case e.now.Sub(e.looked).Abs() >= time.Minute: // Its volume, or its origin's key, may be back.
		e.next = 0
	}
}

func (e *errand) readPage() {
	e.eras.Charge(e.now, e.ledger, 1)
	e.step(&protocol.History{From: e.next, Backward: true, Limit: customer.PageSize, Since: e.ask.Since}, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Page)
		if !ok {
			slog.Error("our ledger cannot show what our customers have received, so a restored ledger keeps old keys in doubt", "ledger", e.ledger, "refusal", r.Refusal)
			e.read, e.unproven = true, true
			return
		}
		e.next, e.read = max(page.Next, 1), !page.More
		for i := range page.Escrows {
			last := &page.Escrows[i]
			if ledgerclient.EndsSearch(last, e.ask.Since) {
				e.read = true
				break
			}
			doubted := last.State == protocol.Refunded && last.Terms.Mode == protocol.Universal && last.PreparedAt <= e.restored && e.restored <= last.SettledAt
			if e.theirs(last) && (last.State == protocol.Executed || doubted) && ledgerclient.MayDateFrom(last, e.ask.Since) {
				e.replay(last)
			}
		}
	})
}

// replay reads a last hop again, since a history leaves out its evidence.
func (e *errand) replay(last *protocol.Escrow) {
	payment := last.Terms.ID()
	e.step(&protocol.ReadHops{Account: last.Payee, Escrow: new(last.ID), Since: last.Terms.Deadline}, func(r *protocol.Reply) {
		page, _ := ledgerclient.Found[protocol.Hops](r)
		if page == nil || len(page.Hops) != 1 {
			e.cannotShow(payment)
			return
		}
		e.show(page)
	})
}

// show sends a page's one hop to its origin, with its proof unless it is in doubt.
func (e *errand) show(page *protocol.Hops) {
	hop := &page.Hops[0]
	paid := hop.State == protocol.Executed
	if !paid && !hop.InDoubt {
		return
	}
	if len(hop.Route.Stub) == 0 || paid && hop.Acceptance == nil || hop.Terms.Mode == protocol.Atomic && (hop.Certificate == nil || len(page.Charters) == 0) {
		e.cannotShow(hop.Terms.ID())
		return
	}
	e.tag++
	m := &protocol.Replay{Tag: e.tag, Terms: hop.Terms, Stub: hop.Route.Stub}
	if paid {
		m.Proof = &protocol.Execution{Acceptance: *hop.Acceptance, Certificate: hop.Certificate}
	}
	if len(page.Charters) > 0 {
		m.Charter = &page.Charters[0]
	}
	e.replays[m.Tag], e.sent = m, e.now
	e.Send(e.origin, m)
}

// step is a read of our ledger, after which the pass goes on.
func (e *errand) step(read wire.Value, done func(*protocol.Reply)) {
	e.busy++
	e.ledgers.Of(e.home).DoFor(e.now, ledgerclient.Party{Member: "reconciling " + e.ledger}, read, func(r *protocol.Reply) {
		done(r)
		if e.busy--; e.eras.Wait(e.now, e.ledger, 0) == 0 {
			e.proceed()
		}
	})
}

func (e *errand) repeat() {
	if e.now.Sub(e.sent).Abs() >= replayAgain {
		e.sent = e.now
		for _, tag := range slices.Sorted(maps.Keys(e.replays)) {
			e.Send(e.origin, e.replays[tag])
		}
	}
}

func (e *errand) cannotShow(payment protocol.PaymentID) {
	if !e.unproven {
		slog.Error("a payment that our customer has received does not show its order, so its sender's restored ledger keeps old keys in doubt", "ledger", e.ledger, "payment", payment)
	}
	e.unproven = true
}
