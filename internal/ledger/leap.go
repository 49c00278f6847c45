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
// In a network with no notaries it has only its callers' clocks, and waits until most of them have reached its time,
// or that has lasted. The constants are for that.
const (
	// maxLeap is believed at once. It is longer than any pause that a ledger's bounds should allow for.
	maxLeap = time.Minute
	// leapRatio lets a longer leap be believed once it has lasted a second for each minute, in case it is the callers who are wrong.
	// That does not hold against a payee who would lose by it.
	leapRatio = 60
	// pollTime is how often the callers are asked.
	pollTime = 3 * TickEvery
	// answerMessages lets a distant party answer, or a near one that shares the replica's clock would always decide.
	// It is a round trip each to find that a link is dead, for TCP, for TLS and for the question.
	answerMessages = 8
	// payeePatience is for a connector whose escrow the leap would refund. It may be down for a while, and still be owed its claim.
	payeePatience = time.Minute
	// horizon is the furthest that a wallet puts an expiry: an hour to the deadline, and the longest lock after it.
	horizon = time.Hour + config.LongestLock
)

var errLeap = errors.New("its clock has leapt ahead, and its callers' clocks have not: put the clock right, or if it is right, restart the replica with --clock-is-right")

// A leapGuard watches a lone replica's clock.
type leapGuard struct {
	vouched  bool             // The operator says that the clock is right at this start.
	started  bool             // It has believed some reading.
	believed protocol.Instant // The latest time that it has believed, aged by ticks.
	ticked   protocol.Instant // What that was after the last tick.
	doubt    *leapDoubt
	drift    drift
}

type leapDoubt struct {
	lasted   time.Duration
	notaries map[string]protocol.Instant // What their clocks last said.

	reached protocol.Instant // By most of the callers' clocks, at the last tick. Only the rest of the leap is in doubt.
	// What the callers' clocks last said: those of the wallet and the holders of accounts, and the rest.
	parties, others map[string]protocol.Instant
	// How long the wallet and each connector count against the leap if they are silent.
	awaited  map[string]time.Duration
	standbys map[string]string           // By connector: the watcher of its account.
	owed     map[string]protocol.Instant // By connector: the last expiry of the universal escrows that are held for it.
	disputed bool                        // Callers have answered, and did not bear it out.
}

// trustsClock reports whether a replica that has applied its whole log may lead with its clock as it is.
func (r *Replica) trustsClock() bool {
	if len(r.ledger.Replicas) > 1 {
		return true
	}
	g := &r.leap
	if g.vouched {
		r.setTimeBack()
	}
	g.believed = max(g.believed, r.book.Now())
	limit := g.believed.Add(maxLeap)
	if r.timekeepers.any {
		limit = g.believed.Add(r.clockSlack())
	} else if d := g.doubt; d != nil {
		margin := maxLeap
		if !r.payeeObjects() {
			margin = max(maxLeap, leapRatio*d.lasted)
		}
		limit = max(g.believed, min(d.reached, r.clock)).Add(margin)
	}
	switch {
	case g.vouched, !g.started && r.book.Now() == 0, r.clock <= limit && !g.drift.excessive:
		g.believe(r.clock)
	case g.doubt == nil:
		r.askTimekeepers()
		g.doubt = &leapDoubt{parties: map[string]protocol.Instant{}, others: map[string]protocol.Instant{}}
	}
	return g.doubt == nil && !r.group.Saving()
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
	r.tickDrift(passed)
	d := g.doubt
	if d != nil && r.timekeepers.any {
		r.tickTimekeepers(d)
		return
	}
	if d == nil || r.clock <= g.believed.Add(maxLeap) {
		return
	}
	if d.awaited == nil {
		d.awaited, d.owed = r.awaitedParties()
		d.standbys = r.standbysOf(d.awaited)
	}
	due := d.lasted%pollTime == 0
	d.reached = d.count()
	overdue := d.lasted >= r.answerTime()
	d.lasted += TickEvery
	if r.clock.Add(-maxLeap) <= d.reached {
		g.believe(r.clock)
		return
	}
	if overdue && len(d.parties)+len(d.others) > 0 && !d.disputed {
		d.disputed = true
		slog.Error(errLeap.Error(), "from", g.believed.Time(), "to", r.clock.Time())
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

// awaitedParties says how long to wait for the wallet and for each connector, and until when each is owed an escrow.
func (r *Replica) awaitedParties() (awaited map[string]time.Duration, owed map[string]protocol.Instant) {
	awaited, owed = map[string]time.Duration{}, map[string]protocol.Instant{}
	for i := range r.directory.Members {
		if name := r.directory.Members[i].Name; name == r.ledger.Wallet || r.hasConnector(name) {
			awaited[name] = r.answerTime()
		}
	}
	for e := range r.book.Held(0) {
		if e.Terms.Mode != protocol.Universal || e.Expiry <= r.leap.believed || !r.hasConnector(e.Payee) {
			continue
		}
		owed[e.Payee] = max(owed[e.Payee], e.Expiry)
		if e.Expiry <= r.clock {
			awaited[e.Payee] = max(payeePatience, r.answerTime())
		}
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
	if expiry <= r.leap.believed || d.lasted >= horizon {
		return false
	}
	clock, answered := d.parties[payee]
	if !answered {
		clock, answered = d.others[d.standbys[payee]]
	}
	if !answered {
		return d.lasted < d.awaited[payee]
	}
	return clock < min(expiry, r.clock.Add(-maxLeap))
}

// standbysOf names the watcher of each party's account, if it has one.
func (r *Replica) standbysOf(parties map[string]time.Duration) map[string]string {
	standbys := map[string]string{}
	for name := range parties {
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
func (d *leapDoubt) count() protocol.Instant {
	clocks := slices.Collect(maps.Values(d.parties))
	for name, patience := range d.awaited {
		_, answered := d.parties[name]
		standbyClock, standbyAnswered := d.others[d.standbys[name]]
		switch {
		case answered:
		case d.lasted < patience:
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

func (r *Replica) hearClock(from string, clock protocol.Instant) {
	d := r.leap.doubt
	if d != nil && r.timekeepers.any {
		r.hearTimekeeper(d, from, clock)
		return
	}
	if d == nil {
		return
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
