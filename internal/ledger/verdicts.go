package ledger

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/protocol"
)

// The leader sees to it that every atomic escrow gets its verdict, whoever else is down.

const (
	// A notary remembers who asked, so repeats are only for questions that were lost.
	// The more there could be, the rarer they are, or they would bury a committee that is behind.
	// One ledger sees only its own share of them, so they also grow rarer as the escrow grows later.
	askAgain   = 500 * time.Millisecond
	askEach    = 2 * time.Millisecond
	askAtLeast = 3 * time.Second
	// Questions go out in rounds, of up to askLimit each, so that a storm of
	// deadlines neither costs a wake-up apiece nor holds up prompt payments.
	askGap   = 20 * time.Millisecond
	askLimit = 2048
	// quietTicks without a Down is taken to mean that a notary's link is up again.
	quietTicks = 10
	maxSeals   = 1024
)

type verdicts struct {
	notaries []*notary
	asked    protocol.Instant
	queued   map[protocol.PaymentID]bool
	seals    map[protocol.Hash]bool // Digests of those verified lately.
	bearers  map[protocol.PublicKey]*caller
}

// A notary is a member of some committee with an adopted charter.
type notary struct {
	name string
	key  protocol.PublicKey
	// It may have pushed verdicts that never arrived, so from this tick on it is
	// asked once about the escrows held between these cursors.
	tick           int
	swept, through uint64
}

func (l *leader) startVerdicts() {
	l.verdicts = verdicts{queued: map[protocol.PaymentID]bool{}, seals: map[protocol.Hash]bool{}, bearers: map[protocol.PublicKey]*caller{}}
	l.book.ResetOverdue()
	for _, charter := range l.book.Charters() {
		l.meet(&charter.Committee)
	}
}

func (l *leader) meet(committee *protocol.Committee) {
	for _, key := range committee.Members {
		known := slices.ContainsFunc(l.verdicts.notaries, func(n *notary) bool { return n.key == key })
		if member := l.directory.Holder(key); member != nil && !known {
			l.verdicts.notaries = append(l.verdicts.notaries, &notary{name: member.Name, key: key, through: l.book.Cursor()})
			l.out.Send(member.Name, &protocol.WatchVerdicts{Term: l.term})
		}
	}
}

func (l *leader) loseNotary(name string) {
	for _, n := range l.verdicts.notaries {
		if n.name == name {
			n.tick, n.swept, n.through = l.ticks+quietTicks, 0, protocol.Present
			l.out.Send(name, &protocol.WatchVerdicts{Term: l.term})
		}
	}
}

func (l *leader) tickVerdicts() {
	for _, n := range l.verdicts.notaries {
		if n.through == protocol.Present && l.ticks >= n.tick {
			n.through = l.book.Cursor()
		}
	}
}

func (n *notary) sweeping() bool { return n.swept < n.through && n.through != protocol.Present }

// ask sends a round of questions, if one is due by our clock or by the majority's.
func (l *leader) ask(own protocol.Instant) {
	v, now := &l.verdicts, max(own, l.group.Time(own))
	// A clock has been put back, and repeats were timed by it. The majority's always wavers a little.
	if v.asked.Sub(now) > askAgain {
		v.asked = now
		l.book.ResetOverdue()
	}
	due := func() protocol.Instant {
		next := l.book.NextOverdue()
		if slices.ContainsFunc(v.notaries, (*notary).sweeping) {
			next = now
		}
		if next == 0 {
			return 0
		}
		return max(next, v.asked.Add(askGap))
	}
	if at := due(); at != 0 && at <= now {
		v.asked = now
		l.askOverdue(now)
		for _, n := range v.notaries {
			l.sweep(n)
		}
	}
	if at := due(); at != 0 {
		l.out.WakeAt(own.Add(at.Sub(now)))
	}
}

func (l *leader) askOverdue(now protocol.Instant) {
	var order []protocol.CommitteeID
	overdue := map[protocol.CommitteeID][]protocol.Terms{}
	least := max(askAgain, askEach*time.Duration(l.book.Undecided()))
	again := func(late time.Duration) time.Duration { return min(max(least, late), askAtLeast) }
	for range askLimit {
		terms := l.book.Overdue(now, again)
		if terms == nil {
			break
		}
		if overdue[terms.Committee] == nil {
			order = append(order, terms.Committee)
		}
		overdue[terms.Committee] = append(overdue[terms.Committee], *terms)
	}
	for _, id := range order {
		for _, n := range l.verdicts.notaries {
			if l.sits(n, id) {
				l.sendAsk(n, overdue[id])
			}
		}
	}
}

func (l *leader) sweep(n *notary) {
	if !n.sweeping() {
		return
	}
	var payments []protocol.Terms
	from, seen := n.swept, 0
	n.swept = n.through
	for e := range l.book.Held(from) {
		seen++
		if e.Cursor > n.through {
			break
		} else if seen > askLimit {
			n.swept = e.Cursor - 1
			break
		}
		if e.Terms.Mode == protocol.Atomic && l.sits(n, e.Terms.Committee) {
			payments = append(payments, e.Terms)
		}
	}
	l.sendAsk(n, payments)
}

func (l *leader) sits(n *notary, id protocol.CommitteeID) bool {
	return slices.Contains(l.book.Charter(id).Committee.Members, n.key)
}

func (l *leader) sendAsk(n *notary, payments []protocol.Terms) {
	for some := range slices.Chunk(payments, protocol.MaxAsk) {
		l.out.Send(n.name, &protocol.Ask{Payments: some})
	}
}

// bearer is the caller under which a member's bare verdicts queue. Only the first copy of a verdict
// is kept, so its sender must not be able to put it behind commands of its own, or drop it with its link.
func (l *leader) bearer(m *config.Member) *caller {
	if l.verdicts.bearers[m.Key] == nil {
		l.verdicts.bearers[m.Key] = &caller{name: m.Name, key: m.Key}
	}
	return l.verdicts.bearers[m.Key]
}

// hearVerdicts takes verdicts that came bare. Any that are dropped will be asked for.
// They are verified before they queue, so that the other members' copies need not:
// in a backlog those would fill the entries, and more verdicts would become overdue.
func (l *leader) hearVerdicts(c *caller, m *protocol.Verdicts) {
	if m = l.wanted(m); m == nil || book.Check(m) != protocol.OK || l.debts[c.key] > maxDebt {
		return
	}
	switch refusal := l.verifyVerdicts(c.key, m); {
	case refusal == protocol.BadCertificate:
		l.debts[c.key] += sealDebt
	case refusal == protocol.OK:
		l.verdicts.reserve(m)
		if l.admit(&command{Command: book.Command{Body: m}, caller: c, bare: true}) != protocol.OK {
			l.verdicts.release(m)
		}
	}
}

// wanted returns the verdicts that would settle something, or nil. Several
// members push each verdict, and all copies but the first end here.
func (l *leader) wanted(m *protocol.Verdicts) *protocol.Verdicts {
	var proven []protocol.Proven
	for _, p := range m.Proven {
		if l.book.Awaits(p.Verdict.Payment, m.Seal.Committee) && !l.verdicts.queued[p.Verdict.Payment] {
			proven = append(proven, p)
		}
	}
	if proven == nil {
		return nil
	}
	return &protocol.Verdicts{Seal: m.Seal, Proven: proven}
}

// verifyVerdicts leaves in the message only what may be logged.
func (l *leader) verifyVerdicts(sender protocol.PublicKey, m *protocol.Verdicts) protocol.Refusal {
	charter := l.book.Charter(m.Seal.Committee)
	stray := func(p protocol.Proven) bool { return !m.Seal.Covers(p.Verdict, p.Path) }
	switch {
	case charter == nil:
		return protocol.NoCharter
	case slices.ContainsFunc(m.Proven, stray) || !l.verdicts.genuine(&m.Seal, &charter.Committee):
		return protocol.BadCertificate
	}
	// The rest still settle. An escrow whose verdict is dropped stays held, and is asked about as before.
	var forged int
	m.Proven, forged = l.book.Sift(m)
	if forged > 0 {
		l.debts[sender] += sealDebt * forged
		slog.Error("a committee has sealed execute verdicts that their receivers never signed, so more than f of it are faulty",
			"committee", m.Seal.Committee, "height", m.Seal.Height, "verdicts", forged)
	}
	if forged > 0 && len(m.Proven) == 0 {
		return protocol.BadSignature
	}
	return protocol.OK
}

// genuine checks a seal, unless it has lately checked the very same.
func (v *verdicts) genuine(seal *protocol.Seal, committee *protocol.Committee) bool {
	digest := seal.Digest()
	if v.seals[digest] {
		return true
	}
	if !seal.Genuine(committee) {
		return false
	}
	if len(v.seals) >= maxSeals {
		clear(v.seals)
	}
	v.seals[digest] = true
	return true
}

// reserve takes note that verdicts are queued. It drops any that the message repeats, which would be padding.
func (v *verdicts) reserve(m *protocol.Verdicts) {
	m.Proven = slices.DeleteFunc(m.Proven, func(p protocol.Proven) bool {
		repeated := v.queued[p.Verdict.Payment]
		v.queued[p.Verdict.Payment] = true
		return repeated
	})
}

// release takes note that queued verdicts have been applied, or dropped.
func (v *verdicts) release(m *protocol.Verdicts) {
	for _, p := range m.Proven {
		delete(v.queued, p.Verdict.Payment)
	}
}
