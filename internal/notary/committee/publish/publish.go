// Package publish decides when a member's observations go into the log. The log is first come, first served, so a
// member keeps little on its way there. The rest waits here, where those who caused it take turns, and
// where whatever is sealed or decided meanwhile costs nothing.
//
// An observation waits under every caller that wants its verdict, so nobody can bury another's payment
// among its own. It also waits under every member that has spoken of it, as a rumour. Rumours must be
// decided like any other payment, but they are the costliest to make up, and go at a slow pace.
//
// The package reads payments and the count, and changes only a payment's Progress. It returns entries, which its seat signs and sends.
// All its instants are on the clock that never goes back.
package publish

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

const (
	// Each entry costs every member a wake-up and a signature to check, and gains nothing by
	// leaving long before its block. So the gap between them grows with the wait for one.
	minEntryGap = 10 * time.Millisecond
	maxEntryGap = 100 * time.Millisecond
	gapsPerWait = 6
	MaxEntry    = 1024 // The observations in one.
	// Work that no ledger vouches for gets one part in unvouchedPart of a member's window. Taking turns is not enough when the
	// members are short of CPU, since whoever is let in must still wait for blocks that the others have made long.
	unvouchedPart = 8
	// A ledger vouches for its own questions, so it is believed for only maxAsked at a time. A storm of deadlines comes from many.
	maxAsked = 256
	// A caller with no more than few waiting need not wait for room in the window, and has a reserve beyond it.
	few = 32
	// publishedRoom is shared among the callers' payments that are published and undecided. One that tells each
	// member of different payments soon fills its part, and then goes at the pace of the members' rumours.
	publishedRoom = 1 << 13
	// promisedRoom is shared among the callers' payments that the member has voted for, and that have no verdict.
	// A wallet can keep a batch from the other members, and its payments then stay here until their deadlines.
	promisedRoom = 1 << 15
	// So a further keptPromises is divided equally among the wallets, and each may hold its part however full that room is.
	keptPromises = 1 << 11
	// Each member's rumours go at rumourRate. Those that no caller wants keep that up only for a while.
	rumourRate  = 800
	hearsayRate = 100
	// An entry counts as lost when the log has gone on for lostAfter without it, or any that is ahead of it.
	lostAfter = 3 * time.Second
	// logWait is how long a sealed observation is kept from the log, for the carrier to put the seal there.
	logWait = 5 * time.Second
	// spareWait holds back a lapse that f+1 other members should be publishing, and one that the log has skipped.
	spareWait = 150 * time.Millisecond
	// A signature is a spare if f+1 other members speak first of it, and mostly it is then never needed. With more than
	// maxCalm on their way, a busy caller's spare joins the queue spareLag later, and as much again for each spare before it.
	maxCalm  = MaxEntry / 2
	spareLag = 250 * time.Millisecond

	// A member that has published nothing in the last quietBlocks with observations is passed over.
	quietBlocks = 3
)

// A Member is what a publisher needs to know of its seat.
type Member struct {
	Committee *protocol.Committee
	Names     []string // Of all the members. Its owner keeps them up to date.
	Place     int
	Name      string
	Credit    *observe.Credit
	// Undecided is how many of the payments that a caller started the log has yet to decide.
	Undecided func(caller string) int
	// Part is a caller's part of a room that is divided equally among the wallets.
	Part func(caller string, room int) int
}

// A Publisher is one seat's.
type Publisher struct {
	member Member
	count  *tally.Count

	timers    node.Timers[*alarm]
	latest    *alarm // Nil once it has left the timers.
	turns     flow.Queue[turn]
	published flow.Room
	promised  flow.Room
	pace      flow.Limit // Of rumours.
	idle      flow.Limit // Of hearsay.
	flights   []flight
	flying    int // The observations in them,
	unvouched int // and those of them that no ledger vouches for.
	nextEntry protocol.Instant
	silent    [protocol.MaxNotaries]int // For how many blocks in a row each member has left observing to the others.
	passed    uint64                    // The set of those that are not waited for.
	flush     flush
	lastNamed *string
}

// New returns a publisher with nothing to publish.
func New(m Member, count *tally.Count) *Publisher {
	return &Publisher{
		member: m, count: count,
		published: flow.Room{Size: publishedRoom},
		promised:  flow.Room{Size: promisedRoom},
		pace:      flow.Limit{PerSecond: rumourRate, Burst: rumourRate / 8},
		idle:      flow.Limit{PerSecond: hearsayRate, Burst: publishedRoom},
	}
}

// Promise keeps room in the count for a payment that the member votes for, since a flush may have to open its tally, and leave it open.
func (pub *Publisher) Promise(p *observe.Payment, caller string) {
	if !p.Decided() {
		pub.promised.Take(caller, 1)
		p.Promisee = pub.named(caller)
	}
}

// named returns a caller's name in the form that payments keep. They come by the batch, and share it.
func (pub *Publisher) named(caller string) *string {
	if pub.lastNamed == nil || *pub.lastNamed != caller {
		pub.lastNamed = new(caller)
	}
	return pub.lastNamed
}

// MayPromise reports whether there is that room for so many of a caller's payments.
func (pub *Publisher) MayPromise(caller string, payments int) bool {
	own := pub.promised.Held(caller)+payments <= pub.member.Part(caller, keptPromises)
	return (own || pub.promised.Fits(caller, payments)) && pub.mayOpen()
}

// Decided frees the room of a promise, since the payment has a verdict.
func (pub *Publisher) Decided(p *observe.Payment) {
	if p.Promisee != nil {
		pub.promised.Free(*p.Promisee, 1)
		p.Promisee = nil
	}
}

// Filed frees all of a payment's room, since the log has its verdict.
func (pub *Publisher) Filed(p *observe.Payment) {
	if p.Publisher != nil {
		pub.published.Free(*p.Publisher, 1)
		p.Publisher = nil
	}
	pub.Decided(p)
}
