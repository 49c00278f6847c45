package market

import (
	"log/slog"
	"math/bits"
	"slices"

	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// This file spreads payments over committees, but only once notaries say that they are loaded: until then one committee is
// cheapest, since each sends every ledger its own votes. Only committees with no member in common share any work.

// loaded reports whether so many of some members say so that one of them must be honest.
func (m *Market) loaded(members route.Club) bool {
	return bits.OnesCount64(members.Notaries&m.notariesLoaded()) > members.F
}

func (m *Market) notariesLoaded() (loaded uint64) {
	for i, p := range m.notaries {
		if p != nil && p.linked && p.loaded {
			loaded |= 1 << i
		}
	}
	return loaded
}

// spread gives a plan one of the committees that are about as quick as its own. All wallets
// choose alike for one receiving ledger, so that its batches stay whole, and a new committee takes only its own share.
func (m *Market) spread(p *Plan, committees []running, unsound uint64) {
	lot := func(c *protocol.Charter) protocol.Hash {
		return protocol.Digest("lot", &p.Receiver.Ledger, &c.Committee.Members[0].Identity)
	}
	seated, quickest, drawn := m.membersOf(&p.Charter.Committee).Notaries, p.Delay.Settled, protocol.Hash{}
	for _, c := range committees {
		if c.members.Notaries&seated != 0 || !p.trusted.Join(c.members).Viable() {
			continue
		}
		settled, receipt := p.verdict(c.members.Notaries, unsound)
		if settled > quickest+Worthwhile/2 {
			continue
		}
		if seated |= c.members.Notaries; drawn == (protocol.Hash{}) {
			drawn = lot(p.Charter)
		}
		if its := lot(c.charter); its.Compare(drawn) > 0 {
			drawn, p.Charter, p.Club, p.Delay.Settled, p.Delay.Receipt = its, c.charter, p.trusted.Join(c.members), settled, receipt
		}
	}
}

// relieve founds another committee for a plan whose own is loaded, if its parties trust enough notaries that are not, and are about as near.
func (m *Market) relieve(p *Plan) {
	_, willing := m.notariesUp()
	spare := p.trusted.Notaries & willing &^ m.notariesLoaded() &^ m.membersOf(&p.Charter.Committee).Notaries // Some of its own may be slow to say so.
	if bits.OnesCount64(spare) <= 3*p.trusted.F || m.now.Sub(m.newest).Abs() < demandTime {
		return
	}
	members := p.nearest(spare &^ m.unsound(p) &^ m.seatedOn(seatsForSpeed))
	helps := func(c running) bool {
		settled, _ := p.verdict(c.members.Notaries, m.unsound(p))
		return c.members.Notaries != 0 && c.members.Notaries&^spare == 0 && c.members.F >= p.trusted.F && settled <= p.Delay.Settled+Worthwhile/2
	}
	wanted := route.Club{Notaries: members, F: p.trusted.F}
	if !helps(running{members: wanted}) || slices.ContainsFunc(m.running(), func(c running) bool { return !m.lapsing(c.charter) && helps(c) }) {
		return
	}
	if d := m.demands.Get(members); !d.asked {
		slog.Info("asking for a committee to share the load", "members", m.named(members))
		m.demands.Put(members, demand{since: m.now, asked: true})
	}
	m.Found(wanted)
}
