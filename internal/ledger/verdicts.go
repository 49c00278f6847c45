package ledger

import (
	"log/slog"
	"slices"
	"strconv"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/protocol"
)

// The leader sees to it that every atomic escrow gets its verdict, whoever else is down.

const (
	// Questions go out in rounds, of up to askLimit each, so that a storm of
	// deadlines neither costs a wake-up apiece nor holds up prompt payments.
	askGap   = 20 * time.Millisecond
	askLimit = 2048
	// sortLimit bounds the escrows that one round of the core finds overdue. The next follows at once.
	sortLimit = 16 << 10
	// A sweep's questions go ahead of later ones in the link, so they are fewer. It leaves out escrows
	// within sweepMargin of their deadlines: a notary would start on those, out of their payers' turn.
	sweepLimit  = 1024
	sweepMargin = 3 * time.Second
	// quietTicks without a Down is taken to mean that a notary's link is up again.
	quietTicks = 10
	// Fewer arrivals than this are not worth a message: a notary takes that many Submits on trust.
	leastArrivals = 64
	// A sender's verdicts are bulk once so many bytes of its escrows wait to be settled: a few hundred ordinary ones.
	maxLightBurden = 256 << 10
	maxSeals       = 1024
)

type verdicts struct {
	notaries []*notary
	asked    protocol.Instant
	arrivals int // Atomic escrows that are the last of their routes, and bars, since the notaries were last told.
	overdue  []*questions
	queued   map[protocol.PaymentID]burden // Verdicts that wait for the log,
	burdens  map[sender]int                // and the bytes of the escrows that they will settle.
	seals    map[protocol.Hash]bool        // Digests of those verified lately.
	bearers  map[protocol.PublicKey]*caller
}

// A sender is whoever an escrow is really for. A connector says who that is, but whatever it says can only divide its own share.
type sender struct {
	key    protocol.PublicKey // The payer's.
	via    string             // A connector's origin, or anyone else's account.
	number uint64             // Within that origin.
}

func (s sender) path() []string {
	return []string{string(s.key[:]), s.via, strconv.FormatUint(s.number, 36)}
}

// A burden is the work that one verdict will make.
type burden struct {
	sender
	size int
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
	l.verdicts = verdicts{queued: map[protocol.PaymentID]burden{}, burdens: map[sender]int{}, seals: map[protocol.Hash]bool{}, bearers: map[protocol.PublicKey]*caller{}}
	l.book.ResetOverdue()
	for _, charter := range l.book.Charters() {
		l.meet(&charter.Committee)
	}
}

func (l *leader) meet(committee *protocol.Committee) {
	for _, key := range committee.Identities() {
		known := slices.ContainsFunc(l.verdicts.notaries, func(n *notary) bool { return n.key == key })
		if member := l.directory.Identified(key); member != nil && !known {
			l.verdicts.notaries = append(l.verdicts.notaries, &notary{name: member.Name, key: key, through: l.book.Cursor()})
			l.greet(member.Name)
		}
	}
}

// greet is for a notary that may know nothing of this leader, or of the escrows that it holds.
func (l *leader) greet(name string) {
	l.out.Send(name, &protocol.WatchVerdicts{Term: l.term})
	if held := l.book.HeldCount(); held >= leastArrivals {
		l.out.Send(name, &protocol.Arrivals{Payments: held, Held: held})
	}
}

func (l *leader) loseNotary(name string) {
	for _, n := range l.verdicts.notaries {
		if n.name == name {
			n.tick, n.swept, n.through = l.ticks+quietTicks, 0, protocol.Present
			l.greet(name)
		}
	}
}

func (l *leader) tickVerdicts() {
	if v := &l.verdicts; v.arrivals >= leastArrivals {
		for _, n := range v.notaries {
			l.out.SendLazily(n.name, &protocol.Arrivals{Payments: v.arrivals, Held: l.book.HeldCount()})
		}
		v.arrivals = 0
	}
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
		v.overdue = nil
		l.book.ResetOverdue()
	}
	l.sortOverdue(now)
	due := func() protocol.Instant {
		next := l.book.NextOverdue()
		for _, qs := range v.overdue {
			if at := qs.next(now); at != 0 && (next == 0 || at < next) {
				next = at
			}
		}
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
			l.sweep(now, n)
		}
	}
	if at := due(); at != 0 {
		l.out.WakeAt(own.Add(at.Sub(now)))
	}
}

// sortOverdue puts escrows that have passed their deadlines in their payers' queues.
func (l *leader) sortOverdue(now protocol.Instant) {
	for range sortLimit {
		e := l.book.Overdue(now)
		if e == nil {
			return
		}
		qs := l.verdicts.under(e.Terms.Committee)
		if qs == nil {
			qs = newQuestions(e.Terms.Committee)
			l.verdicts.overdue = append(l.verdicts.overdue, qs)
		}
		qs.add(e, l.senderOf(e).path())
	}
}

func (l *leader) senderOf(e *protocol.Escrow) sender {
	owner := l.book.Holders(e.Payer).Owner
	if m := l.directory.Identified(owner); m != nil && m.Role == config.Connector {
		return sender{owner, e.Route.Origin, e.Sender}
	}
	return sender{key: owner, via: e.Payer}
}

func (v *verdicts) under(committee protocol.CommitteeID) *questions {
	for _, qs := range v.overdue {
		if qs.committee == committee {
			return qs
		}
	}
	return nil
}

// changed takes note of a change to an escrow.
func (v *verdicts) changed(e *protocol.Escrow) {
	if qs := v.under(e.Terms.Committee); qs != nil && e.State != protocol.Prepared {
		qs.answered(v.asked, e.ID)
	}
	if e.State == protocol.Prepared && e.Terms.Mode == protocol.Atomic && len(e.Route.Letters) == 1 {
		v.arrivals++
	}
}

func (l *leader) askOverdue(now protocol.Instant) {
	for _, qs := range l.verdicts.overdue {
		few, bulk := qs.take(now, l.book.Holds)
		for _, n := range l.verdicts.notaries {
			if len(few)+len(bulk) > 0 && l.sits(n, qs.committee) {
				l.sendAsk(n, few, false)
				l.sendAsk(n, bulk, true)
			}
		}
	}
	l.verdicts.overdue = slices.DeleteFunc(l.verdicts.overdue, (*questions).idle)
}

func (l *leader) sweep(now protocol.Instant, n *notary) {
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
		} else if seen > sweepLimit {
			n.swept = e.Cursor - 1
			break
		}
		if e.Terms.Mode == protocol.Atomic && e.Terms.Deadline.Sub(now) > sweepMargin && l.sits(n, e.Terms.Committee) {
			payments = append(payments, e.Terms)
		}
	}
	l.sendAsk(n, payments, true)
}

func (l *leader) sits(n *notary, id protocol.CommitteeID) bool {
	return l.book.Charter(id).Committee.Place(n.key) >= 0
}

func (l *leader) sendAsk(n *notary, payments []protocol.Terms, bulk bool) {
	for some := range slices.Chunk(payments, protocol.MaxAsk) {
		l.out.Send(n.name, &protocol.Ask{Payments: some, Bulk: bulk})
	}
}

// bearer is the caller under which a member's bare verdicts queue. Only the first copy of a verdict
// is kept, so its sender must not be able to put it behind commands of its own, or drop it with its link.
func (l *leader) bearer(m *config.Member) *caller {
	if l.verdicts.bearers[m.Key] == nil {
		l.verdicts.bearers[m.Key] = &caller{name: m.Name, key: m.Identity()}
	}
	return l.verdicts.bearers[m.Key]
}

// hearVerdicts takes verdicts that came bare. Any that are dropped will be asked for.
// They are verified before they queue, so that the other members' copies need not:
// in a backlog those would fill the entries, and more verdicts would become overdue.
func (l *leader) hearVerdicts(c *caller, m *protocol.Verdicts) {
	m = l.wanted(m)
	if m == nil || book.Check(m) != protocol.OK || l.forging(c) {
		return
	}
	switch refusal := l.verifyVerdicts(c, m); {
	case refusal == protocol.BadCertificate:
		l.forged(c, sealForgery)
	case refusal == protocol.OK:
		light, bulk := l.reserve(m.Proven)
		l.queueVerdicts(c, &protocol.Verdicts{Seal: m.Seal, Proven: light}, false)
		l.queueVerdicts(c, &protocol.Verdicts{Seal: m.Seal, Proven: bulk}, true)
	}
}

func (l *leader) queueVerdicts(c *caller, m *protocol.Verdicts, bulk bool) {
	if len(m.Proven) > 0 && l.admit(&command{Command: book.Command{Body: m}, caller: c, bare: true, bulk: bulk}) != protocol.OK {
		l.verdicts.release(m)
	}
}

// wanted returns the verdicts that would settle something, or nil. Several
// members push each verdict, and all copies but the first end here.
func (l *leader) wanted(m *protocol.Verdicts) *protocol.Verdicts {
	var proven []protocol.Proven
	for _, p := range m.Proven {
		if _, queued := l.verdicts.queued[p.Verdict.Payment]; !queued && l.book.Awaits(p.Verdict.Payment, m.Seal.Committee) {
			proven = append(proven, p)
		}
	}
	if proven == nil {
		return nil
	}
	return &protocol.Verdicts{Seal: m.Seal, Proven: proven}
}

// verifyVerdicts leaves in the message only what may be logged.
func (l *leader) verifyVerdicts(sender *caller, m *protocol.Verdicts) protocol.Refusal {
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
		l.forged(sender, sealForgery*forged)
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

// reserve takes note that verdicts are queued, and drops repeats, which would be padding. It sets apart
// those of senders that have many waiting: one page holds everyone's, and dust may be slow to settle.
func (l *leader) reserve(proven []protocol.Proven) (light, bulk []protocol.Proven) {
	v := &l.verdicts
	light = proven[:0]
	for _, p := range proven {
		id := p.Verdict.Payment
		if _, repeated := v.queued[id]; repeated {
			continue
		}
		b := burden{l.senderOf(l.book.FirstAwaiting(id)), l.book.Awaiting(id)}
		v.queued[id] = b
		v.burdens[b.sender] += b.size
		if v.burdens[b.sender] <= maxLightBurden {
			light = append(light, p)
		} else {
			bulk = append(bulk, p)
		}
	}
	return light, bulk
}

// release takes note that queued verdicts have been applied, or dropped.
func (v *verdicts) release(m *protocol.Verdicts) {
	for _, p := range m.Proven {
		b := v.queued[p.Verdict.Payment]
		delete(v.queued, p.Verdict.Payment)
		v.burdens[b.sender] -= b.size
		if v.burdens[b.sender] == 0 {
			delete(v.burdens, b.sender)
		}
	}
}
