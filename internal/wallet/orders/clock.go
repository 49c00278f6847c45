package orders

import (
	"log/slog"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// Any one clock may be wrong, ours included. So an order is refused for its time only if our ledger's time agrees with ours.
const (
	// ClocksAgree is how far our clock may be from our ledger's time, which lags by seconds on a starved machine.
	ClocksAgree = 10 * time.Second
	// ClockSlack is far more than good clocks differ by, or than a starved ledger's time lags.
	ClockSlack = time.Minute
)

// AskTime reads our ledger's time. If the ledger will not say, it is taken to be ours: such a ledger fills no slot either.
func (d *Desk) AskTime(done func(ledger protocol.Instant)) {
	d.home.Do(d.now, &protocol.Probe{}, func(r *protocol.Reply) {
		if seen, ok := r.Body.(*protocol.Sighting); ok {
			done(seen.Now)
		} else {
			done(d.now)
		}
	})
}

// ClockInDoubt is the answer that is not final.
func (d *Desk) ClockInDoubt() *client.Error {
	refusal := Failure{customer.ClocksDiffer, d.config.Name}.Again()
	refusal.Code = string(protocol.Unavailable)
	return refusal
}

// WarnOfClock logs that ours differs from our ledger's time, once a minute at most.
func (d *Desk) WarnOfClock(ledger protocol.Instant) {
	if d.now.Sub(d.warned).Abs() >= time.Minute {
		d.warned = d.now
		slog.Error("orders are held up, since this machine's clock differs from its ledger's time", "ahead_by", d.now.Sub(ledger))
	}
}

// TooFar reports whether an order's deadline is further off than we allow, by our own clock.
func (d *Desk) TooFar(o *notes.Order) bool { return o.Deadline.Sub(d.now) > customer.MaxDeadline }

// RefuseTooFar is the answer to a deadline that is too far by both clocks.
func RefuseTooFar() *client.Error {
	return customer.Refuse(protocol.TooMuchTime, "the deadline must be within %v", customer.MaxDeadline)
}

// JudgeTooFar gives the answer to a deadline that is TooFar.
func (d *Desk) JudgeTooFar(deadline protocol.Instant, done func(*client.Error)) {
	d.AskTime(func(ledger protocol.Instant) {
		if deadline.Sub(ledger) > customer.MaxDeadline-ClocksAgree {
			done(RefuseTooFar())
		} else {
			d.WarnOfClock(ledger)
			done(d.ClockInDoubt())
		}
	})
}
