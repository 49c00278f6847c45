// Package observe makes a member's one observation of each payment, and nothing else can change one. It checks the signatures
// in Submits, watches deadlines, keeps observations on the disk, and has the desk tell verdicts to those who asked.
// A yes comes only from an answer whose signatures it has checked itself, or from the member's own word in the log.
//
// It signs nothing, and does not know when an observation is published. What bears on that it reports as events.
package observe

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

const (
	// askEarly is how long before its deadline a question starts a payment off.
	// It allows for the asker's clock.
	askEarly = 2 * time.Second
	// maxPayments bounds the payments in memory, but for acceptances. The rooms bound all but those that are filed.
	maxPayments  = 1 << 19
	longestTimer = 5 * time.Second
	// linger keeps a decided payment in memory for the messages that are still on their way.
	linger = 2 * time.Second
)

// A Time is one moment on both of a notary's clocks.
type Time struct {
	Wall   protocol.Instant // Only for deadlines, and for the beat of the rounds.
	Steady protocol.Instant // For every wait. It never goes back.
}

// A Member is what an observer needs to know of its seat, and the other parts that it uses.
type Member struct {
	Committee protocol.CommitteeID
	Place     int
	Name      string
	Reach     time.Duration // No real payment has a deadline so far off.

	Count    *tally.Count // Only read.
	Archive  archive.Archive
	Disk     store.Store
	Desk     *deliver.Desk
	Ledgers  *deliver.Ledgers
	Credit   *Credit
	Ration   *Ration
	Unread   Unread
	Verified *protocol.Verified
	Batches  *batch.Cache
	Rounds   *Rounds
	Pushes   *flow.Limit  // Of verdicts that are sent to ledgers again, by caller.
	Out      *node.Outbox // Only to ask for a round.
}

// An Observer is one seat's.
type Observer struct {
	Dropped Dropped // Its seat adds what never gets this far.

	member Member
	events []Event

	payments  table
	undecided flow.Room               // Those without a verdict, by the caller that started them.
	kept      flow.Room               // Those of wallets that found no room there. It only counts them.
	accepted  flow.Room               // Those that wallets have accepted, which are in neither. It only counts them too.
	owed      int                     // Those that are observed, and have no verdict.
	unsaved   []*Payment              // Observed, but not yet written.
	looked    int                     // How many of those Hold has seen.
	deadlines node.Timers[*Payment]   // On the wall clock.
	bundles   []*bundle               // In order, from the oldest that has a row.
	bundled   uint64                  // How many it has made.
	lingering node.Timers[[]*Payment] // Filed, and soon to be forgotten.
	showings  []showing               // In order.
	restored  protocol.Instant        // When a snapshot last changed the archive.

	closing  protocol.Instant // The member votes on no deadline up to then.
	rationed bool             // The committee is short of space.

	checking
}

// An Event is something that has happened, and that the seat must pass on.
type Event struct {
	Kind    Kind
	Payment *Payment // Nil for a Forgery.
	By      Source
	First   bool // Of Wanted: no caller wanted it before.
	Fast    bool // Of Observed: it may wait for the votes on By's batch.
}

// A Kind is what an event says.
type Kind uint8

// The kinds of event.
const (
	Wanted   Kind = iota // By wants the verdict.
	Observed             // The member has made its observation.
	Durable              // That has been synced.
	Promised             // The member may vote on it, on By's account.
	Needed               // The fast path will not decide it, so the log must.
	Decided              // It has a verdict.
	Closed               // The log has the verdict.
	Forgery              // By submitted a false signature.
)

// New returns an observer that has yet to Recall what its disk holds.
func New(m Member) *Observer {
	o := &Observer{
		member:    m,
		undecided: flow.Room{Size: undecidedRoom, Reserve: true},
		checking:  checking{timely: map[uint64]*Submission{}},
	}
	o.untieEarlier()
	return o
}

// Drain hands over what has happened since the last call, in order. The handler must not change the observer.
func (o *Observer) Drain(handle func(Event)) {
	for _, e := range o.events {
		handle(e)
	}
	clear(o.events) // Or a burst's payments would stay in memory.
	o.events = o.events[:0]
}

func (o *Observer) emit(e Event) { o.events = append(o.events, e) }

// Len is how many payments are in memory.
func (o *Observer) Len() int { return o.payments.used }

// Owed is how many payments it has observed for a caller, and has no verdict on.
func (o *Observer) Owed() int { return o.owed }

// Payments returns all that are in memory, in the order of their IDs.
func (o *Observer) Payments() []*Payment {
	return inOrder(slices.Collect(o.payments.all()))
}

func inOrder(payments []*Payment) []*Payment {
	slices.SortFunc(payments, func(a, b *Payment) int { return a.id.Compare(b.id) })
	return payments
}

// Tidy forgets the payments that have lingered long enough, and asks for a round when the next deadline is due. It follows Check in each round.
func (o *Observer) Tidy(now Time) {
	for page := range o.lingering.Due(now.Steady) {
		for i, p := range page {
			if i+warm.Group < len(page) {
				warm.Value(&page[i+warm.Group].id)
			}
			if i+warm.Group/2 < len(page) {
				o.payments.expect([]protocol.Verdict{{Payment: page[i+warm.Group/2].id}}, false)
			}
			o.forget(p)
		}
	}
	o.untieUpTo(now.Steady.Add(-bundleLife))
	o.member.Out.WakeAt(o.deadlines.NextThat(func(p *Payment) bool { return p.stage == Waiting }))
}

// wakeAt asks for a round at an instant of the steady clock, unless that is zero.
func (o *Observer) wakeAt(now Time, t protocol.Instant) {
	if t != 0 {
		o.member.Out.WakeAt(now.Wall + t - now.Steady)
	}
}

// track returns a new payment, or nil if there is no room. One that comes from the log has no caller, and always
// has room, since the count bounds those. The weight and last are as for berthFor.
func (o *Observer) track(by Source, id protocol.PaymentID, deadline protocol.Instant, weight int, last *berth) *Payment {
	var b *berth
	if by.Name != "" {
		if b = o.berthFor(by, weight, last); b == nil {
			return nil
		}
		b.room.Take(b.holder, b.size)
	}
	if o.rationed {
		ration, holder := o.member.Ration, o.holder(by.Name)
		cmp.Or(ration.source(holder, weight > 0), &ration.used).Take(holder, 1)
	}
	p := &Payment{id: id, deadline: deadline, berth: b}
	o.payments.add(p)
	return p
}

func (o *Observer) forget(p *Payment) {
	if !p.forgotten {
		p.forgotten = true
		o.payments.remove(p)
	}
}

// owe notes whether a payment has been observed, and still lacks its verdict.
func (o *Observer) owe(p *Payment, owed bool) {
	switch {
	case owed && !p.owed:
		o.owed++
	case !owed && p.owed:
		o.owed--
	}
	p.owed = owed
}

func remember(names []string, most int, more ...string) []string {
	for _, name := range more {
		if len(names) < most && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
