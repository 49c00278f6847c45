// Package register is what a notary keeps as a registrar of ledgers: how far each has gone, and which of its demotions were recalled.
// It judges nothing. A ledger checks its own heads, and believes only a quorum about a recall.
package register

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// saveEvery bounds the syncs that heads cost, however many ledgers there are.
	saveEvery = time.Second
	// maxTickets is of one ledger. Each demotion takes one. To forget one only keeps it from being recalled or skipped.
	maxTickets = 64
	// maxStarts is far more than the replicas that can vote during one demotion.
	maxStarts = 16
)

// A Disk is the part of a store that a Register uses.
type Disk interface {
	Get(key []byte) []byte
	Write(changes ...store.Change)
}

// A Register is a part for a core.
type Register struct {
	disk      Disk
	out       *node.Outbox
	afterSync func(func())

	pages   map[string]*page // By ledger.
	unsaved map[string]bool
	saved   protocol.Instant
	asks    flow.Limit
}

// A page is one ledger's.
type page struct {
	Witness protocol.Witness
	Tickets []ticket // The oldest first.
}

type ticket struct {
	Number, Without uint64
	Starts          []start
}

// A start is the latest process of a replica that has asked about a ticket.
type start struct {
	Replica     string
	Incarnation uint64
}

func init() { wire.Stored[page]("notary's register of a ledger", 1) }

func (p *page) Code(c *wire.Coder)   { c.Fields(&p.Witness, wire.List(&p.Tickets)) }
func (t *ticket) Code(c *wire.Coder) { c.Fields(&t.Number, &t.Without, wire.List(&t.Starts)) }
func (s *start) Code(c *wire.Coder)  { c.Fields(&s.Replica, &s.Incarnation) }

// New returns the register that is on a disk. afterSync runs a function once all that has been written is durable.
func New(disk Disk, out *node.Outbox, afterSync func(func())) *Register {
	return &Register{
		disk: disk, out: out, afterSync: afterSync,
		pages: map[string]*page{}, unsaved: map[string]bool{}, asks: flow.Limit{PerSecond: 10, Burst: 50},
	}
}

// Step takes a Lodge or a Recall. The sender is nil if the directory lacks it.
func (r *Register) Step(now protocol.Instant, from *config.Member, input any) {
	if from == nil || from.Role != config.Replica {
		return
	}
	switch m := input.(type) {
	case *protocol.Lodge:
		if !r.lodge(from, m) && r.asks.Allow(now, from.Name, 1) {
			r.show(from)
		}
	case *protocol.Recall:
		if r.asks.Allow(now, from.Name, 1) {
			r.recall(from, m)
		}
	}
}

// lodge takes a head only from a leader that has seen the one before, or a ledger that has gone back would write over the proof.
func (r *Register) lodge(from *config.Member, m *protocol.Lodge) bool {
	w := &r.page(from.Ledger).Witness
	if m.Head == nil || len(m.Head.Eras) > protocol.MaxSignedEras {
		return false
	}
	if held := w.Signed; held != nil && held.Head != m.After && (held.Reign != m.Head.Reign || held.Index >= m.Head.Index) {
		return held.Head == m.Head.Head
	}
	w.Signed, w.Listed, r.unsaved[from.Ledger] = m.Head, from.Firm, true
	return true
}

func (r *Register) show(to *config.Member) {
	w := r.page(to.Ledger).Witness
	if w.Signed == nil || to.Firm != nil && slices.ContainsFunc(to.Firm.Nodes, func(n protocol.Node) bool { return n.Key == w.Signed.Key }) {
		w.Listed = nil
	}
	r.out.Send(to.Name, &w)
}

func (r *Register) recall(from *config.Member, m *protocol.Recall) {
	p, yes := r.page(from.Ledger), func() { r.out.Send(from.Name, &protocol.Attested{Nonce: m.Nonce}) }
	i := slices.IndexFunc(p.Tickets, func(t ticket) bool { return t.Number == m.Ticket })
	switch {
	case i >= 0 && p.Tickets[i].Without != 0 && p.Tickets[i].Without != m.Without:
		return
	case m.Without == 0 && m.Incarnation == 0:
		if i < 0 {
			p.Tickets = append(p.Tickets[max(len(p.Tickets)+1-maxTickets, 0):], ticket{Number: m.Ticket})
			r.write(from.Ledger)
		}
		r.afterSync(yes)
		return
	case i < 0:
		return // It may have been recalled before this store was made. Only a leader can say that it stands.
	}
	t := &p.Tickets[i]
	switch j := slices.IndexFunc(t.Starts, func(s start) bool { return s.Replica == from.Name }); {
	case j < 0 && len(t.Starts) == maxStarts, j >= 0 && m.Incarnation < t.Starts[j].Incarnation:
		return
	case j < 0:
		t.Starts = append(t.Starts, start{from.Name, m.Incarnation})
	default:
		t.Starts[j].Incarnation = m.Incarnation
	}
	t.Without = m.Without
	r.write(from.Ledger)
	r.afterSync(yes)
}

// Save writes the heads that have come, if it is time.
func (r *Register) Save(now protocol.Instant) {
	if len(r.unsaved) == 0 || r.saved != 0 && now.Sub(r.saved) < saveEvery {
		return
	}
	r.saved = now
	for _, ledger := range slices.Sorted(maps.Keys(r.unsaved)) {
		r.write(ledger)
	}
	r.afterSync(func() {})
}

func (r *Register) write(ledger string) {
	r.disk.Write(store.Change{Key: key(ledger), Value: wire.Encode(r.pages[ledger])})
	delete(r.unsaved, ledger)
}

func (r *Register) page(ledger string) *page {
	p := r.pages[ledger]
	if p != nil {
		return p
	}
	p = new(page)
	if row := r.disk.Get(key(ledger)); row != nil {
		if err := wire.Decode(row, p); err != nil {
			panic(err) // The notary stored it itself, under the store's checksums.
		}
	}
	r.pages[ledger] = p
	return p
}

func key(ledger string) []byte { return append([]byte{byte(store.Register)}, ledger...) }
