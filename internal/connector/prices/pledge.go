package prices

import (
	"cmp"
	"crypto/subtle"
	"slices"

	"example.com/relay/protocol"
)

// A firm quote carries sealed copies of its prices, and its order brings them back to a later run that may lack our disk.
// Each says when it ends, so a wallet gains nothing by bringing an old one.

// pledging is what the wallets have.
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
	for _, price := range d.owingOffered(now) {
		sealed := protocol.SealedPrice{FirmPrice: price, Run: p.run}
		sealed.Seal, p.latest = sealOf(&sealed, d.config.Signer(now)), cmp.Or(p.latest, new(protocol.Pledge))
		p.latest.Prices = append(p.latest.Prices, sealed)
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

func sealOf(p *protocol.SealedPrice, key protocol.PrivateKey) []byte {
	seal := key.Secret("seal of a price", &p.FirmPrice, &p.Run)
	return seal[:protocol.TagSize]
}

// Redeem keeps a price that an earlier run pledged, and reports whether the wallets must be told.
func (d *Desk) Redeem(now protocol.Instant, p *protocol.SealedPrice) (news bool) {
	sealed := func(key protocol.PrivateKey) bool {
		return subtle.ConstantTimeCompare(sealOf(p, key), p.Seal) == 1 && !d.config.Self().Firm.Revoked(key.Public().Key())
	}
	key, old := direction{p.Pair.From, p.Pair.To}, promise{p.Pair, p.Largest, min(p.Until, d.pledging.run.Add(2*p.Pair.Firm))}
	switch {
	case p.Run == d.pledging.run, old.until < now, d.settingOf(key.from, key.to) == nil:
		return false
	case slices.ContainsFunc(d.promises[key], old.within), !slices.ContainsFunc(d.config.Held(), sealed):
		return false
	}
	d.keep(now, old)
	news = d.Pair(key.from, key.to) == nil || d.winding[key] != 0
	if news {
		d.issue(now, d.offer())
	}
	return news
}
