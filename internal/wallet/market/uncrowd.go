package market

import (
	"log/slog"

	"example.com/relay/internal/wallet/market/route"
)

// This file founds a committee without the members that say that their machines are crowded. A notary can give up only its own place that way.

// notariesCrowded does not depend on our own machine, so that all wallets choose alike.
func (m *Market) notariesCrowded() (crowded uint64) {
	for i, p := range m.notaries {
		if p != nil && m.now < p.machineUntil {
			crowded |= 1 << i
		}
	}
	return crowded
}

// uncrowd is for a plan whose best committee has such a member. A wallet that is no better off asks for nothing, since all may share one machine.
func (m *Market) uncrowd(p *Plan) {
	worse := false
	for i := range each(p.Club.Notaries & p.crowded) {
		worse = worse || m.Cramped(m.notaries[i])
	}
	if !worse || m.now.Sub(m.newest).Abs() < demandTime/2 {
		return
	}
	_, willing := m.notariesUp()
	unsound := m.unsound(p)
	spare := route.Club{Notaries: p.trusted.Notaries & willing &^ p.crowded &^ unsound &^ m.seatedOn(seatsForSpeed), F: p.trusted.F}
	members := p.nearest(m.common(spare))
	if settled, _ := p.verdict(members, unsound); members == 0 || settled+Worthwhile > p.Delay.Settled {
		return
	}
	if d := m.demands.Get(members); !d.asked {
		slog.Info("asking for a committee without crowded members", "members", m.named(members), "replaces", m.named(p.Club.Notaries&p.crowded))
		m.demands.Put(members, demand{since: m.now, asked: true})
	}
	m.Found(route.Club{Notaries: members, F: p.trusted.F})
}
