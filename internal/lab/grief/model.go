package main

import (
	"math/bits"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/ration"
	"example.com/relay/internal/lab/workload"
	"example.com/relay/internal/node"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wallet/route"
)

// The model's delays, and the constants that it shares with wallets and connectors.
const (
	roundTrip  = 5 * time.Millisecond
	commit     = 25 * time.Millisecond
	verdict    = 80 * time.Millisecond
	holdTime   = 2 * time.Second
	roomTime   = 2 * time.Second
	spurnTime  = 30 * time.Second
	maxRounds  = 32
	fewRounds  = 3
	zero       = protocol.Instant(1e15)
	maxHops    = 6
	sampleTime = time.Second
)

// A firm is a connector.
type firm struct {
	name     string
	accounts map[string]*account
}

type account struct {
	*ration.Pool
	free, hostile, locked protocol.Amount // Locked includes hostile, and proposals.
	attacked              bool
}

// A wallet remembers what connectors have said of their room.
type wallet struct {
	rooms   map[lane]room
	spurned map[workload.Customer]protocol.Instant
}

type lane struct {
	account     *account
	destination int32
	patience    int // Zero for the account as a whole.
}

type room struct {
	amount protocol.Amount
	until  protocol.Instant
}

type payment struct {
	workload.Row
	tricks
	refused []*firm
	limited bool
	rounds  int
	route   *route.Route[*firm]
	holds   []*hold
	paid    bool
	latency time.Duration
}

// Tricks are what a griefer can do by running a wallet or a connector.
type tricks struct {
	hostile bool
	invents bool // Its wallet makes up the pseudonyms and the destination.
	floods  bool // Its wallet never prepares.
}

type hold struct {
	*ration.Allotment
	account *account
	amount  protocol.Amount
	hostile bool
	locked  bool
}

// A model plays payments through wallets' routing and connectors' rationing, on
// virtual time. Ledgers and notaries are only delays.
type model struct {
	*workload.Workload
	now      protocol.Instant
	agenda   node.Timers[func()]
	graph    route.Graph[*firm]
	accounts []*account
	wallets  []wallet
	invented uint64
}

func newModel(w *workload.Workload, limits config.Limits) *model {
	m := &model{Workload: w}
	for _, c := range w.Network.Connectors {
		f := &firm{c.ID, map[string]*account{}}
		for _, p := range c.Pairs {
			for _, ledger := range []string{p.From, p.To} {
				if f.accounts[ledger] == nil {
					f.accounts[ledger] = &account{Pool: ration.New(limits), free: c.Accounts[ledger]}
					m.accounts = append(m.accounts, f.accounts[ledger])
				}
			}
			pair := protocol.Pair{From: p.From, To: p.To, Num: p.Rate[0], Den: p.Rate[1], Fee: p.Fee}
			m.graph.Add(route.Edge[*firm]{Connector: f, Pair: pair})
		}
	}
	for range w.Network.Ledgers {
		m.wallets = append(m.wallets, wallet{map[lane]room{}, map[workload.Customer]protocol.Instant{}})
	}
	return m
}

func (m *model) after(d time.Duration, then func()) { m.agenda.Add(m.now.Add(d), then) }

func (m *model) runUntil(t protocol.Instant) {
	for next := m.agenda.Next(); next != 0 && next <= t; next = m.agenda.Next() {
		m.now = next
		for then := range m.agenda.Due(next) {
			then()
		}
	}
	m.now = t
}

func (m *model) search(p *payment, usable func(*route.Edge[*firm], protocol.Amount) bool) *route.Route[*firm] {
	r := m.graph.Cheapest(route.Query[*firm]{
		From: m.Ledger(p.Sender).ID, To: m.Ledger(p.Receiver).ID, Amount: p.Amount, MaxHops: maxHops, Usable: usable,
	})
	if r == nil || r.Cost() > p.MaxCost {
		return nil
	}
	return r
}

func (p *payment) lane(a *account) lane {
	return lane{a, p.Receiver.Ledger, 1 + bits.Len64(uint64(p.DeadlineMS/1000))}
}

func (m *model) choose(p *payment) *route.Route[*firm] {
	w := &m.wallets[p.Sender.Ledger]
	possible := func(e *route.Edge[*firm], _ protocol.Amount) bool { return !slices.Contains(p.refused, e.Connector) }
	fits := func(l lane, out protocol.Amount) bool { return m.now >= w.rooms[l].until || out <= w.rooms[l].amount }
	promising := func(e *route.Edge[*firm], out protocol.Amount) bool {
		a := e.Connector.accounts[e.Pair.To]
		return possible(e, out) && fits(lane{account: a}, out) && fits(p.lane(a), out)
	}
	ownWallet := p.invents || p.floods
	if p.rounds >= maxRounds || !ownWallet && p.limited && p.rounds >= fewRounds && m.now < w.spurned[p.Sender] {
		return nil
	}
	if r := m.search(p, promising); r != nil {
		return r
	}
	return m.search(p, possible)
}

func (m *model) propose(p *payment) {
	m.release(p, false)
	w := &m.wallets[p.Sender.Ledger]
	if p.route = m.choose(p); p.route == nil {
		if p.limited {
			w.spurned[p.Sender] = m.now.Add(spurnTime)
		}
		return
	}
	p.rounds++
	p.holds = make([]*hold, len(p.route.Edges))
	for i, e := range p.route.Edges {
		a := e.Connector.accounts[e.Pair.To]
		share := m.ask(p, i)
		w.rooms[lane{account: a}] = room{roughly(a.free), m.now.Add(roomTime)}
		delete(w.rooms, p.lane(a))
		if roughly(share) < roughly(a.free) {
			w.rooms[p.lane(a)] = room{roughly(share), m.now.Add(roomTime)}
		}
		if p.holds[i] == nil {
			p.refused = append(p.refused, e.Connector)
		}
	}
	if slices.Contains(p.holds, nil) {
		m.after(roundTrip, func() { m.propose(p) })
		return
	}
	holds := p.holds
	m.after(holdTime, func() {
		for i, h := range holds {
			if h != nil && !h.locked {
				holds[i] = m.end(h, false)
			}
		}
	})
	if !p.floods {
		m.after(roundTrip+m.commit(p.route.Edges[0].Pair.From), func() { m.forward(p, 0) })
	}
}

func roughly(a protocol.Amount) protocol.Amount { return 1 << bits.Len64(uint64(a)) >> 1 }

// ask asks the i-th connector of the route for a hold.
func (m *model) ask(p *payment, i int) (share protocol.Amount) {
	e := p.route.Edges[i]
	a := e.Connector.accounts[e.Pair.To]
	r := ration.Request{
		Origin: m.Ledger(p.Sender).ID, Destination: m.Ledger(p.Receiver).ID,
		Sender: uint64(p.Sender.Number), Receiver: uint64(p.Receiver.Ledger)<<32 | uint64(p.Receiver.Number),
		Amount: p.route.Amounts[i+1], Wait: p.Deadline(zero).Sub(m.now),
	}
	if i+1 < len(p.route.Edges) {
		r.NextHop = p.route.Edges[i+1].Connector.name
	}
	if p.invents {
		m.invented++
		r.Sender, r.Receiver = 1<<48+m.invented, 1<<48+m.invented
		r.Destination = m.Network.Ledgers[m.invented%uint64(len(m.Network.Ledgers))].ID
	}
	if p.invents || p.floods {
		r.Origin += " rogue"
	}
	if r.Amount > a.free {
		return a.free
	}
	d := a.Admit(m.now, r, a.free)
	if d.Allotment == nil {
		p.limited = true
		return d.Share
	}
	p.holds[i] = &hold{Allotment: d.Allotment, account: a, amount: r.Amount, hostile: p.hostile}
	a.free, a.locked = a.free-r.Amount, a.locked+r.Amount
	if p.hostile {
		a.hostile, a.attacked = a.hostile+r.Amount, true
	}
	return d.Share
}

// commit is how long a ledger takes just now.
func (m *model) commit(ledger string) time.Duration {
	d := commit
	for _, e := range m.Events {
		if e.Do == "slow_commit" && e.ForMS != nil && e.AtMS.After(zero) <= m.now && m.now < (e.AtMS+*e.ForMS).After(zero) &&
			slices.Contains(e.Target, ledger+"/*") {
			d += e.MS.Duration()
		}
	}
	return d
}

// forward is the i-th connector seeing its incoming escrow.
func (m *model) forward(p *payment, i int) {
	if i == len(p.holds) {
		m.offer(p)
		return
	}
	if p.holds[i] == nil {
		m.ask(p, i) // The proposal has lapsed.
	}
	if p.holds[i] == nil {
		m.after(verdict, func() { m.release(p, false) })
		return
	}
	p.holds[i].locked = true
	p.holds[i].Lock(m.now)
	m.after(m.commit(p.route.Edges[i].Pair.To), func() { m.forward(p, i+1) })
}

func (m *model) offer(p *payment) {
	deadline, due := p.Deadline(zero), p.Due(zero, m.now)
	if p.Action == workload.Never || due > deadline {
		m.after(max(deadline.Sub(m.now), 0)+verdict, func() { m.release(p, false) })
		return
	}
	p.paid, p.latency = p.Action.Signs(), m.now.Sub(p.StartMS.After(zero))+verdict
	m.after(due.Sub(m.now)+verdict+m.commit(m.Ledger(p.Receiver).ID), func() { m.release(p, p.paid) })
}

func (m *model) release(p *payment, executed bool) {
	for i, h := range p.holds {
		if h != nil {
			p.holds[i] = m.end(h, executed)
		}
		if executed && !p.hostile {
			e := p.route.Edges[i]
			e.Connector.accounts[e.Pair.From].free += p.route.Amounts[i]
		}
	}
	p.holds = nil
}

func (m *model) end(h *hold, executed bool) *hold {
	h.End(m.now, executed)
	a := h.account
	a.locked -= h.amount
	if h.hostile {
		a.hostile -= h.amount
	}
	if !executed || h.hostile { // A griefer that pays itself sends the money back at once.
		a.free += h.amount
	}
	return nil
}
