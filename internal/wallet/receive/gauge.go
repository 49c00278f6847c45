package receive

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/relay/protocol"
)

// A Gauge is what the front end and the core must know of each other without waiting. Any goroutine may use it.
// Accounts, and times that are over an hour apart, may share a count, so it errs towards saying that an offer is waiting.
type Gauge struct {
	TicketHolders atomic.Int32 // Counts the streams whose readers keep tickets.

	lag     atomic.Int64
	awaited [1 << 14]atomic.Int32 // The listed offers, by a hash of their receivers,
	due     [1 << 12]atomic.Int32 // and by the seconds of their deadlines.
}

func (g *Gauge) awaitedBy(account string) *atomic.Int32 {
	return &g.awaited[xxhash.Sum64String(account)%uint64(len(g.awaited))]
}

func (g *Gauge) dueAt(t protocol.Instant) *atomic.Int32 {
	return &g.due[uint64(t.Sub(0)/time.Second)%uint64(len(g.due))]
}

func (g *Gauge) count(o *offer, n int32) {
	g.awaitedBy(o.escrow.Payee).Add(n)
	g.dueAt(o.terms().Deadline).Add(n)
}

// Lag is what the wallet allows for its want of CPU, or zero if it is not serving.
func (g *Gauge) Lag() time.Duration { return time.Duration(g.lag.Load()) }

// Awaits reports whether a customer may have an offer that it could accept.
func (g *Gauge) Awaits(customer string) bool {
	_, account, _ := strings.Cut(customer, ":")
	return g.awaitedBy(account).Load() > 0
}

// Pressed reports whether a customer, or any if that is empty, may have an offer whose deadline is within some time, give or take a second.
func (g *Gauge) Pressed(customer string, now protocol.Instant, within time.Duration) bool {
	if customer != "" && !g.Awaits(customer) {
		return false
	}
	for t := now.Add(-time.Second); t <= now.Add(within); t = t.Add(time.Second) {
		if g.dueAt(t).Load() > 0 {
			return true
		}
	}
	return false
}

// Serving says whether the wallet takes customers' calls.
func (r *Receiver) Serving(serving bool) {
	var lag time.Duration
	if serving {
		lag = r.lag()
	}
	r.Gauge.lag.Store(int64(lag))
	r.shared.Lock()
	defer r.shared.Unlock()
	if r.shared.config = nil; serving && !r.submits.Rationed() { // The core decides who has a ration.
		r.shared.config = r.config
	}
}
