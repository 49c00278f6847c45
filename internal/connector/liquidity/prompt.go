package liquidity

import (
	"time"

	"example.com/relay/protocol"
)

// A corridor is what answers for a prompt payment that stalls. We cannot tell which of its two wallets is to blame,
// and need not: a hostile one spoils only the corridors that it is an end of.
type corridor struct{ origin, destination string }

// An origin can name any destination, and so have as many corridors as there are ledgers. So it also has one bucket for them all.
// One hostile destination must not empty that, so it fills as two corridors' do, and has room for one's worst overdraft.
const (
	corridorsPerOrigin = 2
	overdraft          = 8.0 // Seconds, for each of the two.
)

// standing rations the privilege of being prompt.
type standing struct{ corridors, origins Privilege[corridor] }

func newStanding() standing { return standing{origins: Privilege[corridor]{deeper: overdraft}} }

func (s *standing) allows(now protocol.Instant, c corridor, money protocol.Amount) bool {
	return s.origins.Allows(now, corridor{origin: c.origin}, corridorsPerOrigin*min(money, mostLimit)) && s.corridors.Allows(now, c, money)
}

func (s *standing) begin(c corridor, amount protocol.Amount, overdue protocol.Instant) []*Use[corridor] {
	return []*Use[corridor]{s.corridors.Begin(c, amount, overdue), s.origins.Begin(corridor{origin: c.origin}, amount, overdue)}
}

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
	reserve := min(max(headroom*min(peak, quarter), quarter), 3*quarter)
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
