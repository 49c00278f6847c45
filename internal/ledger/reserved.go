package ledger

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A connector has paid for what it claims, so its claim must be in time however many others there are.
// Equal shares cannot promise that. So the book reserves one claim for each escrow that pays a member,
// and bounds how many fall due together. Reserved claims have a part of each entry, and go by expiry.
// docs/ledger.md has the argument.

const (
	// reservedBytes is the part of a chunk for which an entry has one reserved claim, beside its other commands.
	// That makes 2,048, which is five times as many escrows as those others can prepare.
	reservedBytes = 256
	// Those whose escrows expire within dueSoon, or as dueWithin says, share dueTime of each round, so that their claims are read as fast as they fall due.
	dueSoon = 4 * time.Second
	dueTime = 8 * time.Millisecond
	// maxDueWithin bounds the periods that are looked through, if a ledger publishes very long bounds.
	maxDueWithin = 3 * time.Minute
	// replicaTime is the same for each other replica: no claim counts until the log has carried it.
	replicaTime = 6 * time.Millisecond
)

// reserved holds the reserved claims that have yet to be taken for an entry.
type reserved struct {
	used  map[protocol.EscrowID]bool // The held escrows whose claims have come in this term, true or false.
	queue node.Timers[*command]      // By their escrows' expiry.
}

// reserving returns the held escrow that a claim is for, if that has a reserved claim.
func (r *Replica) reserving(claim *protocol.Claim) *protocol.Escrow {
	if e := r.book.HeldEscrow(claim.Escrow); e != nil && r.book.Reserves(&e.Prepare) && claim.IsFor(&e.Terms) {
		return e
	}
	return nil
}

// redeem reports whether a command is the reserved claim of a held escrow, and notes that escrow's expiry in it.
func (l *leader) redeem(m *command) bool {
	claim, ok := m.Body.(*protocol.Claim)
	if !ok || l.reserved.used[claim.Escrow] {
		return false
	}
	e := l.reserving(claim)
	if e == nil || !l.book.Holders(e.Payee).Include(m.Caller) {
		return false
	}
	l.reserved.used[e.ID], m.expiry = true, e.Expiry
	return true
}

// takeReserved returns at most n claims, from those that expire first. One that is too late already is left to its caller's turn.
func (l *leader) takeReserved(n int) (commands []*command) {
	for m := range l.reserved.queue.Due(math.MaxInt64) {
		if m.taken || m.expiry <= l.book.Now() {
			continue
		}
		m.taken, commands = true, append(commands, m)
		for turns, name := &l.intake.queue, m.caller.name; turns.Len(flow.Urgent, name) > 0 && turns.First(flow.Urgent, name).taken; {
			turns.Take(flow.Urgent, name)
		}
		if len(commands) == n {
			break
		}
	}
	return commands
}

func (r *reserved) changed(e *protocol.Escrow) {
	if e.State != protocol.Prepared {
		delete(r.used, e.ID)
	}
}

// dueWithin reaches as far as a claim is pressing, or one that earned no time yet could be in the way of one that is due.
func (r *Replica) dueWithin() time.Duration {
	return min(max(dueSoon, r.ledger.Bounds().Pressing()), maxDueWithin)
}

// favourPayees shares dueTime among those who may soon need to claim, by how many claims they may have.
func (r *Replica) favourPayees() {
	payees, total := r.book.FallingDue(r.clock, r.dueWithin())
	r.favoured = r.favoured[:0]
	for _, account := range slices.Sorted(maps.Keys(payees)) {
		holders := r.book.Holders(account)
		for _, m := range []*config.Member{r.directory.Identified(holders.Owner), r.directory.Identified(holders.Watcher)} {
			if m != nil && r.greeted[m.Name] && payees[account] > 0 {
				r.favoured = append(r.favoured, node.Favour{Sender: m.Name, Time: dueTime * time.Duration(payees[account]) / time.Duration(total)})
			}
		}
	}
}

// favour asks that the next round read what claims wait for, whoever else has sent anything.
func (r *Replica) favour() {
	for _, name := range r.ledger.Replicas {
		r.out.Favour(node.Favour{Sender: name, Time: replicaTime})
	}
	r.out.Favour(r.favoured...)
	if r.leader != nil {
		r.leader.favourNotaries()
	}
}
