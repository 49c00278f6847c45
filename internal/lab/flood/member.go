package flood

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

// A member is an attacker with a wallet's, a connector's or a notary's key.
type member struct {
	*Plan
	*config.Node
	*evidence
	tls       *tls.Config
	committee protocol.CommitteeID
	serial    atomic.Uint64
	forgery   protocol.Signature // Well formed, so that only the whole check can tell.
	accepted  acceptances

	// What it has heard.
	sending  sync.Map // The name of the traffic that each victim is getting.
	leaders  sync.Map // The term of each replica that says that it leads, or 0.
	height   atomic.Uint64
	verdicts atomic.Pointer[protocol.Verdicts]
}

func runMember(ctx context.Context, p *Plan, e *evidence) (err error) {
	m := &member{Plan: p, evidence: e, committee: p.Committee.ID()}
	if m.Node, err = config.Load(p.Config); err != nil {
		return err
	}
	if m.tls, err = tlsConfig(m.Key); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", m.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	go m.accept(ctx, listener)
	m.forgery = m.Key.Sign(protocol.Hash{})

	victims := slices.Concat(p.Ledgers, p.Connectors, p.Wallets)
	for _, key := range p.Committee.Members {
		victims = append(victims, m.Network.Holder(key).Name)
	}
	victims = slices.DeleteFunc(victims, func(name string) bool { return name == m.Name })
	together(len(victims), func(i int) { m.attack(ctx, victims[i]) })
	return nil
}

// attack sends a member, or a ledger's leader, each kind of traffic in turn and then a mixture.
func (m *member) attack(ctx context.Context, victim string) {
	role := config.Replica
	if m.Network.Ledger(victim) == nil {
		role = m.Network.Member(victim).Role
	}
	var turns [][]*traffic
	var mixture []*traffic
	for i := range arsenal {
		t := &arsenal[i]
		if t.next == nil || !m.sends(t.name) || !slices.Contains(t.to, role) || t.spends && victim != m.Home {
			continue
		}
		turns = append(turns, []*traffic{t})
		if !t.alone {
			mixture = append(mixture, t)
		}
	}
	if len(mixture) > 1 {
		turns = append(turns, mixture)
	}
	rotate := func(ctx context.Context) {
		byTurns(ctx, turns, func(ctx context.Context, turn []*traffic) { m.flood(ctx, victim, turn) })
	}
	if victim != m.Home || !m.sends("dust") && !m.sends("theft") {
		rotate(ctx)
		return
	}
	// When a wallet and a connector attack together, each steals while the other floods.
	halves := []func(context.Context){m.steal, rotate}
	if m.Role == config.Connector {
		slices.Reverse(halves)
	}
	first, stop := part(ctx, 0.5)
	defer stop()
	halves[0](first)
	<-first.Done()
	halves[1](ctx)
}

// flood writes until its turn ends, and calls again whenever the victim hangs up.
func (m *member) flood(ctx context.Context, victim string, turn []*traffic) {
	var sources []source
	for _, t := range turn {
		sources = append(sources, t.next(&aim{m, t, victim, now().Add(left(ctx))}))
	}
	first := turn[0]
	together(max(first.callers, 1), func(int) {
		for n := 0; ctx.Err() == nil; {
			c := m.call(ctx, victim, first.name)
			if c == nil {
				continue
			}
			for open := true; open; n++ {
				i := n % len(turn)
				m.sending.Store(c.peer, turn[i].name)
				open = m.write(c, turn[i].name, sources[i]()) && first.callers == 0
			}
			if first.callers > 0 {
				node.Sleep(c.ctx, time.Millisecond) // For the victim to read it.
			} else if ctx.Err() == nil {
				m.add(first.name, "hangups", 1)
			}
			c.hangUp()
		}
	})
}

// call connects to a member, or to the replica of a ledger that suits the traffic.
func (m *member) call(ctx context.Context, victim, traffic string) *conn {
	ledger := m.Network.Ledger(victim)
	if ledger == nil {
		return m.dial(ctx, victim)
	}
	leader := m.leader(ctx, ledger)
	if traffic == "detours" {
		leader = (leader + 1) % len(ledger.Replicas)
	}
	c := m.dial(ctx, ledger.Replicas[leader])
	if c != nil {
		c.say(&protocol.Hello{})
	}
	return c
}

// leader returns the place of the replica that leads, and asks them all if none has said so.
func (m *member) leader(ctx context.Context, ledger *config.Ledger) int {
	for ctx.Err() == nil {
		best, highest := 0, uint64(0)
		for i, name := range ledger.Replicas {
			if term, ok := m.leaders.Load(name); ok && term.(uint64) > highest {
				best, highest = i, term.(uint64)
			}
		}
		if highest > 0 {
			return best
		}
		asking, stop := context.WithTimeout(ctx, 200*time.Millisecond)
		together(len(ledger.Replicas), func(i int) {
			if c := m.dial(asking, ledger.Replicas[i]); c != nil {
				c.say(&protocol.Hello{})
				<-asking.Done()
			}
		})
		stop()
	}
	return 0
}

// say sends what keeps a link going, and is no part of the attack.
func (c *conn) say(m wire.Value) {
	_, _ = c.Write(burstOf(m).bytes) // The flood finds out if the link has ended.
}

// hear takes a message, which is nil if it was large.
func (m *member) hear(c *conn, message wire.Value, size int) {
	switch h := message.(type) {
	case *protocol.Ping:
		if !h.Answer {
			go c.say(&protocol.Ping{Number: h.Number, Answer: true})
			return
		}
	case *protocol.Leading:
		m.leaders.Store(c.peer, h.Term)
		return
	case *protocol.WatchCharters: // A notary that seems to be down loses its committee's work.
		go c.say(&protocol.Charters{Willing: true})
		return
	case *protocol.WatchListing:
		go c.say(m.listing(0))
		return
	case *notary.Packet:
		if len(h.Data) > 1 {
			height, _ := binary.Uvarint(h.Data[1:])
			m.height.Store(max(m.height.Load(), height))
		}
	case *protocol.Verdicts:
		m.verdicts.Store(h)
	case *protocol.Progress:
		m.add("onward", "refused."+string(h.Refusal), 1)
		return
	case *protocol.Reply:
		m.answer(trafficOf(h.Tag), h.Refusal, 1)
		return
	case *protocol.Answer:
		m.answer(trafficOf(h.Tag), h.Refusal, 1)
		return
	}
	if traffic, ok := m.sending.Load(c.peer); ok {
		m.add(traffic.(string), "bytes_back", size)
	}
}

// fresh returns a hash that has not been used in this run.
func (m *member) fresh() (h protocol.Hash) {
	h = protocol.Hash(m.Key.Public())
	binary.LittleEndian.PutUint64(h[:], m.serial.Add(1)*0x9e3779b97f4a7c15) // Spread evenly, as real ones are.
	binary.LittleEndian.PutUint64(h[8:], uint64(m.Event))
	return h
}

// terms makes up a payment, of which the attacker is the receiver.
func (m *member) terms(mode protocol.Mode, deadline protocol.Instant) protocol.Terms {
	t := protocol.Terms{Mode: mode, Deadline: deadline, Receiver: m.Key.Public(), Details: m.fresh()}
	if mode == protocol.Atomic {
		t.Committee = m.committee
	}
	return t
}

// acceptances are made-up payments with genuine signatures. Each is signed once, for all the victims.
type acceptances struct {
	mu   sync.Mutex
	list []*protocol.Submit
}

func (m *member) acceptance(n int) *protocol.Submit {
	a := &m.accepted
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.list) <= n {
		terms := m.terms(protocol.Atomic, protocol.InstantOf(m.Until))
		a.list = append(a.list, &protocol.Submit{Terms: terms, Accept: true, Signature: m.Key.Sign(terms.ID().Acceptance()), Ledgers: m.Ledgers})
	}
	return a.list[n]
}
