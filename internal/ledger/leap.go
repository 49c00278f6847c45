package ledger

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// The time in the log does not go back, so a clock that is ahead costs an outage as long as its error. A lone replica has
// no peer's clock to ask. So it does not lead with a time that it cannot account for, by its log and its machine's uptime,
// until notaries have confirmed it (timekeepers.go). It cannot go on with the old time meanwhile: after a real pause
// that would make late claims timely.
//
// In a network with no notaries it has only its callers' clocks. A long leap then waits for every connector that could lose by it,
// and until most callers have reached its time, or that has lasted. The constants are for that.
const (
	// maxLeap causes no wait, only a lag (lag.go). It is longer than any pause that a ledger's bounds should allow for.
	maxLeap = time.Minute
	// leapRatio lets a longer leap be believed once it has lasted a second for each minute, in case it is the callers who are wrong.
	// That does not hold against a payee who would lose by it.
	leapRatio = 60
	// pollTime is how often the callers are asked.
	pollTime = 3 * TickEvery
	// answerMessages lets a distant party answer, or a near one that shares the replica's clock would always decide.
	// It is a round trip each to find that a link is dead, for TCP, for TLS and for the question.
	answerMessages = 8
	// horizon is the furthest that a wallet puts an expiry: an hour to the deadline, and the longest lock after it.
	horizon = time.Hour + config.LongestLock
)

var errLeap = errors.New("its clock has leapt ahead, and its callers have not confirmed that: put the clock right, or if it is right, restart the replica with --clock-is-right")

// A leapGuard watches a lone replica's clock.
type leapGuard struct {
	vouched  bool             // The operator says that the clock is right at this start.
	started  bool             // It has believed some reading.
	believed protocol.Instant // The latest time that it has believed, aged by ticks.
	ticked   protocol.Instant // What that was after the last tick.
	doubt    *leapDoubt
	drift    drift
	boot     bootClock
}

type leapDoubt struct {
	lasted   time.Duration
	notaries map[string]protocol.Instant // What their clocks last said.
	trips    map[string]trip

	reached protocol.Instant // By most of the callers' clocks, at the last tick. Only the rest of the leap is in doubt.
	// What the callers' clocks last said: those of the wallet and the holders of accounts, and the rest.
	parties, others map[string]protocol.Instant

	awaited  []string                    // The wallet and the connectors, who count against the leap until they have had time to answer.
	standbys map[string]string           // By connector: the watcher of its account.
	owed     map[string]protocol.Instant // By connector: the last expiry of the universal escrows that are held for it.
	disputed bool                        // Callers have had time to answer, and did not bear it out.
}

// trustsClock reports whether a replica that has applied its whole log may lead with its clock as it is.
func (r *Replica) trustsClock() bool {
	if !r.group.Alone() {
		return true
	}
	g := &r.leap
	if g.vouched {
		r.setTimeBack()
	}
	r.startLag(g.vouched)
	g.believed = max(g.believed, r.book.Now())
	if r.clock > g.believed.Add(r.clockSlack()) {
		g.believed = max(g.believed, min(g.boot.now(), r.clock))
	}
	switch {
	case g.vouched, !g.started && r.book.Now() == 0, r.clock <= g.believed.Add(r.clockSlack()) && !g.drift.excessive && !g.drift.slewed:
		g.believe(r.clock)
	case g.doubt == nil:
		r.beginDoubt()
	}
	if g.doubt != nil && !r.timekeepers.any && r.callersAllowLeap() {
		g.drift = drift{}
		g.believe(r.clock)
	}
	return g.doubt == nil && !r.group.Saving() && !r.awaitsConnectors()
}

func (r *Replica) beginDoubt() {
	d := &leapDoubt{parties: map[string]protocol.Instant{}, others: map[string]protocol.Instant{}}
	r.leap.doubt = d
	if r.timekeepers.any {
		r.askTimekeepers()
		return
	}
	d.awaited, d.owed = r.awaitedParties()
	d.standbys = r.standbysOf(d.awaited)
}

// callersAllowLeap is the rule for a network with no notaries.
func (r *Replica) callersAllowLeap() bool {
	d := r.leap.doubt
	return r.clock <= r.lag.sure.Add(maxLeap) || !r.payeeObjects() && r.clock.Add(-max(maxLeap, leapRatio*d.lasted)) <= max(r.leap.believed, d.reached)
}

func (g *leapGuard) believe(now protocol.Instant) {
	g.vouched, g.started, g.believed, g.doubt = false, true, max(g.believed, now), nil
}

// setTimeBack undoes a wrong time in the log, as far as is safe. Callers have been told that escrows were
// too late, and may have acted on that. It stays true of every one that a wallet with a right clock can have sent.
func (r *Replica) setTimeBack() {
	if to := r.clock.Add(horizon); to < r.book.Now() {
		slog.Warn("setting the ledger's time back: it takes escrows again once that time has come", "from", r.book.Now().Time(), "to", to.Time())
		r.book.SetBack(to)
		r.group.Save() // No entry says this, so none may follow until a checkpoint does.
	}
}

// tickLeap polls the callers' clocks, if the time that the machine has counted does not explain a leap.
func (r *Replica) tickLeap(passed time.Duration) {
	g := &r.leap
	passed = cmp.Or(passed, TickEvery)
	// What it has come to believe since the last tick may be the same pause, which must not take it beyond its clock.
	g.believed = min(g.believed.Add(passed), max(g.ticked.Add(passed), g.believed.Add(TickEvery), r.clock))
	g.ticked = g.believed
	r.tickLag(passed)
	r.tickDrift(passed)
	d := g.doubt
	if d != nil && r.timekeepers.any {
		r.tickTimekeepers(d)
		return
	}
	if d == nil {
		return
	}
	due := d.lasted%pollTime == 0
	overdue := d.lasted >= r.answerTime()
	d.reached = d.count(overdue)
	d.lasted += TickEvery
	for _, clocks := range []map[string]protocol.Instant{d.parties, d.others} {
		for name := range clocks {
			clocks[name] = clocks[name].Add(TickEvery) // Or near and distant payees might never agree at one instant.
		}
	}
	if overdue && !d.disputed && !r.callersAllowLeap() && (len(d.parties)+len(d.others) > 0 || r.payeeObjects()) {
		d.disputed = true
		payees := slices.DeleteFunc(slices.Sorted(maps.Keys(d.owed)), func(payee string) bool { return !r.objects(payee) })
		slog.Error(errLeap.Error(), "from", g.believed.Time(), "to", r.clock.Time(), "connectors_that_could_lose", payees)
	}
	if !due {
		return
	}
	r.greetListeners()
	for _, name := range slices.Sorted(maps.Keys(r.greeted)) {
		r.out.Send(name, &protocol.Echo{})
	}
}

func (r *Replica) answerTime() time.Duration {
	return max(pollTime, answerMessages*r.ledger.Bounds().Message)
}

// awaitedParties names the wallet and the connectors, and says until when each is owed an escrow.
func (r *Replica) awaitedParties() (awaited []string, owed map[string]protocol.Instant) {
	awaited, owed = r.listeners(), map[string]protocol.Instant{}
	for e := range r.book.Held(0) {
		if e.Terms.Mode != protocol.Universal || e.Expiry <= r.lag.sure || !r.hasConnector(e.Payee) {
			continue
		}
		owed[e.Payee] = max(owed[e.Payee], e.Expiry)
	}
	return awaited, owed
}

// payeeObjects reports whether the leap would cut short the escrow of a connector that disputes it, or may yet.
func (r *Replica) payeeObjects() bool {
	for payee := range r.leap.doubt.owed {
		if r.objects(payee) {
			return true
		}
	}
	return false
}

// objects is payeeObjects for one connector. That one may lie, and may have made the escrow itself. So the objection ends
// once the time that we have counted reaches the expiry, or any expiry that a wallet can have set.
func (r *Replica) objects(payee string) bool {
	d := r.leap.doubt
	expiry := d.owed[payee]
	if expiry <= r.lag.sure || d.lasted >= horizon {
		return false
	}
	clock, answered := d.parties[payee]
	if !answered {
		clock = d.others[d.standbys[payee]]
	}
	return clock < min(expiry, r.clock.Add(-maxLeap))
}

// standbysOf names the watcher of each party's account, if it has one.
func (r *Replica) standbysOf(parties []string) map[string]string {
	standbys := map[string]string{}
	for _, name := range parties {
		if holders := r.book.Holders(name); holders != nil {
			if watcher := r.directory.Identified(holders.Watcher); watcher != nil {
				standbys[name] = watcher.Name
			}
		}
	}
	return standbys
}

// count returns the latest time that most of the callers' clocks have reached. A party that may yet answer has reached none.
// A standby speaks for a connector that stays silent, but does not cut the wait short: it may share the replica's clock.
// Any member may call, so the others count only if none of the ledger's own parties has answered.
func (d *leapDoubt) count(overdue bool) protocol.Instant {
	clocks := slices.Collect(maps.Values(d.parties))
	for _, name := range d.awaited {
		_, answered := d.parties[name]
		standbyClock, standbyAnswered := d.others[d.standbys[name]]
		switch {
		case answered:
		case !overdue:
			clocks = append(clocks, 0)
		case standbyAnswered:
			clocks = append(clocks, standbyClock)
		}
	}
	if len(clocks) == 0 {
		clocks = slices.Collect(maps.Values(d.others))
	}
	if len(clocks) == 0 {
		return 0
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}

func (r *Replica) hearClock(from string, m *protocol.Echo) {
	clock := m.Clock
	r.hearLag(from, clock)
	d := r.leap.doubt
	if d != nil && r.timekeepers.any {
		r.hearTimekeeper(d, from, m)
		return
	}
	if d == nil {
		return
	}
	if m := r.directory.Member(from); m != nil {
		from = m.Principal() // Neither of a firm's two nodes can become active until we serve.
	}
	// The operator is no party: its commands mostly run on the replica's own machine, and just when the ledger does not answer.
	if from == r.ledger.Wallet || r.book.Holders(from) != nil {
		d.parties[from] = clock
	} else {
		d.others[from] = clock
	}
}

// forgetClock is for a caller that has gone. A payee's objection stands, or its restart would leave the vote to the wallet.
func (r *Replica) forgetClock(caller string) {
	d := r.leap.doubt
	if d == nil {
		return
	}
	for payee := range d.owed {
		if (caller == payee || caller == d.standbys[payee]) && r.objects(payee) {
			return
		}
	}
	delete(d.parties, caller)
	delete(d.others, caller)
}

// clockDoubt says why the clock keeps callers waiting, or is nil. With no notary and no caller in touch, the first to come will settle it.
func (r *Replica) clockDoubt() error {
	switch d := r.leap.doubt; {
	case d != nil && r.timekeepers.any:
		return errUnconfirmedTime
	case d != nil && d.disputed:
		return errLeap
	}
	return nil
}
