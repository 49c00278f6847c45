package replication

import (
	"log/slog"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A leader whose disk, line, processor or machine is slow holds up all its ledger's payments, and is never silent for long enough to be replaced.
// So it counts the time that it has wasted, which is what a follower would have saved, and hands over once that mounts up.
// Where all are slow, nobody would save any. Nothing in this file bears on safety.

const (
	// A leader hands over once it has wasted mostWaste, less a third of the time that has passed. One stall counts for half at most.
	// Time beyond that in a sync is not forgiven either, and a very long one counts for two thirds. Or the longest would never mount up.
	mostWaste = 500 * time.Millisecond
	// It wastes time if it takes twice what a follower would, and a margin. That for the line and the processor
	// leaves room for a sound leader's rounds at its top rate, of which an idle follower knows nothing.
	diskMargin, paceMargin = 40 * time.Millisecond, 120 * time.Millisecond
	// A replica that waits for a CPU while it follows would wait for so many in each round if it led.
	waitsPerRound = 25

	// After a sign of trouble the replicas time each other for inquiryTicks.
	inquiryTicks                   = 20
	leastPulseGap, longestPulseGap = 2 * TickEvery, 15 * TickEvery
	// A leader on a crowded machine asks so often whether a follower has a better one.
	crowdedPulseGap = 5 * time.Second
	// A flood follows the lead. So for excuseTicks after one replica has handed over for its pace, the next blames the load.
	excuseTicks = 600
	// usualMemory is the time over which a slow commit becomes usual, and no sign of trouble.
	usualMemory = 4 * time.Second
)

type laggard struct {
	strain       time.Duration
	crowding     node.Crowding
	wasted       time.Duration
	unloadedTick int // When it last had no long beat.
	tickAt       protocol.Instant
	late         time.Duration // How late its ticks have lately been.

	syncAt   protocol.Instant // When the sync under way began, or zero if it has none of this leader's entries.
	syncedAt protocol.Instant // When the last one ended.

	awaited     uint64 // The entry that is being timed, or zero.
	awaitedAt   protocol.Instant
	usualCommit time.Duration

	pulsedAt                protocol.Instant
	inquiryTick, excuseTick int // When each ends.
	// Until heirTick a replica that was handed the lead by a slow one, or tried to hand it on, keeps it whatever its disk does, since all disks may be slow by turns.
	heirTick int
	// succeeding says that the election under way is for a slow leader's place. Its heir may be too slow to win it, and whoever does is then the heir.
	succeeding bool
}

// A pulse is what a peer's last answer showed.
type pulse struct {
	heardTick      int
	trip, slowness time.Duration
	excuses        bool
	crowding       node.Crowding
}

func (g *Group) beginSync() {
	if g.syncAt = 0; g.Log.Synced() < g.syncRace.index {
		g.syncAt = g.now
	}
}

// noteAck follows a peer's word that it has synced more of this leader's log.
func (g *Group) noteAck(from *peer) {
	for _, r := range []*race{&g.endRace, &g.syncRace} {
		if g.leading && r.quickest == nil && g.backed(func(p *peer) bool { return g.hasAcked(p, r.index) }) {
			r.ackedAt, r.quickest = g.now, from
		}
	}
}

// syncWait is for how long the sync under way has been all that a commit lacks.
func (g *Group) syncWait() time.Duration {
	if !g.leading || g.syncAt == 0 || g.syncRace.quickest == nil {
		return 0
	}
	return g.now.Sub(max(g.syncRace.ackedAt, g.syncAt))
}

// timeCommits times one entry after another.
func (g *Group) timeCommits() {
	if !g.leading || g.commit < g.awaited {
		return
	}
	if took := g.now.Sub(g.awaitedAt); g.awaited > 0 {
		if took > g.usualCommit*3/2+paceMargin {
			g.inquiryTick = g.ticks + inquiryTicks
		}
		g.usualCommit += (took - g.usualCommit) / max(usualMemory/max(took, TickEvery), 2)
	}
	if g.awaited, g.awaitedAt = 0, g.now; g.commit < g.Log.End().Index {
		g.awaited = g.Log.End().Index
	}
}

func (g *Group) endSync() {
	r, waited := &g.syncRace, g.syncWait()
	if waited > 0 && g.ticks >= g.heirTick && g.now.Sub(g.syncAt) > 2*r.ackedAt.Sub(r.sentAt).Abs()+diskMargin+waitsPerRound*g.strain {
		lost := min(g.now.Sub(g.syncedAt).Abs(), 2*waited, mostWaste/2) // Commands have also waited for it to begin.
		// Its followers have had nothing to answer, if it has fallen silent meanwhile.
		fit := func(id uint64) bool { p := g.peer(id); return g.fit(id) || g.hasAcked(p, r.index) && !p.lost }
		if g.waste(max(lost, min(waited, mostWaste)*2/3), r.quickest, "disk", fit) {
			g.heirTick, g.hasty = g.ticks+excuseTicks, true // Its heir may prove too slow to be elected.
			g.hastenHeir()
		}
	}
	g.syncAt, g.syncedAt = 0, g.now
}

func (g *Group) tickLaggard() {
	gap := g.now.Sub(g.tickAt)
	if g.tickAt == 0 {
		gap = 0
	}
	late := min(max(gap-TickEvery, 0), 2*mostWaste)
	g.tickAt, g.late = g.now, max(late, g.late*7/8)
	if g.Beat < protocol.LongestLedgerBeat/2 {
		g.unloadedTick = g.ticks
	}
	if g.syncWait() <= mostWaste/2 {
		g.wasted = max(g.wasted-(TickEvery+late)/3, 0)
	}
	if !g.leading {
		g.wasted, g.usualCommit, g.syncAt, g.awaited = 0, 0, 0, 0
		return
	}
	if g.succeeding {
		g.heirTick, g.succeeding = g.ticks+excuseTicks, false
	}
	if late > paceMargin || g.outdone() || g.outrunFor(doubtTicks) {
		g.inquiryTick = g.ticks + inquiryTicks
	}
	if g.ticks >= g.inquiryTick {
		if g.machine() >= node.Crowded && g.now.Sub(g.pulsedAt).Abs() >= crowdedPulseGap {
			g.takePulses()
		}
		return
	}
	heir, trip, gap := g.soundest(), g.trip(), min(gap, mostWaste/2)
	if g.now.Sub(g.pulsedAt).Abs() >= g.pulseGap() {
		g.takePulses()
	}
	switch {
	case heir == nil:
	case late > 2*heir.slowness+paceMargin && g.waste(gap, heir, "processor", g.fit), trip > 2*heir.slowness+paceMargin && g.waste(gap, heir, "line", g.fit),
		g.machine().Exceeds(heir.crowding) && g.waste(gap, heir, "machine", g.fit):
		g.excuseTick = g.ticks + excuseTicks
	}
}

// machine is how crowded a leader's is. While the network settles under a new load, that is not known, unless the load cannot explain it.
func (g *Group) machine() node.Crowding {
	if loaded := g.ticks - g.unloadedTick; loaded > 0 && loaded < int(node.Settling/TickEvery) && g.crowding < node.Robbed {
		return 0
	}
	return g.crowding
}

// outdone reports whether a follower has just said that its machine is much less crowded.
func (g *Group) outdone() bool {
	for p := range g.members {
		if g.timed(p) && g.machine().Exceeds(p.crowding) {
			return true
		}
	}
	return false
}

// waste reports whether it has begun to hand over. The others must be able to commit without this replica.
func (g *Group) waste(d time.Duration, heir *peer, slow string, fit func(id uint64) bool) bool {
	g.wasted = min(g.wasted+d, mostWaste)
	others := func(id uint64) bool { return id != g.id && fit(id) }
	if g.wasted < mostWaste || !g.mayHandOver() || !g.view.Quorum(others) || !others(heir.id) || !g.view.Counts(heir.id) || !g.view.Stays(heir.id) {
		return false
	}
	slog.Warn("this replica is much slower than a follower", "slow", slow)
	g.wasted = 0
	g.handTo(heir, true)
	return true
}

// pulseGap is long while every follower is slow too, or would be as leader. More messages would then only make them slower.
func (g *Group) pulseGap() time.Duration {
	gap := longestPulseGap
	for p := range g.members {
		if !p.excuses {
			gap = min(gap, 8*p.slowness)
		}
	}
	return max(gap, leastPulseGap)
}

func (g *Group) takePulses() {
	g.pulsedAt = g.now
	for p := range g.members {
		g.Out.Send(p.name, &Pulse{Sent: g.now})
	}
}

func (g *Group) hearPulse(p *peer, m *Pulse) {
	if m.Answer {
		p.pulse = pulse{g.ticks, max(g.now.Sub(m.Sent), 1), m.Slowness, m.Excuses, m.Crowding}
		return
	}
	answer := &Pulse{Sent: m.Sent, Answer: true, Crowding: g.crowding, Excuses: g.ticks < g.excuseTick}
	if trip := g.trip(); trip > 0 && g.raft != nil && g.mayStand() && !g.Hung() {
		answer.Slowness = max(trip, g.late, g.now.Sub(g.tickAt)-TickEvery, waitsPerRound*g.strain)
	}
	if g.Out.Send(p.name, answer); g.raft != nil && p.id == g.leader {
		g.takePulses()
	}
}

func (g *Group) timed(p *peer) bool { return p.trip > 0 && g.ticks-p.heardTick < inquiryTicks }

// trip is how long it has lately taken to hear from a majority, or zero if that is not known.
func (g *Group) trip() time.Duration { return g.tripTo(g.backed) }

// tripTo is the least round trip within which enough peers have lately answered, or zero.
func (g *Group) tripTo(enough func(near func(*peer) bool) bool) (least time.Duration) {
	for p := range g.members {
		within := func(other *peer) bool { return g.timed(other) && other.trip <= p.trip }
		if g.timed(p) && (least == 0 || p.trip < least) && enough(within) {
			least = p.trip
		}
	}
	return least
}

// soundest is the follower that would lead best, or nil if none is known to.
func (g *Group) soundest() (best *peer) {
	for p := range g.members {
		switch {
		case !g.timed(p):
		case p.excuses:
			return nil
		case p.slowness > 0 && (best == nil || p.slowness < best.slowness):
			best = p
		}
	}
	return best
}
