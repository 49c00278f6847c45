package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// steadyFrom is when a network has got over its start. A short run leaves out its first third.
	steadyFrom = 6 * time.Second
	// packetMS is what a packet costs beyond the nodes' own CPU time once they are on separate machines, in tunnels and the kernel. It was fitted to runs on many.
	packetMS = 0.2
)

// Steady is the work that the nodes counted while the load was steady: from after the start until a second before the last order.
// Nodes that restarted meanwhile, or did not answer, are left out.
type Steady struct {
	FromS         float64 `json:"from_s"`
	UntilS        float64 `json:"until_s"`
	Nodes         int     `json:"nodes"`
	PaidPerSecond float64 `json:"paid_per_second"`
	BusyCores     float64 `json:"busy_cores"`
	ScoreMS       float64 `json:"score_ms"`       // A payment's CPU time, and packetMS for each of its packets.
	StolenPercent float64 `json:"stolen_percent"` // Of the CPU time of the machine whose host took the most.
	LinksOpened   uint64  `json:"links_opened"`   // Since the nodes started, by both ends.

	Machines []Machine `json:"machines"`

	// These are for each payment that was paid.
	Work  map[string]float64                 `json:"work"`
	Kinds map[config.Role]map[string]float64 `json:"kinds"`
	Sent  []Sent                             `json:"sent"`
}

// Sent is one type of message from one role to another.
type Sent struct {
	From     config.Role `json:"from"`
	To       string      `json:"to"`
	Type     string      `json:"type"`
	Messages float64     `json:"messages"`
	Batches  float64     `json:"batches"` // Those that had to leave for its sake.
}

// A census is every node's counts at about one time.
type census struct {
	atS   float64
	paid  int64
	nodes []*admin.Counts // Nil for one that did not answer.
}

// countSteady returns nil if the run is too short, or ends early.
func (r *run) countSteady(ctx context.Context, zero protocol.Instant) *Steady {
	if len(r.Rows) == 0 || len(r.meter.nodes) == 0 {
		return nil
	}
	until := r.Rows[len(r.Rows)-1].StartMS.Duration() - time.Second
	var ends []census
	for _, at := range []time.Duration{min(steadyFrom, until/3), until} {
		if until < time.Second || !node.Sleep(ctx, zero.Add(at).Sub(now())) {
			return nil
		}
		ends = append(ends, census{now().Sub(zero).Seconds(), r.paid.Load(), r.meter.counts(ctx)})
	}
	var hosts []string
	for _, n := range r.meter.nodes {
		host, _, _ := net.SplitHostPort(r.network.Directory.Member(n.Name).Address) // The directory has checked it.
		hosts = append(hosts, host)
	}
	return steadyBetween(r.meter.nodes, hosts, ends[0], ends[1], max(r.Part.Of, 1))
}

func sameProcess(a, b *admin.Counts) bool { return a != nil && b != nil && a.Started.Equal(b.Started) }

func (m *meter) counts(ctx context.Context) []*admin.Counts {
	all := make([]*admin.Counts, len(m.nodes))
	var asks errgroup.Group
	asks.SetLimit(remotesAtOnce)
	for i, n := range m.nodes {
		asks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			c, err := admin.ClientOf(m.network.Path(n.Name, local.ConfigFile))
			if m.remotes != nil {
				c, err = m.remotes[i].Client, nil
			}
			if err == nil {
				all[i], _ = c.Counts(ctx) // It may be down on purpose.
			}
			return nil
		})
	}
	_ = asks.Wait() // None fails.
	return all
}

// steadyBetween is told how many drivers share the payments, and takes them to have equal parts.
func steadyBetween(nodes []local.Node, hosts []string, from, until census, drivers int) *Steady {
	s := &Steady{FromS: round(from.atS), UntilS: round(until.atS), Work: map[string]float64{}, Kinds: map[config.Role]map[string]float64{}}
	rate := float64(until.paid-from.paid) * float64(drivers) / (until.atS - from.atS)
	sent := map[Sent]*Sent{}
	for i, n := range nodes {
		a, b := from.nodes[i], until.nodes[i]
		if !sameProcess(a, b) || rate == 0 {
			continue
		}
		paid := rate * (b.Uptime - a.Uptime).Seconds() // Nodes are asked one after another, so each has a window of its own.
		s.Nodes, s.LinksOpened = s.Nodes+1, s.LinksOpened+b.Work["links_opened"]
		if s.Kinds[n.Role] == nil {
			s.Kinds[n.Role] = map[string]float64{}
		}
		for name, count := range b.Work {
			each := float64(count-a.Work[name]) / paid
			s.Work[name] += each
			s.Kinds[n.Role][name] += each
		}
		for sign, c := range map[float64]*admin.Counts{-1: a, 1: b} {
			for _, t := range c.Sent {
				key := Sent{From: n.Role, To: t.To, Type: t.Type}
				if sent[key] == nil {
					sent[key] = new(key)
				}
				sent[key].Messages += sign * float64(t.Messages) / paid
				sent[key].Batches += sign * float64(t.Batches) / paid
			}
		}
	}
	if s.Nodes == 0 {
		return nil
	}
	s.Machines = machines(nodes, hosts, from, until)
	for _, m := range s.Machines {
		s.StolenPercent = max(s.StolenPercent, m.Stolen)
	}
	s.PaidPerSecond, s.BusyCores, s.ScoreMS = round(rate), round(rate*s.Work["cpu_us"]/1e6), round(s.Work["cpu_us"]/1000+packetMS*s.Work["packets"])
	for _, work := range append(slices.Collect(maps.Values(s.Kinds)), s.Work) {
		for name, each := range work {
			work[name] = round(each)
		}
	}
	for _, t := range sent {
		if t.Messages, t.Batches = round(t.Messages), round(t.Batches); t.Messages > 0 {
			s.Sent = append(s.Sent, *t)
		}
	}
	slices.SortFunc(s.Sent, func(x, y Sent) int {
		return cmp.Or(cmp.Compare(y.Batches, x.Batches), cmp.Compare(y.Messages, x.Messages), cmp.Compare(x.From, y.From), cmp.Compare(x.To, y.To), cmp.Compare(x.Type, y.Type))
	})
	return s
}

func (s *Steady) explain(w io.Writer) {
	fmt.Fprintf(w, "\nFor each payment from %.0f to %.0f s, at %.0f a second:\n%-10s", s.FromS, s.UntilS, s.PaidPerSecond, "")
	columns := []string{"cpu_us", "messages", "packets", "bytes_sent", "wake_ups", "syncs", "signatures_made", "signatures_checked", "allocations"}
	for _, name := range columns {
		fmt.Fprintf(w, " %9s", name)
	}
	row := func(label config.Role, work map[string]float64) {
		fmt.Fprintf(w, "\n%-10s", label)
		for _, name := range columns {
			fmt.Fprintf(w, " %*.2f", max(len(name), 9), work[name])
		}
	}
	for _, role := range roles {
		row(role, s.Kinds[role])
	}
	row("all", s.Work)
	fmt.Fprintf(w, "\nscore %.2f ms, %.2f busy cores, %.1f%% of CPU time stolen\n", s.ScoreMS, s.BusyCores, s.StolenPercent)
	explainMachines(w, s.Machines)
}
