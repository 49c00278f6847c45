package send

import (
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// All our customers spend the same wallet's room and rate limits: in our memory, and with
// each ledger, connector and notary. Shares divide those among the accounts, so that
// one which asks for too much is told that we are busy, and nobody else is.
type shares struct {
	open       flow.Room // Payments under way.
	bulk       flow.Room // Of those, each account's beyond its first fewPayments.
	starting   flow.Room // Of those, the ones that the ledger has yet to save.
	hesitating flow.Room // By whether they are prompt, and then by account.
	stuck      flow.Room // Those that pause beyond that room, by their receivers' ledgers.
	// Those that wait their turn at a connector, by whether they are prompt, which a griefer's cannot be.
	waiting map[bool]*flow.Room
	// Questions about hops, by ledger. Those for one that is down must not pile up without end.
	probing map[string]*flow.Room

	// spurned are the senders for whom we lately asked every connector in vain,
	// because of their limits. Their next payments get only a few rounds, or each of
	// a griefer's orders would cost the network dozens of proposals.
	spurned memory
	// doubted are the senders whose proposals lately came to nothing: see funds.go.
	doubted memory
	// stalling are the ledgers whose wallets have lately stalled a prompt payment.
	stalling memory
}

const (
	maxPayments = 1 << 20
	// A connector carries some 90,000 payments for one wallet, and a committee takes a second to abort
	// 10,000 that share a deadline. So one account may have half of maxBulk open, and all heavy ones
	// together stay far below the first number.
	fewPayments = 256
	maxBulk     = 1 << 14
	maxStarting = 8192
	// Those that hesitate all go at once when the way clears. Too many would block it
	// again, and as many more would gather behind them, without end.
	maxHesitating = 1024
	// Those that wait their turn are among the starting ones, and must leave room for new orders.
	maxWaiting = maxStarting / 4
	maxStuck   = maxStarting / 4
	maxProbing = 8192 // For each ledger.
)

func newShares() shares {
	return shares{
		open: flow.Room{Size: maxPayments}, bulk: flow.Room{Size: maxBulk}, starting: flow.Room{Size: maxStarting},
		hesitating: flow.Room{Size: 2 * maxHesitating}, stuck: flow.Room{Size: maxStuck},
		waiting: map[bool]*flow.Room{false: {Size: maxWaiting}, true: {Size: maxWaiting}},
		probing: map[string]*flow.Room{}, spurned: newMemory(), doubted: newMemory(), stalling: newMemory(),
	}
}

// roomFor reports whether an account may order another payment.
func (s *shares) roomFor(account string) bool {
	light := s.open.Held(account) < fewPayments
	return s.open.Fits(account, 1) && s.starting.Fits(account, 1) && (light || s.bulk.Fits(account, 1))
}

func (s *shares) opened(account string) {
	if s.open.Held(account) >= fewPayments {
		s.bulk.Take(account, 1)
	}
	s.open.Take(account, 1)
	s.starting.Take(account, 1)
}

func (s *shares) saved(account string) { s.starting.Free(account, 1) }

func (s *shares) ended(account string) {
	s.open.Free(account, 1)
	if s.open.Held(account) >= fewPayments {
		s.bulk.Free(account, 1)
	}
}

func (s *shares) probesOf(ledger string) *flow.Room {
	if s.probing[ledger] == nil {
		s.probing[ledger] = &flow.Room{Size: maxProbing}
	}
	return s.probing[ledger]
}

// A memory has who has lately done something: for half a minute each time, and a minute at most.
type memory struct{ seconds flow.Limit }

func newMemory() memory { return memory{flow.Limit{PerSecond: 1, Burst: 60}} }

func (m *memory) add(now protocol.Instant, name string) {
	m.seconds.Allow(now, name, m.seconds.Burst/2)
}

func (m *memory) has(now protocol.Instant, name string) bool {
	return m.seconds.Wait(now, name, m.seconds.Burst) > 0
}
