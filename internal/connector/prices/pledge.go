package prices

import (
	"crypto/subtle"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The wallets that give firm quotes keep a copy of what we owe, and bring it back to a later run that may lack our disk.
// Each price in it says when it ends, so a wallet gains nothing by bringing an old copy.

// pledging is the latest copy.
type pledging struct {
	run          protocol.Instant
	latest       *protocol.Pledge // Nil if no price is firm.
	issued, made protocol.Instant // The dates of its listing, and of itself.
}

// Pledge goes with Offered. It is nil if no price is firm.
func (d *Desk) Pledge(now protocol.Instant) *protocol.Pledge {
	p := &d.pledging
	if due := d.PledgeDue(); p.issued == d.issued && (due == 0 || p.made <= now && now < due) {
		return p.latest
	}
	p.latest, p.issued, p.made = nil, d.issued, now
	if owed := d.owing(now); len(owed) > 0 {
		p.latest = &protocol.Pledge{Run: p.run, Prices: owed[max(len(owed)-protocol.MaxPledged, 0):]}
		p.latest.Seal = sealOf(p.latest, d.config.Signer(now))
	}
	return p.latest
}

// PledgeDue is when the wallets need another, or zero.
func (d *Desk) PledgeDue() protocol.Instant {
	if d.pledging.latest == nil {
		return 0
	}
	return d.pledging.made.Add(d.renewEvery())
}

func sealOf(m *protocol.Pledge, key protocol.PrivateKey) protocol.Hash {
	return key.Secret("seal of a pledge", &m.Run, wire.List(&m.Prices))
}

// Redeem keeps the promises in an earlier run's pledge, and reports whether the wallets must be told.
func (d *Desk) Redeem(now protocol.Instant, m *protocol.Pledge) (news bool) {
	sealed := func(key protocol.PrivateKey) bool {
		seal := sealOf(m, key)
		return subtle.ConstantTimeCompare(seal[:], m.Seal[:]) == 1 && !d.config.Self().Firm.Revoked(key.Public().Key())
	}
	if m.Run == d.pledging.run || len(m.Prices) > protocol.MaxPledged || !slices.ContainsFunc(d.config.Held(), sealed) {
		return false
	}
	for _, p := range m.Prices {
		key, old := direction{p.Pair.From, p.Pair.To}, promise{p.Pair, p.Largest, min(p.Until, d.pledging.run.Add(p.Pair.Firm))}
		if old.until < now || d.settingOf(key.from, key.to) == nil || slices.ContainsFunc(d.promises[key], old.within) {
			continue
		}
		d.keep(now, old)
		d.pledging.issued, d.saved.issued = 0, 0
		news = news || d.Pair(key.from, key.to) == nil || d.winding[key] != 0
	}
	if news {
		d.issue(now, d.offer())
	}
	return news
}
