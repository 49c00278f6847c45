// Package questions sees to it that every atomic escrow gets its verdict, whoever else is down.
// It is the part of a ledger's leader that asks the notaries.
package questions

import (
	"slices"
	"strconv"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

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
	// MaxPrompts is how often a connector may have us ask about one escrow: once if it stays unbacked, and once on seeing its abort.
	MaxPrompts = 2
	// answerTime is what the notaries share of each round, beyond their turns, while any escrow is overdue.
	answerTime = 16 * time.Millisecond
	// quietTicks without a Down is taken to mean that a notary's link is up again.
	quietTicks = 10
	// Fewer arrivals than this are not worth a message: a notary takes that many Submits on trust.
	LeastArrivals = 64
	// Fewer than manyArrivals are told only once in arrivalTicks. That is a quarter of what a notary takes on trust at once.
	manyArrivals, arrivalTicks = 256, 20
	// Each member may tell of so many verdicts of each kind a second whose escrows are not here. The latest strayKept are kept.
	strayRate = 2000
	strayKept = 1 << 14
)

// An Asker is one leader's.
type Asker struct {
	book      *book.Book
	out       *node.Outbox
	shortages *space.Shortages
	directory *config.Directory
	term      uint64
	ticks     int

	notaries []*notary
	asked    protocol.Instant
	arrivals int // Atomic escrows that are the last of their routes, and bars, since the notaries were last told.
	told     int // The tick of that.
	overdue  []*questions
	rationed flow.Room // The questions that committees have rationed, by sender. Each use sets its size.
	foremost string    // Who last brought a verdict that nobody else had.
	strays   strays
	missed   []protocol.PaymentID // The strays that have come since the last round, and those that were prompted.
}

// strays are payments that were said to be decided, and had no escrow here. One that is locked early may yet come.
type strays struct {
	flow.Recent[protocol.PaymentID, bool]
	aborts, executes flow.Limit
}

// A Sender is whoever an escrow is really for. A connector says who that is, but whatever it says can only divide its own share.
type Sender struct {
	key    protocol.PublicKey // The payer's.
	via    string             // A connector's origin, or anyone else's account.
	number uint64             // Within that origin.
}

func (s Sender) path() []string {
	return []string{string(s.key[:]), s.via, strconv.FormatUint(s.number, 36)}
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

// New returns one for a term, which has greeted the notaries.
func New(b *book.Book, out *node.Outbox, shortages *space.Shortages, directory *config.Directory, term uint64) *Asker {
	a := &Asker{book: b, out: out, shortages: shortages, term: term}
	limit := flow.Limit{PerSecond: strayRate, Burst: strayRate}
	a.strays.Size, a.strays.aborts, a.strays.executes = strayKept, limit, limit
	b.ResetOverdue()
	a.Reload(directory)
	return a
}

// Reload takes a new directory.
func (a *Asker) Reload(directory *config.Directory) {
	a.directory = directory
	for _, charter := range a.book.Charters() {
		a.Meet(&charter.Committee)
	}
}

// Notaries names those that it may ask.
func (a *Asker) Notaries() (names []string) {
	for _, n := range a.notaries {
		names = append(names, n.name)
	}
	return names
}

// Foremost takes note of a member that has brought a verdict which nobody else had.
func (a *Asker) Foremost(member string) { a.foremost = member }

// Barred takes note of a bar. The wallet will decline that payment, and any other wallet can make it do so.
func (a *Asker) Barred() { a.arrivals++ }

// Meet takes a committee whose charter is adopted.
func (a *Asker) Meet(committee *protocol.Committee) {
	for _, key := range committee.Identities() {
		known := slices.ContainsFunc(a.notaries, func(n *notary) bool { return n.key == key })
		if member := a.directory.Identified(key); member != nil && !known {
			a.notaries = append(a.notaries, &notary{name: member.Name, key: key, through: a.book.Cursor()})
			a.HearRation(member.Name, a.shortages.Left(member.Name))
			a.greet(member.Name)
		}
	}
}

// greet is for a notary that may know nothing of this leader, or of the escrows that it holds.
func (a *Asker) greet(name string) {
	a.out.Send(name, &protocol.WatchVerdicts{Term: a.term})
	if held := a.book.HeldCount(); held >= LeastArrivals {
		a.out.Send(name, &protocol.Arrivals{Payments: held, Held: held})
	}
}

// Lose takes the end of a member's link.
func (a *Asker) Lose(name string) {
	for _, n := range a.notaries {
		if n.name == name {
			n.tick, n.swept, n.through = a.ticks+quietTicks, 0, protocol.Present
			a.greet(name)
		}
	}
}

// Tick takes a node.Tick.
func (a *Asker) Tick() {
	a.ticks++
	if a.arrivals >= manyArrivals || a.arrivals >= LeastArrivals && a.ticks >= a.told+arrivalTicks {
		for _, n := range a.notaries {
			a.out.SendLazily(n.name, &protocol.Arrivals{Payments: a.arrivals, Held: a.book.HeldCount()})
		}
		a.arrivals, a.told = 0, a.ticks
	}
	for _, n := range a.notaries {
		if n.through == protocol.Present && a.ticks >= n.tick {
			n.through = a.book.Cursor()
		}
	}
}

// Prompt takes note that a connector has tried to void a slot that holds an escrow. It does so when it
// has reason to think that the payment is aborted, and that we were never told, or only before the escrow came.
func (a *Asker) Prompt(id protocol.EscrowID) {
	if h := a.book.Holding(id); h != nil && h.Terms.Mode == protocol.Atomic && h.Prompts < MaxPrompts {
		h.Prompts++
		a.missed = append(a.missed, h.Payment())
	}
}

func (n *notary) sweeping() bool { return n.swept < n.through && n.through != protocol.Present }

// Ask sends a round of questions, if one is due by our clock or by the majority's.
func (a *Asker) Ask(own, majority protocol.Instant) {
	now := max(own, majority)
	// A clock has been put back, and repeats were timed by it. The majority's always wavers a little.
	if a.asked.Sub(now) > AskAgain {
		a.asked = now
		a.overdue = nil
		a.book.ResetOverdue()
	}
	a.sortOverdue(now)
	due := func() protocol.Instant {
		next := a.book.NextOverdue()
		for _, qs := range a.overdue {
			if at := qs.next(now); at != 0 && (next == 0 || at < next) {
				next = at
			}
		}
		if slices.ContainsFunc(a.notaries, (*notary).sweeping) {
			next = now
		}
		if next == 0 {
			return 0
		}
		return max(next, a.asked.Add(askGap))
	}
	if at := due(); at != 0 && at <= now {
		a.asked = now
		a.askOverdue(now)
		for _, n := range a.notaries {
			a.sweep(now, n)
		}
	}
	if at := due(); at != 0 {
		a.out.WakeAt(own.Add(at.Sub(now)))
	}
}

// sortOverdue puts escrows that have passed their deadlines in their payers' queues.
func (a *Asker) sortOverdue(now protocol.Instant) {
	for range sortLimit {
		e := a.book.Overdue(now)
		if e == nil {
			return
		}
		qs := a.under(e.Terms.Committee)
		if qs == nil {
			qs = newQuestions(e.Terms.Committee)
			a.overdue = append(a.overdue, qs)
		}
		qs.add(&e.Escrow, SenderOf(a.directory, e).path())
	}
}

// SenderOf returns that of a held escrow.
func SenderOf(directory *config.Directory, e *book.Held) Sender {
	owner := e.Owner()
	if m := directory.Identified(owner); m != nil && m.Role == config.Connector {
		return Sender{owner, e.Route.Origin, e.Sender}
	}
	return Sender{key: owner, via: e.Payer}
}

func (a *Asker) under(committee protocol.CommitteeID) *questions {
	for _, qs := range a.overdue {
		if qs.committee == committee {
			return qs
		}
	}
	return nil
}

// Held takes note of an atomic escrow that the book has begun to hold.
func (a *Asker) Held(e *protocol.Escrow, payment protocol.PaymentID) {
	if a.strays.Get(payment) {
		a.missed = append(a.missed, payment)
	}
	if len(e.Route.Letters) == 1 {
		a.arrivals++
	}
}

// Settled takes note of one that has ended.
func (a *Asker) Settled(e *protocol.Escrow) {
	if qs := a.under(e.Terms.Committee); qs != nil {
		qs.answered(a.asked, e.ID)
	}
}

func (a *Asker) askOverdue(now protocol.Instant) {
	for _, qs := range a.overdue {
		few, bulk := qs.take(now, a.book.Holds, a.rationOf(qs.committee))
		qs.deserted = qs.deserted || now.Sub(qs.heard) > desertedAfter
		for _, n := range a.notaries {
			if len(few)+len(bulk) > 0 && (qs.deserted || a.sits(n, qs.committee)) {
				a.sendAsk(n, few, false)
				a.sendAsk(n, bulk, true)
			}
		}
	}
	a.overdue = slices.DeleteFunc(a.overdue, (*questions).idle)
}

// Favour has the answers read faster while questions are open. Settling dust makes rounds long,
// and a turn is then one page a round, behind which an honest refund would wait. All send the same pages,
// so equal shares are mostly spent on copies, and the one that is furthest ahead has as much as all the rest.
func (a *Asker) Favour() {
	if len(a.overdue) == 0 {
		return
	}
	for _, n := range a.notaries {
		share := answerTime / time.Duration(len(a.notaries))
		if n.name == a.foremost {
			share = answerTime
		}
		a.out.Favour(node.Favour{Sender: n.name, Time: share})
	}
}

func (a *Asker) sweep(now protocol.Instant, n *notary) {
	if !n.sweeping() {
		return
	}
	var payments []protocol.Terms
	from, seen := n.swept, 0
	n.swept = n.through
	for e := range a.book.Held(from) {
		seen++
		if e.Cursor > n.through {
			break
		} else if seen > sweepLimit {
			n.swept = e.Cursor - 1
			break
		}
		if e.Terms.Mode == protocol.Atomic && e.Terms.Deadline.Sub(now) > sweepMargin && a.sits(n, e.Terms.Committee) {
			payments = append(payments, e.Terms)
		}
	}
	a.sendAsk(n, payments, true)
}

func (a *Asker) sits(n *notary, id protocol.CommitteeID) bool {
	return a.book.Charter(id).Committee.Place(n.key) >= 0
}

func (a *Asker) sendAsk(n *notary, payments []protocol.Terms, bulk bool) {
	for some := range slices.Chunk(payments, protocol.MaxAsk) {
		a.out.Send(n.name, &protocol.Ask{Payments: some, Bulk: bulk})
	}
}

// NoteStrays takes verdicts on trust, since all that comes of one is a question. An execute is ahead of its escrow only if a
// connector has consented too soon. Most that match nothing are copies, so they do not use up the allowance for aborts.
func (a *Asker) NoteStrays(now protocol.Instant, from string, committee protocol.CommitteeID, leaves []protocol.Leaf) {
	for _, leaf := range leaves {
		limit := &a.strays.aborts
		if leaf.Execute {
			limit = &a.strays.executes
		}
		if !a.book.Awaits(leaf.Payment, committee) && limit.Allow(now, from, 1) {
			a.strays.Put(leaf.Payment, true)
		}
	}
}

// AskAbout asks every member about some payments, and those that were missed or prompted. Their deadlines may be far off. So other questions go first.
func (a *Asker) AskAbout(payments []protocol.PaymentID) {
	payments, a.missed = append(payments, a.missed...), nil
	if len(payments) == 0 {
		return
	}
	for _, n := range a.notaries {
		var its []protocol.Terms
		for _, id := range payments {
			if h := a.book.Awaiting(id); h != nil && a.sits(n, h.Terms.Committee) {
				its = append(its, h.Terms)
			}
		}
		a.sendAsk(n, its, true)
	}
}

// Missed answers a member's Reminder, if any of its payments still wait.
func (a *Asker) Missed(member string, m *protocol.Reminder, payments []protocol.Terms) {
	if len(payments) > 0 {
		a.out.Send(member, &protocol.Reminder{Committee: m.Committee, Carrier: m.Carrier})
		a.sendAsk(&notary{name: member}, payments, true)
	}
}
