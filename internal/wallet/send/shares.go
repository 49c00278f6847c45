package send

import (
	"maps"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/protocol"
)

// Shares divide the room for payments that are held up, so that no account takes it all.
type shares struct {
	hesitating flow.Room // By whether they are prompt, and then by account.
	heldUp     flow.Room // All that pause or wait their turn, by their receivers' ledgers. It only counts.
	stuck      flow.Room // Those that pause beyond that room, by their receivers' ledgers.
	// Those that wait their turn at a connector, by whether they are prompt, which a griefer's cannot be.
	waiting map[bool]*flow.Room
	// Questions about hops, by ledger. Those for one that is down must not pile up without end.
	probing map[string]*flow.Room
	dials   flow.Limit // Of ledgers, for such questions. Each payment that is paid unasked earns one more, once the network has settled.

	// spurned are the senders for whom we lately asked every connector in vain,
	// because of their limits. Their next payments get only a few rounds, or each of
	// a griefer's orders would cost the network dozens of proposals.
	spurned memory
	// unproven are the senders whose proposals lately came to nothing. They must show that they have the money: see funds.go.
	unproven memory
	// doubted must also ask every connector first, since that was not for somebody else's slowness. Each payment that they
	// make shortens that. The busiest senders meet a full connector soonest, and a late network would be asked about all their payments.
	doubted memory
	// stalling are the ledgers whose wallets have lately stalled a prompt payment.
	stalling memory
}

const (
	// Those that hesitate all go at once when the way clears. Too many would block it
	// again, and as many more would gather behind them, without end.
	maxHesitating = 1024
	// Those that wait their turn are among the starting ones, and must leave room for new orders.
	maxWaiting = 2048
	maxStuck   = admission.MaxStarting / 4
	maxProbing = 8192 // For each ledger.
)

func newShares() shares {
	return shares{
		hesitating: flow.Room{Size: 2 * maxHesitating}, stuck: flow.Room{Size: maxStuck},
		waiting: map[bool]*flow.Room{false: {Size: maxWaiting}, true: {Size: maxWaiting}},
		probing: map[string]*flow.Room{}, dials: flow.Limit{PerSecond: 2, Burst: 2 * protocol.MaxHops},
	}
}

func (s *shares) doubt(now protocol.Instant, sender string) {
	s.unproven.add(now, sender)
	s.doubted.add(now, sender)
}

func (s *shares) probesOf(ledger string) *flow.Room {
	if s.probing[ledger] == nil {
		s.probing[ledger] = &flow.Room{Size: maxProbing}
	}
	return s.probing[ledger]
}

// A memory has who has lately done something: for half a minute each time, and a minute at most.
type memory struct {
	until   map[string]protocol.Instant
	sweepAt int // The size at which those who are forgotten are next dropped.
}

const remembered = 30 * time.Second

func (m *memory) add(now protocol.Instant, name string) {
	if m.until == nil {
		m.until = map[string]protocol.Instant{}
	}
	if len(m.until) >= m.sweepAt {
		maps.DeleteFunc(m.until, func(_ string, until protocol.Instant) bool { return until <= now })
		m.sweepAt = 2*len(m.until) + 64
	}
	if left := m.left(now, name); left <= remembered {
		m.until[name] = now.Add(left + remembered)
	}
}

// relieve takes a thirtieth of one time off.
func (m *memory) relieve(now protocol.Instant, name string) {
	if m.has(now, name) {
		m.until[name] = m.until[name].Add(-remembered / 30)
	}
}

func (m *memory) has(now protocol.Instant, name string) bool {
	return len(m.until) > 0 && m.left(now, name) > 0
}

func (m *memory) left(now protocol.Instant, name string) time.Duration {
	left := max(m.until[name].Sub(now), 0)
	if left > 2*remembered { // Our clock has gone back.
		left, m.until[name] = 2*remembered, now.Add(2*remembered)
	}
	return left
}
