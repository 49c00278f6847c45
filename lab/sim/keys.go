package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// RunKeys plays a seed in which wallets, connectors and notaries change and revoke their keys amid
// the faults. Each node hears of that at a moment of its own, so they disagree about which keys are good.
func RunKeys(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		p.weather, p.span, p.listener = rough, p.between(time.Second, 4*time.Second), p.spring
		p.open(p.drawSpec())
		p.runUntil(p.now.Add(warmUp))
		p.drawCheats()
		p.drawFaults()
		p.drawOrders()
		p.drawKeys()
	})
}

func (p *plot) drawKeys() {
	for range 1 + p.rand.IntN(4) {
		m := pick(p.world, p.all(pick(p.world, []config.Role{config.Wallet, config.Wallet, config.Connector, config.Notary})))
		p.during(0, []*machine{m}, func() func() {
			p.rekey(m, p.oneIn(2))
			return func() {}
		})
	}
}

// rekey gives a member a new key for signing and for letters. Links are not simulated by key, so it keeps that one.
func (w *world) rekey(m *machine, stolen bool) { w.rekeySince(m, stolen, w.now) }

func (w *world) rekeySince(m *machine, stolen bool, theft protocol.Instant) {
	entry, key := *m.Firm, keyOf(fmt.Sprint("key ", len(m.config.Held()), " of ", m.Name))
	entry.Nodes = []protocol.Node{{Name: m.Name, Key: m.Key}}
	draft := directory.Edit(entry, keyOf(m.Name))
	if stolen {
		draft.Replace(m.Name, key, theft)
		w.counts["keys revoked"]++
	} else {
		draft.Change(m.Name, key, w.now, time.Second)
		w.counts["keys changed"]++
	}
	w.say("%s has a new key (the old was stolen: %v)", m.Name, stolen)
	firm := new(draft.Sign())
	m.Firm = firm
	m.learn(m.Name, firm, append(slices.Clone(m.config.Held()), key))
	for _, other := range w.others(m) {
		w.after(w.between(0, pick(w, []time.Duration{5 * ms, 400 * ms})), func() { other.learn(m.Name, firm, other.config.Held()) })
	}
}

// learn does what node.Updates does with a firm's entry.
func (m *machine) learn(name string, firm *protocol.Entry, keys []protocol.PrivateKey) {
	m.reload(func(next *config.Node) {
		next.Keys = keys
		member := &next.Network.Members[slices.IndexFunc(next.Network.Members, func(m config.Member) bool { return m.Name == name })]
		if member.Firm.Serial < firm.Serial {
			member.Firm = firm
		}
	})
}

// reload gives a node a changed copy of its configuration and its directory.
func (m *machine) reload(change func(*config.Node)) {
	next, old := *m.config, m.config.Network
	next.Network = &config.Directory{Ledgers: slices.Clone(old.Ledgers), Members: slices.Clone(old.Members)}
	change(&next)
	if err := next.Network.Index(); err != nil {
		panic(err)
	}
	m.config = &next
	if m.process != nil {
		m.process.post(node.Reload{Config: &next})
	}
}
