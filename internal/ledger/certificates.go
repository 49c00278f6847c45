package ledger

import (
	"slices"
	"strconv"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/verdicts"
	"example.com/relay/internal/node"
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
	// maxPrompts is how often a connector may have us ask about one escrow: once if it stays unbacked, and once on seeing its abort.
	maxPrompts = 2
	// answerTime is what the notaries share of each round, beyond their turns, while any escrow is overdue.
	answerTime = 16 * time.Millisecond
	// quietTicks without a Down is taken to mean that a notary's link is up again.
	quietTicks = 10
	// Fewer arrivals than this are not worth a message: a notary takes that many Submits on trust.
	leastArrivals = 64
	// A sender's verdicts are bulk once so many bytes of its escrows wait to be settled: a few hundred ordinary ones.
	maxLightBurden = 256 << 10
	// Each member may tell of so many verdicts of each kind a second whose escrows are not here. The latest strayKept are kept.
	strayRate = 2000
	strayKept = 1 << 14
)

type certificates struct {
	notaries []*notary
	asked    protocol.Instant
	arrivals int // Atomic escrows that are the last of their routes, and bars, since the notaries were last told.
	overdue  []*questions
	rationed flow.Room                     // The questions that committees have rationed, by sender. Each use sets its size.
	foremost string                        // Who last brought a verdict that nobody else had.
	queued   map[protocol.PaymentID]burden // Verdicts that wait for the log,
	burdens  map[sender]int                // and the bytes of the escrows that they will settle.
	tally    *verdicts.Tally
	verified protocol.Verified
	// strays are payments that were said to be decided, and had no escrow here. One that is locked early may yet come.
	strays                     flow.Recent[protocol.PaymentID, bool]
	strayAborts, strayExecutes flow.Limit
	missed                     []protocol.PaymentID      // Those that have come since the last round, and those that were prompted.
	prompted                   map[protocol.EscrowID]int // How often each held escrow's payer has had us ask about it.
	bearers                    map[protocol.PublicKey]*caller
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
	name   string
	key    protocol.PublicKey
	ration int // How many rationed questions it will have taken up in all, by its last word.
	// It may have pushed verdicts that never arrived, so from this tick on it is
	// asked once about the escrows held between these cursors.
	tick           int
	swept, through uint64
}

func (l *leader) startVerdicts() {
	l.certificates = certificates{queued: map[protocol.PaymentID]burden{}, burdens: map[sender]int{}, bearers: map[protocol.PublicKey]*caller{}}
	l.certificates.tally = verdicts.New(l.awaits, &l.certificates.verified)
	limit := flow.Limit{PerSecond: strayRate, Burst: strayRate}
	l.certificates.strays.Size, l.certificates.strayAborts, l.certificates.strayExecutes = strayKept, limit, limit
	l.certificates.prompted = map[protocol.EscrowID]int{}
	l.book.ResetOverdue()
	for _, charter := range l.book.Charters() {
		l.meet(&charter.Committee)
	}
}

func (l *leader) meet(committee *protocol.Committee) {
	for _, key := range committee.Identities() {
		known := slices.ContainsFunc(l.certificates.notaries, func(n *notary) bool { return n.key == key })
		if member := l.directory.Identified(key); member != nil && !known {
			l.certificates.notaries = append(l.certificates.notaries, &notary{name: member.Name, key: key, through: l.book.Cursor()})
			l.hearRation(member.Name, l.shortages.Left(member.Name))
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
	for _, n := range l.certificates.notaries {
		if n.name == name {
			n.tick, n.swept, n.through = l.ticks+quietTicks, 0, protocol.Present
			l.greet(name)
		}
	}
}

func (l *leader) tickVerdicts() {
	if v := &l.certificates; v.arrivals >= leastArrivals {
		for _, n := range v.notaries {
			l.out.SendLazily(n.name, &protocol.Arrivals{Payments: v.arrivals, Held: l.book.HeldCount()})
		}
		v.arrivals = 0
	}
	for _, n := range l.certificates.notaries {
		if n.through == protocol.Present && l.ticks >= n.tick {
			n.through = l.book.Cursor()
		}
	}
}

// prompt takes note that a connector has tried to void a slot that holds an escrow. It does so when it
// has reason to think that the payment is aborted, and that we were never told, or only before the escrow came.
func (v *certificates) prompt(e *protocol.Escrow) {
	if e.State == protocol.Prepared && e.Terms.Mode == protocol.Atomic && v.prompted[e.ID] < maxPrompts {
		v.prompted[e.ID]++
		v.missed = append(v.missed, e.Terms.ID())
	}
}

func (n *notary) sweeping() bool { return n.swept < n.through && n.through != protocol.Present }

// ask sends a round of questions, if one is due by our clock or by the majority's.
func (l *leader) ask(own protocol.Instant) {
	v, now := &l.certificates, max(own, l.group.Time(own))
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
		qs := l.certificates.under(e.Terms.Committee)
		if qs == nil {
			qs = newQuestions(e.Terms.Committee)
			l.certificates.overdue = append(l.certificates.overdue, qs)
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

func (v *certificates) under(committee protocol.CommitteeID) *questions {
	for _, qs := range v.overdue {
		if qs.committee == committee {
			return qs
		}
	}
	return nil
}

// changed takes note of a change to an escrow. If that has settled, it may return who voted.
func (v *certificates) changed(e *protocol.Escrow) *verdicts.Roll {
	if qs := v.under(e.Terms.Committee); qs != nil && e.State != protocol.Prepared {
		qs.answered(v.asked, e.ID)
	}
	if e.Terms.Mode != protocol.Atomic {
		return nil
	}
	id := e.Terms.ID()
	if e.State != protocol.Prepared {
		delete(v.prompted, e.ID)
		return v.tally.Settled(id)
	}
	if v.strays.Get(id) {
		v.missed = append(v.missed, id)
	}
	if len(e.Route.Letters) == 1 {
		v.arrivals++
	}
	return nil
}

func (l *leader) askOverdue(now protocol.Instant) {
	for _, qs := range l.certificates.overdue {
		few, bulk := qs.take(now, l.book.Holds, l.rationOf(qs.committee))
		for _, n := range l.certificates.notaries {
			if len(few)+len(bulk) > 0 && l.sits(n, qs.committee) {
				l.sendAsk(n, few, false)
				l.sendAsk(n, bulk, true)
			}
		}
	}
	l.certificates.overdue = slices.DeleteFunc(l.certificates.overdue, (*questions).idle)
}

// favourNotaries has the answers read faster while questions are open. Settling dust makes rounds long,
// and a turn is then one page a round, behind which an honest refund would wait. All send the same pages,
// so equal shares are mostly spent on copies, and the one that is furthest ahead has as much as all the rest.
func (l *leader) favourNotaries() {
	v := &l.certificates
	if len(v.overdue) == 0 {
		return
	}
	for _, n := range v.notaries {
		share := answerTime / time.Duration(len(v.notaries))
		if n.name == v.foremost {
			share = answerTime
		}
		l.out.Favour(node.Favour{Sender: n.name, Time: share})
	}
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
	if l.certificates.bearers[m.Key] == nil {
		l.certificates.bearers[m.Key] = &caller{name: m.Name, key: m.Identity()}
	}
	return l.certificates.bearers[m.Key]
}

// hearVerdicts takes verdicts that came bare. Any that are dropped will be asked for.
// They are verified before they queue, so that the other members' copies need not:
// in a backlog those would fill the entries, and more verdicts would become overdue.
func (l *leader) hearVerdicts(c *caller, m *protocol.Verdicts) {
	l.noteStrays(c, m.Seal.Committee, m.Leaves)
	m = l.wanted(m)
	if m == nil || book.Check(m) != protocol.OK || l.forging(c) {
		return
	}
	switch refusal := l.verifyVerdicts(c, m); {
	case refusal == protocol.BadCertificate:
		l.forged(c, sealForgery)
	case refusal == protocol.OK:
		l.certificates.foremost = c.name
		l.takeVerdicts(c, m)
	}
}

// takeVerdicts queues some that have been verified.
func (l *leader) takeVerdicts(c *caller, m *protocol.Verdicts) {
	light, bulk := l.reserve(m.Leaves)
	l.queueVerdicts(c, &protocol.Verdicts{Seal: m.Seal, Leaves: light}, false)
	l.queueVerdicts(c, &protocol.Verdicts{Seal: m.Seal, Leaves: bulk}, true)
}

func (l *leader) queueVerdicts(c *caller, m *protocol.Verdicts, bulk bool) {
	if len(m.Leaves) > 0 && l.admit(&command{Command: book.Command{Body: m}, caller: c, bare: true, bulk: bulk}) != protocol.OK {
		l.certificates.release(m)
	}
}

// wanted returns the verdicts that would settle something, or nil. Several
// members push each verdict, and all copies but the first end here.
func (l *leader) wanted(m *protocol.Verdicts) *protocol.Verdicts {
	var leaves []protocol.Leaf
	for _, p := range m.Leaves {
		if l.awaits(p.Payment, m.Seal.Committee) {
			leaves = append(leaves, p)
		}
	}
	if leaves == nil {
		return nil
	}
	return &protocol.Verdicts{Seal: m.Seal, Leaves: leaves}
}

// awaits reports whether a committee's verdict would settle something, and none is queued already.
func (l *leader) awaits(id protocol.PaymentID, committee protocol.CommitteeID) bool {
	_, queued := l.certificates.queued[id]
	return !queued && l.book.Awaits(id, committee)
}

// verifyVerdicts leaves in the message only what may be logged.
func (l *leader) verifyVerdicts(sender *caller, m *protocol.Verdicts) protocol.Refusal {
	charter := l.book.Charter(m.Seal.Committee)
	if charter == nil {
		return protocol.NoCharter
	}
	if len(m.Leaves) == 0 {
		return protocol.BadCertificate
	}
	root, _ := m.Leaves[0].Root()
	stray := func(leaf protocol.Leaf) bool { found, ok := leaf.Root(); return !ok || found != root }
	checks, ok := m.Seal.Checks(root, &charter.Committee)
	if !ok || slices.ContainsFunc(m.Leaves, stray) || !l.certificates.verified.All(checks) {
		return protocol.BadCertificate
	}
	return l.verifyAcceptances(sender, m)
}

// verifyAcceptances drops the verdicts that lack theirs. The rest still settle, and those escrows are asked about as before.
func (l *leader) verifyAcceptances(sender *caller, m *protocol.Verdicts) protocol.Refusal {
	var forged int
	m.Leaves, forged = l.book.Sift(m, &l.certificates.verified)
	if forged > 0 {
		l.forged(sender, sealForgery*forged)
	}
	if forged > 0 && len(m.Leaves) == 0 {
		return protocol.BadSignature
	}
	return protocol.OK
}

// reserve takes note that verdicts are queued, and drops repeats, which would be padding. It sets apart
// those of senders that have many waiting: one page holds everyone's, and dust may be slow to settle.
func (l *leader) reserve(leaves []protocol.Leaf) (light, bulk []protocol.Leaf) {
	v := &l.certificates
	light = leaves[:0]
	for _, p := range leaves {
		id := p.Payment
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
func (v *certificates) release(m *protocol.Verdicts) {
	for _, p := range m.Leaves {
		b := v.queued[p.Payment]
		delete(v.queued, p.Payment)
		v.burdens[b.sender] -= b.size
		if v.burdens[b.sender] == 0 {
			delete(v.burdens, b.sender)
		}
	}
}
