package sim

import (
	"io"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// RunParallel plays a seed in which wallets know that commits are slow, and so lock hops in parallel. Most other
// seeds end before they have learned that. Faults wait for the steps that only such payments take.
func RunParallel(seed uint64, trace io.Writer) Result { return runParallel(seed, trace, false) }

// RunTickets is RunParallel with receivers that accept by ticket.
func RunTickets(seed uint64, trace io.Writer) Result { return runParallel(seed, trace, true) }

func runParallel(seed uint64, trace io.Writer, tickets bool) Result {
	return play(seed, trace, func(p *plot) {
		p.tickets = tickets
		p.weather = pick(p.world, []weather{calm, rough, rough, storm, storm})
		p.span, p.parallel = p.between(time.Second, 3*time.Second), true
		p.listener = func(from *machine, e node.Envelope) {
			if locksInParallel(e.Message) {
				p.springOn(from)
			}
		}
		p.open(p.drawSpec())
		for _, l := range p.spec.ledgers {
			p.slowCommits(p.between(30*ms, 100*ms), l.id)
		}
		p.runUntil(p.now.Add(warmUp))
		first, last := p.spec.ledgers[0].id, p.spec.ledgers[len(p.spec.ledgers)-1].id
		o := &order{action: workload.Accept, Order: client.Order{
			Key: "first", Memo: "first", Sender: first + ":0", Receiver: last + ":1", Amount: 100, MaxCost: 5000,
			Mode: client.Auto, Deadline: p.now.Add(4 * time.Second).Time(),
		}}
		p.place(o, o.Order)
		p.runUntil(p.now.Add(20 * time.Second))
		p.drawCheats()
		p.drawFaults()
		p.drawOrders()
		p.drawThefts()
		if p.weather == rough && p.oneIn(2) {
			p.drawKeys()
		}
		for i := p.rand.IntN(4); i > 0 && p.weather != calm; i-- {
			p.drawFault(pick(p.world, p.all(config.Wallet)))
		}
	})
}

func locksInParallel(message wire.Value) bool {
	switch m := message.(type) {
	case *protocol.Request:
		return locksInParallel(m.Body)
	case *protocol.Lock, *protocol.Consented, *protocol.Withdraw, *protocol.Bar, *protocol.Receive, *protocol.Progress, *protocol.Prepare:
		return true
	}
	return false
}
