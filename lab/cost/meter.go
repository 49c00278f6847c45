// Package cost counts what a payment costs each role. The simulator feeds its
// Meter, and its test holds each role to a budget that only falls.
package cost

import (
	"context"
	"runtime"
	"runtime/pprof"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// Roles are those that are metered.
var Roles = []config.Role{config.Wallet, config.Connector, config.Replica, config.Notary}

// A Bill is what all the nodes of one role have used.
type Bill struct {
	Allocations, Allocated uint64 // Objects, and their bytes.
	Digests, Signatures    uint64 // Taken, and checked.
	Messages, Sent         uint64 // Those that they sent, and their bytes.
	Packets                uint64 // Writes to sockets, each with all that a round had for one peer.
	Commands               uint64 // That they asked ledgers to log.
	Time                   time.Duration
}

// A Meter charges work to the role that does it. Its counters are the whole program's, so nothing may run beside it.
// A nil Meter does nothing.
type Meter struct {
	Bills map[config.Role]*Bill
	Only  config.Role // If set, no other role is charged.

	exact  bool
	role   config.Role // Being charged, if any.
	last   Bill        // The program's counters when that began.
	start  time.Time
	labels map[config.Role]context.Context
	memory runtime.MemStats
}

// NewMeter returns a meter that charges nobody yet. Only an exact one counts allocations, which spoils its times.
func NewMeter(exact bool) *Meter {
	m := &Meter{Bills: map[config.Role]*Bill{}, exact: exact, start: time.Now(), labels: map[config.Role]context.Context{}}
	for _, role := range Roles {
		m.Bills[role] = new(Bill)
		m.labels[role] = pprof.WithLabels(context.Background(), pprof.Labels("role", string(role)))
	}
	return m
}

// Charge makes a role pay from now on, and returns the one that paid until now. A CPU profile has it as the label "role".
func (m *Meter) Charge(role config.Role) (before config.Role) {
	if m == nil {
		return ""
	}
	if m.exact {
		runtime.ReadMemStats(&m.memory)
	}
	now := Bill{
		Allocations: m.memory.Mallocs, Allocated: m.memory.TotalAlloc,
		Digests: protocol.DigestsTaken(), Signatures: protocol.SignaturesChecked(), Time: time.Since(m.start),
	}
	if b := m.bill(m.role); b != nil {
		b.Allocations += now.Allocations - m.last.Allocations
		b.Allocated += now.Allocated - m.last.Allocated
		b.Digests += now.Digests - m.last.Digests
		b.Signatures += now.Signatures - m.last.Signatures
		b.Time += now.Time - m.last.Time
	}
	labels := m.labels[role]
	if labels == nil {
		labels = context.Background()
	}
	pprof.SetGoroutineLabels(labels)
	before, m.role, m.last = m.role, role, now
	return before
}

// Sent counts a message, which carries some commands for a ledger or none.
func (m *Meter) Sent(role config.Role, bytes, commands int) {
	if b := m.bill(role); b != nil {
		b.Messages, b.Sent, b.Commands = b.Messages+1, b.Sent+uint64(bytes), b.Commands+uint64(commands)
	}
}

// Wrote counts a batch of messages that leaves for one peer.
func (m *Meter) Wrote(role config.Role) {
	if b := m.bill(role); b != nil {
		b.Packets++
	}
}

func (m *Meter) bill(role config.Role) *Bill {
	if m == nil || m.Only != "" && m.Only != role {
		return nil
	}
	return m.Bills[role]
}
