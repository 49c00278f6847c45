package ledger

import (
	"cmp"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// This file is how a leader makes the log's entries, and applies its own.

const (
	// An entry costs a sync and two wake-ups on every replica however little is
	// in it. So a leader makes a short burst at once, and then one per entryGap,
	// or fewer when the machine is short of CPU.
	roundsPerEntry = 7
	entryGap       = 4 * time.Millisecond
	entryBurst     = 4
	// Full entries need not wait for a slow sync, which would bound the ledger's rate. Those are fullGap apart, and stop when mostAhead are unapplied.
	fullGap   = 8 * time.Millisecond
	mostAhead = 8
	// A commit takes two syncs, so that is too few for a hub once a sync takes 100 ms. Where no claim could come to wait behind them, there may be mostUnclaimed.
	mostUnclaimed = 24
)

type proposal struct {
	index    uint64
	began    protocol.Instant // By our own clock.
	entry    *book.Entry      // Without its commands.
	commands []*intake.Command
	filled   int64 // The portion, if it was full and had no claim to make.
}

func (l *leader) entryGap() time.Duration { return max(entryGap, roundsPerEntry*l.strain.Period()) }

// mayPropose reports whether the log would take an entry now. If not, another round comes when it may.
func (l *leader) mayPropose(now protocol.Instant) bool {
	if l.group.Syncing() {
		return l.mayRunAhead(now) // Its end brings a round.
	}
	if l.intake.Full() {
		return true // To wait would not make it any cheaper, and would bound the ledger's rate.
	}
	gap := l.entryGap()
	l.paced = min(max(l.paced, now), now.Add(entryBurst*gap))
	at := l.paced.Add(-(entryBurst - 1) * gap)
	if !l.intake.Pressed() && l.entered <= now {
		at = min(max(at, l.nextBeat()), l.extraAt(now))
	}
	if at > now {
		l.out.WakeAt(at)
	}
	return at <= now
}

func (l *leader) mayRunAhead(now protocol.Instant) bool {
	if !l.intake.Full() || len(l.proposals) >= l.portion.of(l.mayBeAhead()) {
		return false
	}
	at := min(l.entered, now).Add(fullGap)
	if at > now {
		l.out.WakeAt(at)
	}
	return at <= now
}

// mayBeAhead is how many entries may be unapplied. A claim follows its escrow's entry, so those before that never delay it.
func (l *leader) mayBeAhead() int {
	if l.book.HoldsOnlyAtomic() && !l.intake.Pressed() && len(l.proposals) > 0 && l.claimableAt < l.proposals[0].index {
		return mostUnclaimed
	}
	return mostAhead
}

// propose puts the next commands in one entry.
func (l *leader) propose(now, logTime protocol.Instant) {
	if l.intake.Len() == 0 || !l.mayPropose(now) {
		return
	}
	full := l.intake.Full() && !l.intake.Pressed() // Claims keep no beat in any case, and are quicker in small entries.
	commands, answered := l.intake.Verify(now, l.checker, l.directory, l.intake.Take())
	l.answer(answered)
	if len(commands) == 0 {
		l.out.WakeAt(now.Add(time.Microsecond))
		return
	}
	e, level := l.newEntry(logTime), l.spaceLevel()
	e.Wallet, e.Mark, l.writer.Short = l.walletToName(), l.nextMark(), l.group.Revision() >= roster.KeptLog
	for i, c := range commands {
		book.Expect(&commands[min(i+2, len(commands)-1)].Command, &commands[min(i+4, len(commands)-1)].Command)
		c.TurnedAway = c.Repeat() || !l.hasSpaceFor(c, l.levelFor(c, level))
		if c.TurnedAway {
			continue
		}
		if p, ok := c.Body.(*protocol.Prepare); ok && p.Terms.Mode == protocol.Universal {
			l.claimableAt = l.log.End().Index + 1
		}
		if l.writer.Short && !c.Again {
			l.book.Cite(&c.Command)
		}
		l.writer.Add(&c.Command)
	}
	if l.enter(now, e, commands); full {
		l.proposals[len(l.proposals)-1].filled = l.portion.size()
	}
	l.mayRunAhead(now) // For its wake-up.
}

// walletToName is the wallet's identity, if the book lacks it.
func (l *leader) walletToName() *protocol.PublicKey {
	if wallet := l.directory.Member(l.ledger.Wallet); wallet != nil && !l.book.Named() {
		return new(wallet.Identity())
	}
	return nil
}

// apply carries out an entry, and answers its commands, if this leader proposed it.
func (l *leader) apply(at raftlog.Position, data []byte) bool {
	if len(l.proposals) == 0 || at != (raftlog.Position{Index: l.proposals[0].index, Term: l.term}) {
		return false
	}
	p := l.proposals[0]
	l.proposals[0], l.proposals = proposal{}, l.proposals[1:]
	if !onlyRows(p.commands) {
		l.lister.Committed(l.clock, l.clock.Sub(p.began), l.beat.Every, l.commands >= starvedCommands)
	}
	l.portion.committed(p.began, p.filled)
	l.book.Enter(p.entry)
	for i, c := range p.commands {
		if i%book.Foresight == 0 {
			l.foresee(p.commands[i:min(i+book.Foresight, len(p.commands))])
		}
		l.finish(c, l.carryOut(c))
	}
	l.callers.Applying(nil, 0)
	l.book.Leave(at.Index, p.entry, data)
	return true
}

// foresee comes just before some commands are carried out. Each pass needs what the last has fetched.
func (l *leader) foresee(commands []*intake.Command) {
	for _, c := range commands {
		warm.Value(c)
	}
	for _, c := range commands {
		if m, ok := c.Body.(*protocol.Prepare); ok {
			warm.Value(m)
		}
	}
	for _, c := range commands {
		l.book.Foresee(&c.Command)
	}
}

// carryOut lets a command's tag name only the escrow that it makes. One that it finds in its slot may be of another payment.
func (l *leader) carryOut(c *intake.Command) book.Result {
	asker, _ := c.Asker.(*caller)
	defer l.callers.Applying(asker, 0)
	if c.Repeat() {
		return l.book.Repeat(&c.Command, c.Found.Answer)
	}
	if c.TurnedAway {
		return l.book.TurnAway(&c.Command)
	}
	l.callers.Applying(asker, c.KeptTag)
	r := l.book.Apply(&c.Command)
	if c.Found != nil && len(c.Found.Filled) > 0 && r.Refusal == protocol.OK {
		r.Received = cmp.Or(r.Received, new(protocol.Received))
		r.Received.Filled = append(c.Found.Filled, r.Received.Filled...)
	}
	return r
}

// newEntry returns one with no content.
func (l *leader) newEntry(logTime protocol.Instant) *book.Entry {
	return &book.Entry{Reign: l.reign, Committed: l.book.History().Head().Index, Now: logTime}
}

// enter proposes an entry, which has those of some commands that are not turned away, and returns its index.
func (l *leader) enter(now protocol.Instant, e *book.Entry, commands []*intake.Command) uint64 {
	index := l.group.Propose(l.writer.Finish(*e))
	l.proposals = append(l.proposals, proposal{index: index, began: now, entry: e, commands: commands})
	l.paced, l.entered, l.commands = l.paced.Add(l.entryGap()), now, l.commands+len(commands)
	l.overdue = false
	return index
}

// changed tells the leader's parts of a change to an escrow.
func (l *leader) changed(e *protocol.Escrow, h *book.Held, payer, payee *book.Holders) {
	switch {
	case h == nil || e.Terms.Mode != protocol.Atomic:
	case e.State == protocol.Prepared:
		l.asker.Held(e, h.Payment())
	default:
		l.asker.Settled(e)
		if roll := l.verdicts.Settled(h); roll != nil {
			l.lister.Voted(l.clock, l.directory, roll, e.Terms.Receiver)
		}
	}
	l.callers.Publish(e, h, payer, payee)
}

func (l *leader) adopted(charter *protocol.Charter) {
	l.asker.Meet(&charter.Committee)
	l.lister.Meet(l.clock, l.directory, charter.Committee.Identities())
	l.callers.Adopted(charter)
}
