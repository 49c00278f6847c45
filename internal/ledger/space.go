package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// The replicas' disks differ, so the book knows nothing of them: the leader leaves out of the log what there is no space for.
// It gives that refusal only when the entry that would have held the command is applied. Any sooner, an earlier copy
// of the command might still commit, or another leader might have carried it out.

// owedPerByte is what settling may write for each byte that is held: the escrow in the history, its certificate,
// and the wallet's record of its offer or of its order's end.
const owedPerByte = 4

func (r *Replica) readSpace(reading space.Reading) {
	r.gauge.Take(reading, owedPerByte*uint64(r.book.HeldBytes()))
	peers := slices.DeleteFunc(slices.Clone(r.ledger.Replicas), func(name string) bool { return name == r.name })
	if r.gauge.Tell(&r.out, peers); tight(reading) {
		for _, name := range peers {
			r.out.Send(name, &Tight{reading})
		}
	}
	maps.DeleteFunc(r.tightPeers, func(_ string, p tightPeer) bool { return r.clock.Sub(p.heard).Abs() > tightFor })
	r.shortages.Age()
	var notaries []string
	if r.leader != nil && r.shortages.Any() {
		notaries = r.leader.asker.Notaries()
	}
	for _, name := range r.shortages.Rationing() {
		if r.directory.Is(name, config.Notary) && !slices.Contains(notaries, name) {
			notaries = append(notaries, name)
		}
	}
	r.shortages.Sound(&r.out, notaries)
	if r.leader != nil {
		r.leader.asker.ReviseRation()
	}
}

// presumeRations keeps what has fallen due during a stop from using up a ration before the replica hears of it.
func (r *Replica) presumeRations() {
	const presumed = 512
	if r.book.HeldCount() <= presumed || r.appliedTicks > int(time.Second/TickEvery) {
		return
	}
	for _, charter := range r.book.Charters() {
		for _, identity := range charter.Committee.Identities() {
			if member := r.directory.Identified(identity); member != nil {
				r.shortages.Presume(member.Name, charter.Committee.ID(), presumed)
			}
		}
	}
}

func (r *Replica) tickPresumption() {
	if r.appliedTicks != int(5*time.Second/TickEvery) {
		return
	}
	if r.shortages.StopPresuming(); r.leader != nil {
		r.leader.asker.ReviseRation()
	}
}

func (r *Replica) hearShortage(from string, m *protocol.Shortage) {
	r.shortages.Hear(from, m)
	if r.leader != nil {
		r.leader.asker.HearRation(from, m.Ration)
	}
}

// spaceLevel is the best that a majority of the replicas that are up can offer, since a commit needs no more.
// A minority that is short, be it the leader, goes on writing until a write fails, and the ledger outlives it.
func (l *leader) spaceLevel() space.Level {
	worst := max(l.gauge.Level, l.shortages.Worst(l.ledger.Replicas))
	if worst == space.Ample {
		return worst
	}
	levels := []space.Level{l.gauge.Level}
	for _, name := range l.group.Following() {
		levels = append(levels, l.shortages.Level(name))
	}
	slices.Sort(levels)
	if last := l.group.Size() / 2; last < len(levels) {
		return levels[last]
	}
	return worst // Nothing commits until some replica is back, and that may be the fullest.
}

// hasSpaceFor reports whether a command may be logged.
func (l *leader) hasSpaceFor(c *intake.Command, level space.Level) bool {
	switch m := c.Body.(type) {
	case *protocol.Claim, *protocol.HandBack, *protocol.Verdicts:
		return true // Each changes a held escrow, or nothing. The log's own files are used again.
	case *protocol.Receive:
		return true // It adds a little to escrows that the ledger had space for.
	case *protocol.Lead:
		return true // It replaces one row, and the wallet settles nothing without it.
	case *protocol.Write:
		return l.book.Rows.Fits(c.Caller, m, l.rowLimits(level))
	case *protocol.Reconciled, *protocol.Conclude, *protocol.Waive, *protocol.Settle, *protocol.Prove, *protocol.Reinstate, *protocol.Break:
		return true // The ledger had space for what it lost, and must not go on without that.
	case *protocol.Bar:
		return level < space.AtFloor || l.book.Awaiting(m.Terms.ID()) != nil
	case *protocol.Void:
		return level == space.Ample || c.Asker.(*caller).Wallet && (endsTakenOrder(m) || l.followsRefund(m.Slot))
	case *protocol.Administer:
		return level == space.Ample || l.freezes(m, level)
	case *protocol.Prepare:
		return level == space.Ample && !l.closed(m.Terms.Committee)
	}
	return level == space.Ample
}

// freezes reports whether a command is a freeze, or opens the account that records those. Refused, it would
// race the account's own orders when space came back. At the floor, each account can have only one.
func (l *leader) freezes(m *protocol.Administer, level space.Level) bool {
	if m.Act == protocol.OpenAccount {
		return m.Account == m.Payer && l.book.Holders(m.Payer) == nil
	}
	return m.Act == protocol.Freeze && (level < space.AtFloor || l.book.Balance(m.Account).Standing == protocol.Active ||
		m.Payer == protocol.Mint && !l.book.FrozenByOperator(m.Account))
}

// endsTakenOrder reports whether a wallet's Void is the end of an order that it has confirmed, or sent Locks for. That of any other order has no deadline.
func endsTakenOrder(m *protocol.Void) bool {
	return m.Deadline != 0 && len(m.Note) > 0 && m.Note[0] != protocol.RecordMark && m.Note[0] != protocol.InscriptionMark
}

// followsRefund reports whether a slot's void would record the end of an order whose money has come back.
func (l *leader) followsRefund(s protocol.Slot) bool {
	if s.Attempt == 0 {
		return false
	}
	s.Attempt--
	e := l.book.Escrow(s.On(l.ledger.ID), false)
	return e != nil && e.State == protocol.Refunded
}

// closed reports whether a committee is too short of space for new payments. It must decide
// whatever is locked under it, so only the ledgers can refuse those in its place.
func (l *leader) closed(id protocol.CommitteeID) bool {
	if !l.shortages.Any() || l.book.Charter(id) == nil {
		return false
	}
	committee := &l.book.Charter(id).Committee
	names := make([]string, len(committee.Members))
	for i, m := range committee.Members {
		if member := l.directory.Identified(m.Identity); member != nil {
			names[i] = member.Name
		}
	}
	return l.shortages.Closed(id, names, committee.F())
}
