package generate

import (
	"math/bits"
	"slices"

	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// bridges are links between Meridian's hubs. In a ring, each joins its first ledger to the second ledger of the next copy.
// About a fifth of the payments cross one.
var bridges = []link{{0, ledgersOfARegion}, {2 * ledgersOfARegion, 3 * ledgersOfARegion}}

// A ring is copies of Meridian, with the same routes and the same load on each ledger.
// Each copy trusts its own notaries and the next copy's, so that no one committee can serve them all.
type ring struct {
	*world
	copies int
}

func (r ring) wrap(copy int) int { return (copy%r.copies + r.copies) % r.copies }

func (r ring) rename(name string, copy int) string { return name + string(rune('a'+r.wrap(copy))) }

func (r ring) spec() *local.Spec {
	s := &local.Spec{Format: r.Format, Bounds: r.Bounds, Trust: map[string]local.TrustSpec{}}
	for copy := range r.copies {
		name, trust := r.rename("T", copy), local.TrustSpec{F: r.Trust[everyone].F}
		for _, l := range r.Ledgers {
			l.ID, l.Trust = r.rename(l.ID, copy), name
			s.Ledgers = append(s.Ledgers, l)
		}
		for _, n := range r.Notaries {
			s.Notaries = append(s.Notaries, local.NotarySpec{ID: r.rename(n.ID, copy)})
		}
		for _, owner := range []int{copy, copy + 1} {
			for _, n := range r.Trust[everyone].Notaries {
				trust.Notaries = append(trust.Notaries, r.rename(n, owner))
			}
		}
		s.Trust[name] = trust
		for _, c := range r.Connectors {
			s.Connectors = append(s.Connectors, r.connector(c, copy))
		}
	}
	return s
}

func (r ring) connector(c local.ConnectorSpec, copy int) local.ConnectorSpec {
	place := func(l string) string {
		bridged := func(b link) bool {
			return l == r.name(b.to) && slices.ContainsFunc(c.Pairs, func(p local.PairSpec) bool { return p.From == r.name(b.from) && p.To == l })
		}
		if slices.ContainsFunc(bridges, bridged) {
			return r.rename(l, copy+1)
		}
		return r.rename(l, copy)
	}
	moved := local.ConnectorSpec{ID: r.rename(c.ID, copy), Trust: r.rename("T", copy), Standby: c.Standby, Accounts: map[string]protocol.Amount{}}
	for l, balance := range c.Accounts {
		moved.Accounts[place(l)] = balance
	}
	for _, p := range c.Pairs {
		p.From, p.To = place(p.From), place(p.To)
		moved.Pairs = append(moved.Pairs, p)
	}
	return moved
}

// rows has each payment in every copy. One whose cheapest route crosses a bridge ends in another copy.
func (r ring) rows() []workload.Row {
	const stagger = 137 // Or the copies' payments would share batches that real ones would not.
	rows, size := make([]workload.Row, 0, r.copies*len(r.payments)), ledger(len(r.Ledgers))
	tables := map[tableKey]map[ledger]int{}
	for i := range r.payments {
		p := &r.payments[i]
		key := tableKey{to: p.Receiver.Ledger, amount: 1 << (bits.Len64(uint64(p.Amount)) - 1)}
		if tables[key] == nil {
			tables[key] = r.ahead(key)
		}
		for copy := range r.copies {
			row := p.Row
			row.StartMS += millis(stagger * copy)
			row.Sender.Ledger += size * ledger(copy)
			row.Receiver.Ledger += size * ledger(r.wrap(copy+tables[key][p.Sender.Ledger]))
			rows = append(rows, row)
		}
	}
	return byStart(rows, func(row *workload.Row) millis { return row.StartMS })
}

// ahead says, for each ledger, how many copies further on its cheapest route ends.
func (r ring) ahead(key tableKey) map[ledger]int {
	ahead := map[ledger]int{}
	for from, w := range r.table(key) {
		for _, l := range linksOf(w.path) {
			if slices.Contains(bridges, l) {
				ahead[from]++
			} else if slices.Contains(bridges, l.back()) {
				ahead[from]--
			}
		}
	}
	return ahead
}
