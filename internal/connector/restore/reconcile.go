// Package restore is a connector's part when a ledger has been restored. It reads the connector's hops from all its
// ledgers, and has each that is missing on that one put back. It needs nothing that the ledgers cannot show again: the
// restored ledger asks until it is told that all is done, so a connector that restarts, even with no disk, begins anew.
package restore

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// lookEvery is the time between looks at the payments that are still under way.
	lookEvery = 500 * time.Millisecond
	// replayAgain is how long an origin has to answer. It may have restarted.
	replayAgain = 2 * time.Second
	// maxSilences is how often we repeat replays to another ledger's wallet. It must not keep the restored one shut.
	maxSilences = 3
	// logEvery is the time between words of what a pass is waiting for.
	logEvery = 10 * time.Second
	// atOnce is how many payments under way are looked into together.
	atOnce = 256
	// maxWatched bounds the hops that an audit remembers. Beyond it, each look is a whole pass. Any
	// ledger can ask, and can make up hops without end, so one on which we do not trade gets far less.
	maxWatched, maxWatchedForStranger = 1 << 20, 1 << 12
	// After the first few, a ledger can have us read all our hops again only once in eraSeconds.
	eraSeconds, eraBurst = 30, 10
)

// A Trader is what reconciling needs of its connector.
type Trader interface {
	// Traded names the ledgers on which it has, or had, a pair.
	Traded() []string
	// Forgotten names the others on which an earlier run may have had one.
	Forgotten() []string
	// PastPrices also says how long before its incoming escrow a payout's price may have been agreed.
	PastPrices() (_ Prices, agreedFor time.Duration)
	// Unpaid tells of a payment that it has paid out, and that reconciling has not paid it for. The fate is what the ledger does about that.
	Unpaid(restored string, b *protocol.Break, fate string)
	// Repaid takes that back, since the ledger's operator has made it good.
	Repaid(restored string, b *protocol.Break)
}

// A Reconciler answers restored ledgers for one connector.
type Reconciler struct {
	Signatures localcopy.Signatures // Of our universal payouts.

	config  *config.Node
	trader  Trader
	out     *node.Outbox
	ledgers *ledgerclient.Set
	postbox *protocol.Postbox
	trails  *trail.Sealer
	now     protocol.Instant

	audits  map[string]*audit // By the restored ledger.
	debtors []*debtor
	eras    flow.Limit
	tag     uint64
}

// New returns one that has been asked nothing.
func New(c *config.Node, t Trader, out *node.Outbox, ledgers *ledgerclient.Set, postbox *protocol.Postbox) *Reconciler {
	return &Reconciler{
		config: c, trader: t, out: out, ledgers: ledgers, postbox: postbox, audits: map[string]*audit{},
		trails: trail.NewSealer(c.Key, c.Held()), eras: flow.Limit{PerSecond: 1, Burst: eraBurst * eraSeconds},
	}
}

// Reload adopts a new configuration.
func (r *Reconciler) Reload(c *config.Node) { r.config, r.trails = c, trail.NewSealer(c.Key, c.Held()) }

// Step takes every input of the connector, before its ledgers' clients do.
func (r *Reconciler) Step(now protocol.Instant, from string, input any) {
	r.now = now
	switch m := input.(type) {
	case *protocol.Reconcile:
		if r.config.Network.Is(from, config.Replica) {
			r.asked(r.config.Network.Member(from).Ledger, m)
		}
	case localcopy.Done:
		m()
	case *protocol.Disclaim:
		for _, a := range r.audits {
			a.disclaimed(from, m)
		}
	case *protocol.Replayed:
		for _, a := range r.audits { // Only one has the tag.
			if sent := a.replays[m.Tag]; sent != nil && sent.to == from {
				if sent.hop != nil {
					sent.hop.unread = m.Unread
				}
				if sent.prices != nil {
					*sent.prices = m.Prices
				}
				a.replayed(m.Tag)
			}
		}
	}
}

func (r *Reconciler) asked(ledger string, m *protocol.Reconcile) {
	a := r.audits[ledger]
	if a != nil && a.outdated() {
		a.abandon()
		a = nil
	}
	if a != nil && (a.ask.Era != m.Era || a.abandoned) {
		// A ledger that lies could name a new era in every message. So the work for the last must end first, and is only cut short.
		a.abandon()
		if a.busy > 0 || !r.eras.Allow(r.now, ledger, eraSeconds) {
			return
		}
		a = nil
	}
	if a == nil {
		slog.Warn("a ledger has been restored, so the payments that it may have lost are checked", "ledger", ledger, "lost_since", m.Kept.Time())
		a = &audit{Reconciler: r, ledger: ledger, replays: map[uint64]*replay{}, silences: map[string]int{}, unproven: map[place]bool{}}
		a.awaited, a.passed, a.watching = map[string]int{}, map[string]uint64{}, map[place]*hop{}
		a.sought = map[protocol.PaymentID]bool{}
		r.audits[ledger], r.tag = a, max(r.tag, uint64(r.now)) // An answer to an earlier process must match no tag.
	}
	a.step(m)
}

// An audit is the work for one era of one ledger. Its first pass is over all the hops since the loss began, and
// each later one over those that are new. Between passes it looks again and again at those that were still under way.
type audit struct {
	*Reconciler
	ledger    string
	ask       protocol.Reconcile // The latest.
	abandoned bool

	passes      int
	round       uint64 // In which the latest pass began.
	busy        int    // Requests and replays that have no answer.
	awaited     map[string]int
	replays     map[uint64]*replay
	silences    map[string]int    // By wallet.
	passed      map[string]uint64 // The cursor up to which each ledger's settled hops have been read.
	watched     []*hop
	watching    map[place]*hop              // The same.
	overflowed  bool                        // Some did not fit.
	sought      map[protocol.PaymentID]bool // The signatures that we have looked for on our disk,
	seeking     int                         // and how many of those searches are under way.
	untraced    untraced
	unproven    map[place]bool   // The hops for which there is only a forgotten ledger's word,
	doubted     []string         // and the ledgers that had too many.
	provisional bool             // Our report rests on a hop whose payer may not have looked yet.
	last        bool             // Everybody had when the latest pass began.
	looked      protocol.Instant // When the latest pass or look began,
	logged      protocol.Instant // and when we last said that it goes on.
	reported    *protocol.Reconciled
}

// step is the only timer, since the ledger asks several times a second.
func (a *audit) step(m *protocol.Reconcile) {
	a.ask = *m
	switch {
	case a.busy > 0:
		a.repeatReplays()
		a.logWait()
	case a.passes == 0 || a.round != m.Round || m.Heard && a.provisional:
		a.pass()
	case a.now.Sub(a.looked).Abs() < lookEvery:
	case a.overflowed:
		a.overflowed = false
		clear(a.passed)
		a.pass()
	case len(a.watched) > 0:
		a.look()
	default:
		a.reported = nil // The ledger would not ask if it had our report.
		a.report()
	}
}

func (a *audit) logWait() {
	if a.now.Sub(max(a.logged, a.looked)).Abs() >= logEvery {
		a.logged = a.now
		slog.Warn(`a restored ledger is waiting for our report, which needs an answer from every ledger: bring back any that is down, or have it expelled, or have the restored one's operator run "relay ledger waive"`,
			"ledger", a.ledger, "waiting_for", slices.Sorted(maps.Keys(a.awaited)))
	}
}

func (a *audit) abandon() {
	a.abandoned = true
	for _, tag := range slices.Sorted(maps.Keys(a.replays)) {
		a.replayed(tag)
	}
}

// reaches reports whether a ledger is the restored one, or one that we chose. Any other may be named only by a stranger's letter.
func (a *audit) reaches(ledger string) bool {
	l := a.config.Network.Ledger(ledger)
	return l != nil && !l.Expelled && (ledger == a.ledger || slices.Contains(a.trader.Traded(), ledger))
}

// trades reports whether we can have had a hop on the restored ledger.
func (a *audit) trades() bool { return slices.Contains(a.trader.Traded(), a.ledger) }

func (a *audit) reached() []string {
	all := slices.Sorted(slices.Values(append([]string{a.ledger}, a.trader.Traded()...)))
	return slices.DeleteFunc(slices.Compact(all), func(ledger string) bool { return !a.reaches(ledger) })
}

func (a *audit) pass() {
	a.passes++
	a.round, a.looked = a.ask.Round, a.now
	if a.last = a.ask.Heard; a.last && a.provisional {
		a.provisional, a.untraced = false, untraced{}
		clear(a.passed)
	}
	all := join(a.matchUntraced)
	for _, ledger := range a.scanned() {
		a.scan(ledger, a.passed[ledger], all.part())
		if a.passes == 1 && a.reaches(ledger) && (ledger != a.ledger || !a.ask.Open) {
			a.takeBack(ledger, protocol.Hash{})
		}
	}
	all.end()
}

// scan looks into a ledger's hops. The held ones come first, so that one which settles in between is seen twice and not missed.
func (a *audit) scan(ledger string, passed uint64, done func()) {
	a.scanFrom(ledger, nil, protocol.ReadHops{Account: a.config.Name, Held: true}, passed, done)
}

// scanFrom takes one page at a time, and is given the era of the one before.
func (a *audit) scanFrom(ledger string, was *protocol.EraID, m protocol.ReadHops, passed uint64, done func()) {
	a.read(ledger, m, func(page *protocol.Hops) {
		era := a.ledgers.Of(ledger).Era()
		if was != nil && *was != era { // A hop that had settled may be held again, among those that we have passed.
			a.scan(ledger, passed, done)
			return
		}
		next, more := m, page.More
		next.From = page.Next
		if m.Held && !more {
			next, more = protocol.ReadHops{Account: m.Account, From: protocol.Present, Since: a.ask.Since}, true
		}
		checks := join(func() {
			if more {
				a.scanFrom(ledger, &era, next, passed, done)
			} else {
				done()
			}
		})
		if !m.Held && page.More && page.Next < m.From { // The ledger may have left out all that it looked at.
			more, a.passed[ledger] = page.Next > passed, max(a.passed[ledger], page.Next)
		}
		for i := range page.Hops {
			e := &page.Hops[i]
			ends := !m.Held && (e.Cursor <= passed || ledgerclient.EndsSearch(&e.Escrow, a.ask.Since))
			if !m.Held && !ends && !ledgerclient.MayDateFrom(&e.Escrow, a.ask.Since) {
				continue
			}
			if ends || !a.admits(ledger, e) {
				more = false
				break
			}
			if !m.Held {
				a.passed[ledger] = max(a.passed[ledger], e.Cursor)
			}
			// We are both when a route takes two of our pairs in a row.
			if e.Payee == a.config.Name {
				a.check(a.hopAt(place{ledger, e.ID, true}), e, page, checks.part())
			}
			if e.Payer == a.config.Name {
				a.check(a.hopAt(place{ledger, e.ID, false}), e, page, checks.part())
			}
		}
		checks.end()
	})
}

func (a *audit) hopAt(p place) *hop { return cmp.Or(a.watching[p], &hop{place: p}) }

// watch has a hop checked again at the next look.
func (a *audit) watch(h *hop) {
	switch {
	case a.watching[h.place] != nil:
	case len(a.watched) >= maxWatched, len(a.watched) >= maxWatchedForStranger && !a.trades():
		a.overflowed = true
	default:
		a.watching[h.place], a.watched = h, append(a.watched, h)
	}
}

// look checks the hops that were under way again.
func (a *audit) look() {
	due := a.watched
	a.watched, a.looked = nil, a.now
	clear(a.watching)
	a.lookAt(due)
}

func (a *audit) lookAt(due []*hop) {
	if len(due) == 0 {
		a.matchUntraced()
		return
	}
	now := due[:min(len(due), atOnce)]
	checks := join(func() { a.lookAt(due[len(now):]) })
	for _, h := range now {
		done := checks.part()
		a.find(h.ledger, h.id, a.ask.Began, func(e *protocol.Evidence, page *protocol.Hops) {
			if e == nil {
				done() // Its own ledger has been restored, and will ask in turn.
			} else {
				a.check(h, e, page, done)
			}
		})
	}
	checks.end()
}

func (a *audit) report() {
	if len(a.doubted) > 0 {
		return
	}
	m := protocol.Reconciled{Era: a.ask.Era, Round: a.round, Finished: len(a.watched) == 0 && a.seeking == 0 && !a.overflowed && !a.provisional}
	m.Provisional = a.provisional
	if a.reported == nil || *a.reported != m {
		a.reported, a.looked = &m, a.now
		a.do(a.ledger, new(m), func(*protocol.Reply) {})
	}
}

// await counts an answer that the audit needs, and returns what takes it. The last to come ends the pass or the look.
func (a *audit) await(from string, then func()) (answered func()) {
	a.busy++
	a.awaited[from]++
	return func() {
		if !a.abandoned {
			then()
		}
		a.busy--
		if a.awaited[from]--; a.awaited[from] == 0 {
			delete(a.awaited, from)
		}
		if a.busy == 0 && !a.abandoned {
			a.report()
		}
	}
}

func (a *audit) do(ledger string, request wire.Value, done func(*protocol.Reply)) {
	var reply *protocol.Reply
	answered := a.await(ledger, func() { done(reply) })
	a.ledgers.Of(ledger).DoFor(a.now, ledgerclient.Party{Member: "reconciling " + a.ledger}, request, func(r *protocol.Reply) {
		reply = r
		answered()
	})
}

// read gives an empty page if we have no account there.
func (a *audit) read(ledger string, m protocol.ReadHops, done func(*protocol.Hops)) {
	a.do(ledger, &m, func(r *protocol.Reply) {
		page, ok := r.Body.(*protocol.Hops)
		if r.Refusal == protocol.Unavailable {
			a.abandon()
			return
		}
		if r.Refusal == protocol.Archived || r.Refusal == protocol.TooOld { // We make no report, and begin again when we are next asked.
			slog.Error("a restored ledger's payments cannot be checked until a ledger's operator brings old volumes back to its archive",
				"restored", a.ledger, "archive_of", ledger, "since", a.ask.Since.Time())
			a.abandon()
			return
		}
		if !ok {
			page = new(protocol.Hops)
		}
		// A ledger is believed only about its own slots.
		page.Hops = slices.DeleteFunc(slices.Clone(page.Hops), func(e protocol.Evidence) bool { return e.ID != e.On(ledger) })
		done(page)
	})
}

// find gives nil for an empty slot.
func (a *audit) find(ledger string, id protocol.EscrowID, deadline protocol.Instant, done func(*protocol.Evidence, *protocol.Hops)) {
	a.read(ledger, protocol.ReadHops{Account: a.config.Name, Escrow: &id, Since: deadline}, func(page *protocol.Hops) {
		if len(page.Hops) == 0 || page.Hops[0].ID != id {
			done(nil, page)
		} else {
			done(&page.Hops[0], page)
		}
	})
}

// A replay is a stub on its way to its origin.
type replay struct {
	*protocol.Replay
	to       string
	sent     protocol.Instant
	answered func()
	hop      *hop                    // If its origin is the restored ledger's wallet.
	prices   *[]protocol.TaggedPrice // Where those go, if it asks for them.
}

func (a *audit) wallet() string { return a.config.Network.Ledger(a.ledger).Wallet }

// replay waits for the restored ledger's wallet however long that takes. Any other has a few tries, and is not waited for again.
func (a *audit) replay(origin string, m *protocol.Replay, done func()) {
	a.tag++
	m.Tag = a.tag
	a.out.Send(origin, m)
	if a.silences[origin] >= maxSilences {
		done()
		return
	}
	a.replays[m.Tag] = &replay{m, origin, a.now, a.await(origin, done), nil, nil}
}

func (a *audit) repeatReplays() {
	silent := map[string]bool{}
	for _, tag := range slices.Sorted(maps.Keys(a.replays)) {
		switch r := a.replays[tag]; {
		case a.silences[r.to] >= maxSilences:
			a.replayed(tag)
		case a.now.Sub(r.sent).Abs() >= replayAgain:
			r.sent, silent[r.to] = a.now, r.to != a.wallet()
			a.out.Send(r.to, r.Replay)
		}
	}
	for origin, foreign := range silent {
		if foreign {
			a.silences[origin]++
		}
	}
}

func (a *audit) replayed(tag uint64) {
	if r := a.replays[tag]; r != nil {
		delete(a.replays, tag)
		r.answered()
	}
}

// A group runs something once all its parts are done.
type group struct {
	left int
	then func()
}

func join(then func()) *group { return &group{1, then} }

// part returns what to call when one more part is done.
func (g *group) part() func() {
	g.left++
	return g.end
}

// end says that there are no more parts.
func (g *group) end() {
	if g.left--; g.left == 0 {
		g.then()
	}
}
