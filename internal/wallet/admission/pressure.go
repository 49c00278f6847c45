package admission

import (
	"math"
	"sync/atomic"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Pressure says how much a wallet must give up, so that it can go on receiving and finish what it has taken.
type Pressure int32

const (
	Calm Pressure = iota
	// Holding says that orders or inputs wait. Reads of status then wait too.
	Holding
	// Overloaded says that more is ordered than can be paid. The excess of orders and of reads is refused.
	Overloaded
	// Swamped says that the wallet's own inputs keep waiting for long. All large batches are refused unread.
	Swamped
)

// A Load is what the gate last found. Any goroutine may read it.
type Load struct {
	Serving atomic.Bool // Whether the wallet took orders when its owner last said.

	pressure, window atomic.Int32
	passes           atomic.Int64 // How many more orders may reach the core before the next review.
}

// Pass counts some orders, and reports whether they are worth the core's time. If the wallet itself is the bottleneck, only twice
// as many are as it can pay. That leaves the door a choice, and the rest would only wait to be refused, ahead of answers to offers.
func (l *Load) Pass(orders int) bool {
	if l.passes.Load() < 0 {
		return false
	}
	l.passes.Add(-int64(orders))
	return true
}

// Pressure returns the wallet's.
func (l *Load) Pressure() Pressure { return Pressure(l.pressure.Load()) }

// Window is how many credits the wallet has.
func (l *Load) Window() int { return int(l.window.Load()) }

const (
	// The wallet is behind beyond either of these. At that strain, rounds are as far apart as they get.
	OverStrain  = node.Strain(time.Millisecond)
	OverWait    = node.Wait(20 * time.Millisecond)
	swampedWait = node.Wait(250 * time.Millisecond)
	// swampedOpen is how many open payments show that those waits are of the wallet's own making.
	swampedOpen = 1280

	// ReviewEvery is how often credits fade and backlogs are judged.
	ReviewEvery = 100 * time.Millisecond
	warmUp      = 15 * time.Second
	// A machine with starvedLag or more is far short of CPU, and not merely full.
	starvedLag = 2 * time.Second
	// So is one that has stalled, for a moment, while all its nodes catch up. Orders are refused for that only after famineTime.
	famineTime = 3 * time.Second
)

// Step takes each of the wallet's inputs.
func (g *Gate[P]) Step(input any) {
	switch m := input.(type) {
	case node.Strain:
		g.strain = m
	case node.Wait:
		g.wait, g.lasting = m, min(g.wait, m)
	}
}

// Lag is how long a peer on this machine may be silent, only for want of a CPU.
func (g *Gate[P]) Lag() time.Duration { return g.strain.Lag() }

// starved reports whether the machine is far short of CPU, and payments show it.
func (g *Gate[P]) starved() bool {
	return g.Lag() >= starvedLag && (g.lasting > swampedWait || g.used > 0 && (g.took > mostTarget || g.reviewed.Sub(g.ended) > stallTime))
}

// famished reports whether it has been so for longer than a stall explains, or we have only just come back, as all wallets do after a power cut.
func (g *Gate[P]) famished() bool {
	return (g.scarce >= famineTime || g.reviewed < g.warm) && g.starved()
}

// Leeway is how much longer a peer may take before it is asked after, or blamed. To do either in overload would only add to its work.
func (g *Gate[P]) Leeway() time.Duration {
	if g.refusing > 0 || g.took > Target && g.moving >= Spare/4 {
		return max(g.Lag(), time.Second)
	}
	return g.Lag()
}

// StartSlowly is for a wallet that comes back, with so many spare credits. It finds all the orders
// that waited for it, and after a power cut so does every other, so their demand earns it nothing.
func (g *Gate[P]) StartSlowly(now protocol.Instant, spare int) {
	g.warm, g.spares = now.Add(warmUp), spare
}

// EndRound follows the last of a round's steps.
func (g *Gate[P]) EndRound(now protocol.Instant) {
	gap := min(now.Sub(g.reviewed).Abs(), usualMemory)
	if gap < ReviewEvery {
		return
	}
	elapsed := min(gap, 5*ReviewEvery) // Any longer, and the wallet was idle or paused.
	if g.open == 0 && g.earned < whole {
		g.age = 0
	}
	g.reviewed, g.age = now, min(g.age+elapsed, usualMemory)
	switch {
	case g.Lag() < starvedLag:
		g.scarce = 0
	case g.scarce == 0: // The gap may be the stall itself.
		g.scarce = ReviewEvery
	default: // A starved wallet's rounds last for seconds.
		g.scarce += gap
	}
	g.reviewTimes(now, elapsed)
	var all sums
	for _, l := range g.all {
		all.taken += l.taken
		l.setAside(now)
		all.passed += l.passed
		g.reviewBacklog(l, gap, elapsed)
		g.reviewCredits(now, l, gap)
		all.add(&l.backlog, l.rate, l.stalled, g.hasHeadroom(l))
	}
	g.reviewDoor(gap, elapsed, all)
	g.Siege.ration(g.wait > idleWait)

	pressure := Calm
	switch {
	case g.lasting > swampedWait && (g.refusing > 0 || g.open > swampedOpen || g.starved()):
		pressure = Swamped
	case g.refusing > 0:
		pressure = Overloaded
	case g.waiting > shortFor(g.rate)+leastRoom, g.wait > OverWait:
		pressure = Holding
	}
	g.Load.pressure.Store(int32(pressure))
	switch {
	case pressure == Swamped:
		g.Load.passes.Store(-1)
	case pressure == Overloaded && g.wait > OverWait:
		g.Load.passes.Store(min(g.Load.passes.Load(), 0) + int64(2*max(g.rate, g.before, lightRate)*elapsed.Seconds()))
	default:
		g.Load.passes.Store(math.MaxInt64)
	}
	g.Load.window.Store(int32(g.Size()))
}

// Wake is when there may next be a credit for those that wait, or the pressure be over. It is zero if there is neither.
func (g *Gate[P]) Wake() protocol.Instant {
	if len(g.turns)+g.suspects.len == 0 && g.Load.Pressure() == Calm {
		return 0
	}
	return g.reviewed.Add(ReviewEvery)
}
