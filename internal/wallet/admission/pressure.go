package admission

import (
	"sync/atomic"
	"time"

	"example.com/relay/internal/flow"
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
	// Swamped says that the wallet's own inputs keep waiting for long. Large batches are refused unread.
	Swamped
)

// A Load is what the gate last found. Any goroutine may read it.
type Load struct{ pressure, window atomic.Int32 }

// Pressure returns the wallet's.
func (l *Load) Pressure() Pressure { return Pressure(l.pressure.Load()) }

// Window is how many payments may be moving.
func (l *Load) Window() int { return int(l.window.Load()) }

const (
	// The wallet is behind beyond either of these. At that strain, rounds are as far apart as they get.
	OverStrain = node.Strain(time.Millisecond)
	OverWait   = node.Wait(20 * time.Millisecond)
	// It receives before it sends. An incoming payment waits here three or four times, so its own payments
	// count as late while that wait is over one part in waitShare of the target.
	waitShare   = 5
	swampedWait = node.Wait(flow.Target / 2)
	// On a starved machine one more batch can keep a wallet for seconds, so there a lower average is enough.
	swampedHunger = node.Wait(flow.Target / waitShare)
	hungerMemory  = node.MaxLag

	warmUp = 15 * time.Second
	// The first window of a wallet that comes back on a machine with starvedLag or more, where every wallet's window adds up.
	starvedWindow = 8
	starvedLag    = 2 * time.Second
)

// Step takes each of the wallet's inputs.
func (g *Gate[P]) Step(input any) {
	switch m := input.(type) {
	case node.Strain:
		if g.strain = m; g.untried && g.Lag() >= starvedLag {
			g.throttle.Resize(starvedWindow)
		}
	case node.Wait:
		g.wait, g.lasting = m, min(g.wait, m)
	}
}

// Lag is how long a peer on this machine may be silent, only for want of a CPU.
func (g *Gate[P]) Lag() time.Duration { return g.strain.Lag() }

// Leeway is how much longer a peer may take before it is asked after, or blamed. To do either in overload would only add to its work.
func (g *Gate[P]) Leeway() time.Duration { return max(g.Lag(), g.throttle.Lag()) }

// StartSlowly is for a wallet that comes back. It finds all the orders that
// waited for it, and after a power cut so does every other.
func (g *Gate[P]) StartSlowly(now protocol.Instant, size int) {
	g.warm, g.untried = now.Add(warmUp), true
	g.throttle.Resize(size)
	g.Step(g.strain)
}

// stampede reports whether we have just come back on a starved machine.
func (g *Gate[P]) stampede(now protocol.Instant) bool { return now < g.warm && g.Lag() >= starvedLag }

// EndRound follows the last of a round's steps. notariesBehind reports whether they say so.
func (g *Gate[P]) EndRound(now protocol.Instant, notariesBehind func() bool) {
	if !g.throttle.Due(now) {
		return
	}
	g.Siege.ration(g.wait > spare)
	g.weighHunger(now)
	behind := notariesBehind()
	g.stragglers.review(now, behind)
	g.throttle.Review(now, g.strain > OverStrain || g.wait > OverWait || now < g.warm || behind)
	pressure := Calm
	switch {
	case g.lasting > swampedWait && (g.throttle.Overloaded() || g.open > flow.ShortQueue), g.hunger > swampedHunger:
		pressure = Swamped
	case g.throttle.Overloaded():
		pressure = Overloaded
	case len(g.turns) > g.throttle.Backlog(), g.wait > OverWait:
		pressure = Holding
	}
	g.Load.pressure.Store(int32(pressure))
	g.Load.window.Store(int32(g.Size()))
}

// weighHunger averages over time, since a starved wallet gets so few rounds that one short wait proves nothing.
// Nor does one long wait: on a machine that is merely full, every wallet has those.
func (g *Gate[P]) weighHunger(now protocol.Instant) {
	wait, elapsed := g.wait, min(now.Sub(g.throttle.NextReview()).Abs()+flow.ReviewEvery, hungerMemory)
	if g.Lag() < starvedLag {
		wait = 0
	}
	g.hunger += node.Wait(float64(wait-g.hunger) * (float64(elapsed) / float64(hungerMemory)))
}

// Wake is when the window may next make room for those that wait, or the pressure be over. It is zero if there is neither.
func (g *Gate[P]) Wake() protocol.Instant {
	if len(g.turns)+g.suspects.len+g.favourites.len == 0 && g.Load.Pressure() == Calm {
		return 0
	}
	return g.throttle.NextReview()
}
