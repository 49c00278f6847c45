package ledger

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// With no notary, nothing tells a short leap of a lone replica's clock from a real stop and a connector that lies.
// To believe either could rob somebody, and to wait would let the liar run out others' claims. So the replica serves with both
// times. The log has the earlier, so nothing is refunded too soon, and a claim is paid only if it is timely by the later too.

// A lag is the earlier time. It is at most maxLeap behind the one that the leapGuard believes.
type lag struct {
	sure protocol.Instant // A time that no connector disputed, plus the uptime since. Zero if there are other clocks to ask.

	clocks map[string]protocol.Instant // What the callers' last said. Nil unless the replica's own is in doubt.
	lasted time.Duration
	owed   map[string]bool // For each connector, whether a universal escrow is held for it.
}

// lagTime is the time for the log.
func (r *Replica) lagTime(now protocol.Instant) protocol.Instant {
	if r.lag.sure == 0 || now <= r.lag.sure.Add(r.clockSlack()) {
		return now
	}
	return min(now, max(r.lag.sure, r.leap.boot.now(), r.leap.believed.Add(-maxLeap)).Add(r.clockSlack()))
}

// between reports whether a command is timely by the log and late by the clock, and so cannot be judged yet.
func (l *leader) between(command wire.Value) bool {
	logTime := l.lagTime(l.now)
	if logTime == l.now {
		return false
	}
	p, _ := command.(*protocol.Prepare)
	if claim, ok := command.(*protocol.Claim); ok && l.book.Holds(claim.Escrow) {
		p = &l.book.HeldEscrow(claim.Escrow).Prepare
	}
	return p != nil && logTime < p.Expiry && p.Expiry <= l.now
}

// startLag takes the time that a start is sure of.
func (r *Replica) startLag(vouched bool) {
	if r.lag.sure != 0 || r.timekeepers.any {
		return
	}
	if r.lag.sure = max(r.book.Now(), r.leap.boot.now()); vouched || r.lag.sure == 0 {
		r.lag.sure = r.clock
	}
	r.tickLag(0)
}

func (r *Replica) tickLag(passed time.Duration) {
	g := &r.lag
	if r.timekeepers.any || g.sure == 0 {
		*g = lag{}
		return
	}
	g.sure = g.sure.Add(passed)
	if r.clock <= g.sure.Add(r.clockSlack()) {
		if r.clock < g.sure.Add(-r.clockSlack()) {
			g.sure = r.clock // It has been put back, so that time may have been wrong though nobody disputed it.
		}
		*g = lag{sure: g.sure}
		return
	}
	if g.clocks == nil {
		g.clocks = map[string]protocol.Instant{}
	}
	if g.lasted%pollTime == 0 {
		r.askConnectors()
	}
	g.lasted += TickEvery
	if behind := r.judgeLag(); behind != nil && g.lasted%time.Minute == 3*time.Second {
		slog.Error("the ledger's time lags, and so do its refunds, since some connectors have not confirmed its clock after a stop or a leap: "+
			"put the wrong clocks right, or if the replica's is right, restart it with --clock-is-right", "connectors", behind, "lag", r.clock.Sub(r.lagTime(r.clock)))
	}
}

func (r *Replica) askConnectors() {
	owed := map[string]bool{}
	for _, name := range r.listeners() {
		if name != r.ledger.Wallet {
			owed[name] = false
			r.out.Send(name, &protocol.Echo{})
		}
	}
	for e := range r.book.Held(0) {
		if _, connector := owed[e.Payee]; connector && e.Terms.Mode == protocol.Universal {
			owed[e.Payee] = true
		}
	}
	r.lag.owed = owed
}

func (r *Replica) hearLag(from string, clock protocol.Instant) {
	if _, connector := r.lag.owed[from]; connector {
		r.lag.clocks[from] = clock
		r.judgeLag()
	}
}

// judgeLag goes on to the time that every connector has reached, but for silent ones that are owed nothing. It names those that are behind.
func (r *Replica) judgeLag() (behind []string) {
	g, reached := &r.lag, r.clock
	for _, name := range slices.Sorted(maps.Keys(g.owed)) {
		clock, answered := g.clocks[name]
		if (answered || g.owed[name] || g.lasted < r.answerTime()) && clock.Add(r.clockSlack()) < r.clock {
			behind, reached = append(behind, name), min(reached, clock)
		}
	}
	if g.sure = max(g.sure, min(reached, r.leap.believed)); behind == nil && r.leap.doubt == nil {
		*g = lag{sure: g.sure}
		r.noteBoot()
	}
	return behind
}

// awaitsConnectors reports whether to hear them before leading. While nobody is owed, that costs no claim, and keeps the dates right.
func (r *Replica) awaitsConnectors() bool {
	g := &r.lag
	return r.leader == nil && len(g.clocks) < len(g.owed) && g.lasted < r.answerTime() && !slices.Contains(slices.Collect(maps.Values(g.owed)), true)
}
