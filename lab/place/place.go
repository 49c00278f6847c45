// Package place deals a workload's nodes out to machines, by the load that each should have.
package place

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
)

// Thirds is how many groups the machines are dealt into, in turn. Each ledger has a replica in each.
const Thirds = 3

// What a payment costs each node that it meets, roughly, in µs.
const replicaCost, notaryCost, connectorCost, walletCost = 95, 110, 145, 320

// A Machine is a host and its nodes.
type Machine struct {
	Host  string
	Third int
	Nodes []local.Node
	Load  float64 // Its share of all, by the estimate.
}

// Deal gives out the heaviest nodes first, each to the machine with the least load that suits it. No third has two of a ledger's
// replicas or of a firm's nodes. It keeps apart notaries that somebody trusts together. The first third has at most f of such notaries.
func Deal(w *workload.Workload, hosts []string) ([]*Machine, error) {
	if sorted := slices.Sorted(slices.Values(hosts)); len(hosts) < Thirds || sorted[0] == "" || len(slices.Compact(sorted)) < len(hosts) {
		return nil, errors.New("name at least three hosts, each once")
	}
	machines := make([]*Machine, len(hosts))
	for i, host := range hosts {
		machines[i] = &Machine{Host: host, Third: i % Thirds}
	}
	d := dealer{Spec: w.Network, thirds: map[string]int{}, placed: map[string]*Machine{}}
	for i, l := range d.Ledgers {
		for r := range l.Copies() {
			d.thirds[local.Replica(l.ID, r)] = (i + r) % Thirds // The first replica is likely to lead.
		}
	}
	nodes, loads := d.Nodes(), loadsOf(w)
	slices.SortStableFunc(nodes, func(a, b local.Node) int { return cmp.Compare(loads[b.Name], loads[a.Name]) })
	for _, n := range nodes {
		clashes := d.clashes(n, machines)
		m := slices.MinFunc(machines, func(a, b *Machine) int {
			return cmp.Or(cmp.Compare(clashes[a], clashes[b]), cmp.Compare(a.Load, b.Load))
		})
		m.Nodes, m.Load, d.placed[n.Name] = append(m.Nodes, n), m.Load+loads[n.Name], m
	}
	return machines, nil
}

type dealer struct {
	*local.Spec
	thirds map[string]int // Of each replica.
	placed map[string]*Machine
}

// clashes says how ill each machine suits a node.
func (d *dealer) clashes(n local.Node, machines []*Machine) map[*Machine]int {
	clashes := map[*Machine]int{}
	shun := func(shunned func(*Machine) bool) {
		for _, m := range machines {
			if shunned(m) {
				clashes[m] += len(d.placed) + 1
			}
		}
	}
	switch n.Role {
	case config.Replica:
		shun(func(m *Machine) bool { return m.Third != d.thirds[n.Name] })
		for r := 0; d.placed[local.Replica(n.Ledger, r)] != nil; r++ {
			clashes[d.placed[local.Replica(n.Ledger, r)]]++
		}
	case config.Notary:
		for _, trust := range d.Trust {
			if !slices.Contains(trust.Notaries, n.Name) {
				continue
			}
			inFirst := 0
			for _, fellow := range trust.Notaries {
				if m := d.placed[fellow]; m != nil {
					if clashes[m]++; m.Third == 0 {
						inFirst++
					}
				}
			}
			shun(func(m *Machine) bool { return m.Third == 0 && inFirst >= trust.F })
		}
	default:
		if partner := d.placed[n.Partner]; partner != nil { // A standby is the lighter, and so comes later.
			shun(func(m *Machine) bool { return m.Third == partner.Third })
		}
	}
	return clashes
}

// loadsOf supposes that payments take the fewest hops, and that connectors and notaries share theirs equally.
func loadsOf(w *workload.Workload) map[string]float64 {
	spec, loads := w.Network, map[string]float64{}
	joining := map[string]map[string][]string{}
	for _, c := range spec.Connectors {
		for _, p := range c.Pairs {
			if joining[p.From] == nil {
				joining[p.From] = map[string][]string{}
			}
			joining[p.From][p.To] = append(joining[p.From][p.To], c.ID)
		}
	}
	share := func(names []string, load float64) {
		for _, name := range names {
			loads[name] += load / float64(len(names))
		}
	}
	sent := make([]float64, len(spec.Ledgers)*len(spec.Ledgers))
	for i := range w.Rows {
		sent[int(w.Rows[i].Sender.Ledger)*len(spec.Ledgers)+int(w.Rows[i].Receiver.Ledger)]++
	}
	crossed := map[string]float64{}
	for i, from := range spec.Ledgers {
		before, trust := waysFrom(from.ID, joining), spec.Trust[from.Trust]
		for j, to := range spec.Ledgers {
			n := sent[i*len(spec.Ledgers)+j]
			share([]string{local.Wallet(from.ID), local.Wallet(to.ID)}, 2*n*walletCost)
			share(trust.Notaries, n*float64(3*trust.F+1)*notaryCost)
			for l := to.ID; l != ""; l = before[l] {
				crossed[l] += n
				share(joining[before[l]][l], n*connectorCost)
			}
		}
	}
	nodes, total := spec.Nodes(), 0.0
	for _, n := range nodes {
		if n.Role == config.Replica {
			loads[n.Name] = crossed[n.Ledger] * replicaCost
		}
		loads[n.Name] += connectorCost * float64(1+len(w.Rows)) / float64(len(nodes)) // Even an idle process costs something.
		total += loads[n.Name]
	}
	for name := range loads {
		loads[name] /= total
	}
	return loads
}

// waysFrom names the ledger before each, on a shortest way from one.
func waysFrom(source string, joining map[string]map[string][]string) map[string]string {
	before := map[string]string{source: ""}
	for queue := []string{source}; len(queue) > 0; queue = queue[1:] {
		for _, next := range slices.Sorted(maps.Keys(joining[queue[0]])) {
			if _, reached := before[next]; !reached {
				before[next], queue = queue[0], append(queue, next)
			}
		}
	}
	return before
}
