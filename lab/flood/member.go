package flood

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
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
	made      sync.Map // By traffic, the bursts that are the same for every victim.

	// What it has heard.
	sending   sync.Map // The name of the traffic that each victim is getting.
	leaders   sync.Map // The term of each replica that says that it leads, or 0.
	height    atomic.Uint64
	forwarded atomic.Bool // The last of the theft's escrows is there to be claimed.
	verdicts  atomic.Pointer[protocol.Verdicts]
}

func startMember(ctx context.Context, p *Plan, e *evidence) (err error) {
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
	go m.accept(ctx, listener)
	m.forgery = m.Key.Sign(protocol.Hash{})

	theft := m.planTheft(ctx)
	for _, victim := range slices.Concat(p.Ledgers, p.Connectors, p.Wallets, p.Notaries) {
		go m.attack(ctx, victim, theft)
	}
	return nil
}

// attack sends a member, or a ledger's leader, each kind of traffic in turn and then a mixture.
func (m *member) attack(ctx context.Context, victim string, theft *theft) {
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
		byTurns(ctx, turns, func(planned context.Context, turn []*traffic) {
			// A victim that is behind is given twice as long again to answer. The later turns pay for that.
			extended, stop := context.WithTimeout(ctx, 3*left(planned))
			defer stop()
			go func() {
				<-planned.Done()
				for turn[0].answered && !Answered(m.all(), turn[0].name) && node.Sleep(extended, 10*time.Millisecond) {
				}
				stop()
			}()
			m.flood(extended, victim, turn, now().Add(left(planned)))
		})
	}
	switch {
	case victim != m.Home || theft == nil:
		rotate(ctx)
	case theft.begins <= now():
		m.steal(ctx, theft)
		rotate(ctx)
	default:
		before, stop := context.WithDeadline(ctx, theft.begins.Time())
		defer stop()
		rotate(before)
		m.steal(ctx, theft)
	}
}

// flood writes until its turn ends, and calls again whenever the victim hangs up.
func (m *member) flood(ctx context.Context, victim string, turn []*traffic, end protocol.Instant) {
	var sources []source
	for _, t := range turn {
		sources = append(sources, t.next(&aim{m, t, victim, end}))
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
				runtime.Gosched() // A victim that reads quickly must not keep our threads from the others.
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

// hear takes a message, which is nil if it was large. It returns the traffic that this answers, if any, and what the answer is, if it says.
func (m *member) hear(c *conn, message wire.Value) (traffic, what string) {
	switch h := message.(type) {
	case *protocol.Ping:
		if !h.Answer {
			go c.say(&protocol.Ping{Number: h.Number, Answer: true})
			return "", ""
		}
	case *protocol.Leading:
		m.leaders.Store(c.peer, h.Term)
		return "", ""
	case *protocol.WatchCharters: // A notary that seems to be down loses its committee's work.
		go c.say(&protocol.Charters{Willing: true})
		return "", ""
	case *protocol.WatchListing:
		go c.say(m.listing(0))
		return "", ""
	case *notary.Packet:
		if len(h.Data) > 1 {
			height, _ := binary.Uvarint(h.Data[1:])
			m.height.Store(max(m.height.Load(), height))
		}
	case *protocol.Verdicts:
		m.verdicts.Store(h)
	case *protocol.Progress:
		return "onward", outcome(h.Refusal)
	case *protocol.Reply:
		if s, ok := h.Body.(*protocol.Sighting); ok && h.Tag == tagOf("theft") {
			m.forwarded.Store(s.Found)
			return "", ""
		}
		return trafficOf(h.Tag), outcome(h.Refusal)
	case *protocol.Answer:
		return trafficOf(h.Tag), outcome(h.Refusal)
	}
	sending, _ := m.sending.Load(c.peer)
	traffic, _ = sending.(string)
	return traffic, ""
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
	t := protocol.Terms{Mode: mode, Deadline: deadline, Receiver: m.Key.Public().Key(), Details: m.fresh()}
	if mode == protocol.Atomic {
		t.Committee = m.committee
	}
	return t
}

// acceptances are batches of made-up payments, of every size, with genuine signatures. Each is signed once, for all the victims.
type acceptances struct {
	mu   sync.Mutex
	list []*protocol.Submit
}

func (m *member) acceptance(n int) *protocol.Submit {
	a := &m.accepted
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.list) <= n {
		responses := make([]protocol.Response, 1<<(len(a.list)%9))
		for i := range responses {
			responses[i] = protocol.Response{Terms: m.terms(protocol.Atomic, protocol.InstantOf(m.Until)), Accept: true, Ledgers: m.Ledgers}
		}
		batch := m.Key.Submit(responses...)
		batch.Fast, batch.Carrier = true, len(a.list)%len(m.Committee.Members)
		a.list = append(a.list, batch)
	}
	return a.list[n]
}
