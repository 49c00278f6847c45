package liquidity

import (
	"time"

	"example.com/relay/protocol"
)

// A corridor is what answers for a prompt payment that stalls. We cannot tell which of its two wallets is to blame,
// and need not: a hostile one spoils only the corridors that it is an end of.
type corridor struct{ origin, destination string }

// A prompt payment's deadline may be this many times the brief limit, which covers an order's default.
// A wallet that stalls holds the money for that long once, before it loses the privilege.
const promptBriefs = 3

// The reserve is money that only prompt payments may use. It is headroom times the most that they
// have lately held, between a quarter and three quarters of the account.
const (
	headroom     = 4
	demandWindow = 30 * time.Second
)

// freeFor is how much of the free money a class counts as free.
func (p *Pool) freeFor(now protocol.Instant, class Class, free protocol.Amount) protocol.Amount {
	peak := p.demand.peak(now)
	if class == Prompt || peak == 0 || p.limits.Off {
		return free
	}
	quarter := (free + p.Held()) / 4
	reserve := min(max(headroom*peak, quarter), 3*quarter)
	return max(free-max(reserve-p.held[Prompt], 0), 0)
}

// A demand is the most that prompt payments have held in this window and the last. It is measured only
// as one executes in good time, so that the reserve cannot be raised without paying fees.
type demand struct {
	began        protocol.Instant
	most, before protocol.Amount
}

func (d *demand) note(now protocol.Instant, held protocol.Amount) {
	d.age(now)
	d.most = max(d.most, held)
}

func (d *demand) peak(now protocol.Instant) protocol.Amount {
	d.age(now)
	return max(d.most, d.before)
}

func (d *demand) age(now protocol.Instant) {
	switch age := now.Sub(d.began).Abs(); {
	case age >= 2*demandWindow:
		*d = demand{began: now}
	case age >= demandWindow:
		*d = demand{began: now, before: d.most}
	}
}
