package connector

import (
	"cmp"
	"log/slog"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A universal payment is lost if its claim is later than the published bounds allow, and nothing can rule that out.
// So the harm is bounded instead. Only a part of an account's money may be in such payments at once, only as many of them
// as its lines could carry the claims for, and none is taken on while claims are using up much of their time.

// claimSize is ample for the bytes of a claim, and for those of the news that calls for it.
const claimSize = 512

// exposure is what an account has at stake in universal payments.
type exposure struct {
	asked  protocol.Instant // When it was last asked to take on more.
	money  protocol.Amount  // Locked to be paid out of it, or set aside for that.
	claims flow.Places      // The payments into it or out of it, by origin.
	within time.Duration    // The time in which its line must carry their claims.
	lagged protocol.Instant

	quickest time.Duration // The least age at which we have heard of an incoming escrow. Zero before the first.
}

// A stake is one payment's part of that, from its proposal until its outgoing escrow settles. If that executes, unclaimed.go takes over.
type stake struct {
	from, to *account
	claims   [2]flow.Place
	amount   protocol.Amount
	second   protocol.Instant // In which its outgoing escrow expires.
	lines    *lines
	ended    bool
}

// stakeOf counts a payment, and returns the zero stake if it is not universal.
func (c *Connector) stakeOf(terms *protocol.Terms, from, to *account, origin string, amount protocol.Amount, expiry protocol.Instant) stake {
	if terms.Mode != protocol.Universal {
		return stake{}
	}
	to.exposure.money += amount
	claims := [2]flow.Place{from.exposure.claims.Take(origin, 1, ""), to.exposure.claims.Take(origin, 1, "")}
	return stake{from: from, to: to, claims: claims, amount: amount, lines: &c.lines, second: c.lines.stake(c.now, expiry)}
}

func (s *stake) end() {
	if s.to != nil && !s.ended {
		s.ended = true
		s.lines.unstake(s.second)
		s.to.exposure.money -= s.amount
		s.claims[0].Free()
		s.claims[1].Free()
	}
}

// slow reports whether an account offers nothing, because of its ledger. Universal payments are refused for a while after any late answer, and wallets
// must hear of that. An account that has had none lately goes on as soon as a stall is over, or the stall would last twice as long for everybody.
func (a *account) slow(now protocol.Instant) bool {
	if now.Sub(a.exposure.asked).Abs() < time.Minute {
		return a.ledger.Slow(now)
	}
	return a.ledger.StaysSlow(now)
}

// judgeExposure decides whether to take on one more universal payment. What has been agreed was counted then.
func (c *Connector) judgeExposure(origin string, from, to *account, amount protocol.Amount, agreed bool) protocol.Refusal {
	gap := c.gapBetween(from, to)
	from.exposure.asked, to.exposure.asked = c.now, c.now
	switch {
	case c.claimsHang(from): // No agreement binds us to pay out what we could not claim.
		return protocol.LedgerSlow
	case agreed:
	case c.settings.AtomicOnly:
		return protocol.Unsupported
	case from.lags(c.now, gap) || to.lags(c.now, gap) || c.claimsHang(to):
		return protocol.LedgerSlow
	case amount > c.universalLeft(to):
		return protocol.OverLimit
	case !c.claimRoom(from).Fits(origin, 1, "") || !c.claimRoom(to).Fits(origin, 1, ""):
		if !from.ledger.Measured() || !to.ledger.Measured() {
			return protocol.Busy // We have just started or taken over, and the sender should ask again.
		}
		return protocol.OverLimit
	}
	return protocol.OK
}

// heardLate reports whether the news of a universal escrow has taken over half of its gap to reach us. The news of our payout could take as long,
// and no claim need be late first to show that. It counts against this payment alone, since a flood delays the news of its own dust.
// A ledger whose time lags makes all its news look old, so each is held against the quickest.
func (c *Connector) heardLate(f *forward, to *account) bool {
	e, age := &f.from.exposure, max(c.now.Sub(f.in.PreparedAt), 1)
	e.quickest = min(age, cmp.Or(e.quickest, age))
	return f.in.Terms.Mode == protocol.Universal && age-e.quickest > c.gapBetween(f.from, to)/2
}

func (c *Connector) gapBetween(from, to *account) time.Duration {
	return c.settings.Gap(from.ledger.Ledger, to.ledger.Ledger, from.ledger.Bounds(), to.ledger.Bounds())
}

// overcommitted reports whether a line has turned out too slow for the payments that we have taken on since it was last measured.
func (c *Connector) overcommitted(s *stake) bool {
	if s.to == nil {
		return false
	}
	from, to := c.claimRoom(s.from), c.claimRoom(s.to)
	return from.Total() > from.Size || to.Total() > to.Size
}

// timeLines gives each account's line the shortest gap of its pairs, since all their news takes one queue.
// What a gap has for a long downtime, or for a fragile ledger, may be spent on just that, and is left out.
func (c *Connector) timeLines() {
	timed, downtime := map[*account]bool{}, min(c.settings.Downtime.Duration, time.Second)
	for i, p := range c.prices.Listing().Pairs {
		from, to := c.config.Network.Ledger(p.From), c.config.Network.Ledger(p.To)
		in, out := from.Bounds(), to.Bounds()
		gap := min(protocol.SafeGap(in, out, downtime), c.settings.Gap(from, to, in, out))
		if i == 0 || gap < c.lines.gap {
			c.lines.gap = gap
		}
		for _, a := range []*account{c.accounts[p.From], c.accounts[p.To]} {
			if !timed[a] || gap < a.exposure.within {
				a.exposure.within, timed[a] = gap, true
			}
		}
	}
}

// claimRoom allows for all our ledgers being behind one line. Each payment counts on two of them.
func (c *Connector) claimRoom(a *account) *flow.Places {
	room, size := &a.exposure.claims, claimSize*max(len(c.venues.all), 2)/2
	room.Size = a.ledger.Carries(a.exposure.within, (room.Total()+1)*size) / size
	return room
}

// universalCap is the most of an account's money that may be at risk in universal mode at once.
func (c *Connector) universalCap(a *account) protocol.Amount {
	money, percent := a.free()+a.held()+a.unclaimed.money(), protocol.Amount(c.settings.UniversalShare())
	return money/100*percent + money%100*percent/100
}

// atRisk is what an account would lose if no claim were ever paid again.
func (a *account) atRisk() protocol.Amount {
	return a.exposure.money + a.unfollowed.universal + a.unclaimed.money()
}

func (c *Connector) universalLeft(a *account) protocol.Amount {
	return max(c.universalCap(a)-a.atRisk(), 0)
}

// freeFor is the money whose shares a payment may have. For a universal one it runs out as the cap is reached.
// The shares shrink with it, so whoever would use up the cap is stopped while there is still room for others.
func (c *Connector) freeFor(a *account, mode protocol.Mode) protocol.Amount {
	if mode != protocol.Universal || a.atRisk() == 0 {
		return a.free()
	}
	left, percent := c.universalLeft(a), protocol.Amount(c.settings.UniversalShare())
	return min(a.free(), left/percent*100+left%percent*100/percent)
}

// timeClaim takes note of how long a ledger needed for the news of an execution, or for a claim.
func (c *Connector) timeClaim(a *account, s *stake, since protocol.Instant) {
	if s.to == nil {
		return // It had executed when we took it up, so the time is that of our absence.
	}
	if gap, took := c.gapBetween(s.from, s.to), c.now.Sub(since); took > gap/2 {
		if !a.lags(c.now, gap) {
			slog.Warn("a claim has used over half of its time, so we pause in universal mode", "ledger", a.id, "took", took, "pause", gap)
		}
		a.exposure.lagged = c.now
	}
}

func (a *account) lags(now protocol.Instant, gap time.Duration) bool {
	return a.exposure.lagged != 0 && now.Sub(a.exposure.lagged).Abs() < gap
}
