// Package intake holds the commands that a ledger's leader has yet to apply, and chooses those of each entry.
// It bounds what each member may have waiting, and gives members equal turns.
package intake

import (
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// LaneRoom bounds the bytes of one lane's commands, queued or in the log. One caller may
	// have half, which is twice a client's window. What is in the log can no longer be overtaken,
	// so this is also the most that slow followers can put ahead of a claim.
	LaneRoom   = 16 << 20
	maxCommand = 2 << 20 // With a chunk of others, it still fits in a message.
	// checkCost is what a command pays for each signature, before that is checked:
	// the bytes that take as long to log and apply.
	checkCost = 2 << 10
	// lookedRoom bounds what was read for the commands on their way to the book. One caller may have half, which a replica still has in memory when it applies them.
	lookedRoom = 32 << 20
	// expiredPerRound keeps a round short when many escrows expire at once.
	expiredPerRound = 4096
)

// A Lane is a kind of command. Each has its own room, so that none can fill another's.
type Lane uint8

const (
	Claims Lane = iota
	Releases
	Ordinary
	lanes
)

var laneNames = [lanes]string{Claims: flow.Urgent, Releases: "release", Ordinary: "ordinary"}

// Found is what a leader has read for a command, among the settled escrows.
type Found struct {
	Cost   int               // In bytes: what is to be read again when it is applied, and what is kept here.
	Repeat bool              // It can change nothing.
	Answer *book.Answer      // Nil unless it is a repeat.
	Filled []protocol.Escrow // For the records that were taken out of a Receive.
}

// A Command is one on its way to the book.
type Command struct {
	book.Command
	Slots     book.Known // What the book.Command points to.
	Found     *Found     // Nil if it needed no reading, as most do not.
	Member    string     // Whose turn and room it takes. Empty for the leader's own.
	Connector bool
	// Asker and Tag say whom to answer. Asker is nil if the command is bare: the leader's own, or verdicts that are verified already.
	Asker   any
	Tag     uint64
	KeptTag uint64        // The same, if its asker's stream may name the escrow by that. Otherwise zero.
	Within  time.Duration // As in its Request.
	Bulk    bool          // Bare verdicts for a sender that has many waiting. Together they get only one caller's share.
	Again   bool          // Bare verdicts that were logged in vain, since an escrow that they cited had gone. They now cite none.
	Work    int           // Of bare verdicts: the Size of the escrows that they settle.
	// NotBefore is the earliest time in the log at which a Prepare may fill its slot.
	NotBefore protocol.Instant
	// TurnedAway says that it is a repeat, or that there is no space for it. It is left out of its entry, and answered when that is applied.
	TurnedAway bool
	// Refusal answers one that is returned as not to be logged.
	Refusal protocol.Refusal

	lane            Lane
	holder, account string // Whose room it takes, and for whom.
	size            int
	cost            int // Its size, and the work that it asks for, in bytes.
	arrival         replication.Moment

	// A reserved claim waits both for its caller's turn and by its escrow's expiry, and is taken by whichever comes first.
	reserved, taken bool
	expiry          protocol.Instant
}

// Repeat reports whether it is known to change nothing.
func (m *Command) Repeat() bool { return m.Found != nil && m.Found.Repeat }

func (m *Command) looked() int {
	if m.Found == nil {
		return 0
	}
	return m.Found.Cost
}

func (m *Command) bare() bool { return m.Asker == nil }

// holderName is whose room a command takes. Only the first copy of a verdict is kept, so its bearer
// must not be able to shut it out, or put it behind commands of its own.
func (m *Command) holderName() string {
	switch {
	case m.Bulk:
		return m.Member + " as bearer of bulk"
	case m.bare():
		return m.Member + " as bearer"
	}
	return m.Member
}

// A Clock tells whether the time in the log has caught up with a moment of the leader's own.
type Clock interface {
	Moment() replication.Moment
	Reached(m replication.Moment, logTime protocol.Instant) bool
	Hasten(replication.Moment)
}

// A Queue is one leader's.
type Queue struct {
	// Undatable, if set, reports whether it is not yet known that a command is timely, or that it is late.
	Undatable func(wire.Value) bool
	// Looked has the Cost of what was Found, by member, from Admit until Done.
	Looked flow.Room

	book  *book.Book
	clock Clock
	chunk int // The bytes of an entry,
	whole int // and the most that they can be.

	arrived  []*Command            // Those that the time in the log may not have caught up with.
	next     entry                 // All the others, while they fit in one entry.
	turns    flow.Queue[*Command]  // Or else they are here, by member, then lane, then account.
	verdicts flow.Queue[*Command]  // But verified verdicts that are not bulk are here, by bearer.
	rooms    [lanes]flow.Room      // By member's name, so that a new link gains nothing.
	reserved node.Timers[*Command] // The reserved claims among those, by their escrows' expiry.
	earliest protocol.Instant
	pressing int // Admitted, and not yet done.
}

// New returns an empty one.
func New(b *book.Book, clock Clock, chunk int) *Queue {
	q := &Queue{book: b, clock: clock, chunk: chunk, whole: chunk, Looked: flow.Room{Size: lookedRoom, Reserve: true}}
	for i := range q.rooms {
		q.rooms[i].Size = LaneRoom
	}
	b.ResetExpired()
	return q
}

// SetChunk changes the bytes of an entry, but not the part that reserved claims have beside them.
func (q *Queue) SetChunk(bytes int) { q.chunk = bytes }

// Admit takes a member's command, which must have passed book.Check. It holds its room until Done.
func (q *Queue) Admit(m *Command) protocol.Refusal {
	m.size, m.lane, m.holder = book.Size(m.Body), Ordinary, m.holderName()
	switch body := m.Body.(type) {
	case *protocol.Claim:
		m.lane = Claims
	case *protocol.HandBack, *protocol.Verdicts:
		m.lane = Releases
	case *protocol.Receive:
		m.lane, m.size = Releases, max(m.size, book.LeastSize*len(body.Records)) // Each is as much work as a Void.
	}
	room := &q.rooms[m.lane]
	m.reserved = q.redeem(m)
	switch {
	case m.reserved:
		m.size = 0 // It needs no room, which others could have filled.
	case m.size > maxCommand:
		return protocol.Malformed
	case !room.Fits(m.holder, m.size):
		return protocol.Busy
	}
	if room.Take(m.holder, m.size); m.pressing() {
		q.pressing++
	}
	q.Looked.Take(m.Member, m.looked())
	m.arrival = q.clock.Moment()
	q.arrived = append(q.arrived, m)
	return protocol.OK
}

// Done frees the room of a command that has been applied or refused.
func (q *Queue) Done(m *Command) {
	if m.Member == "" {
		return
	}
	q.Looked.Free(m.Member, m.looked())
	if q.rooms[m.lane].Free(m.holder, m.size); m.pressing() {
		q.pressing--
	}
}

// Pressed reports whether a command that must not wait for the beat is on its way to the book.
func (q *Queue) Pressed() bool { return q.pressing > 0 }

// pressing is true of a claim, and of a wallet's new term, without which it can take no acceptance.
func (m *Command) pressing() bool {
	_, leads := m.Body.(*protocol.Lead)
	return leads || m.lane == Claims
}

// Room is a lane's, by holder.
func (q *Queue) Room(l Lane) *flow.Room { return &q.rooms[l] }

// Len counts the commands that wait for an entry, under a path or in all.
func (q *Queue) Len(path ...string) int {
	if len(path) > 0 {
		q.spill()
	}
	return len(q.next.commands) + q.turns.Len(path...) + q.verdicts.Len(path...)
}

// Full reports whether they would fill an entry.
func (q *Queue) Full() bool {
	return q.turns.Cost()+q.verdicts.Cost() >= q.chunk || !q.next.open(q.chunk)
}

// Enter lets commands wait for an entry once that could not be dated before they arrived,
// which would let a late claim pass for timely. It returns those that it refuses.
func (q *Queue) Enter(logTime protocol.Instant) (refused []*Command) {
	entered := 0
	for _, m := range q.arrived {
		if !q.clock.Reached(m.arrival, logTime) {
			q.clock.Hasten(q.arrived[len(q.arrived)-1].arrival)
			break
		}
		entered++
		if q.tooFarOff(m, logTime) { // Not sooner: after a pause, the log's time lags until now.
			m.Refusal, refused = protocol.TooMuchTime, append(refused, m)
			continue
		}
		q.earliest = max(q.earliest, logTime) // A slow report may yet take that back.
		account, work := q.appraise(m)
		m.account, m.cost = account, m.size+work
		q.wait(m)
	}
	q.arrived = slices.Delete(q.arrived, 0, entered)
	return refused
}

// wait has a command wait for an entry. While all fit in the next, their turns would decide nothing, and so they take none.
func (q *Queue) wait(m *Command) {
	if q.turns.Len()+q.verdicts.Len() == 0 && q.next.open(q.chunk) {
		q.next.add(m)
	} else {
		q.spill()
		q.takeTurn(m)
	}
}

// spill has all that wait take turns.
func (q *Queue) spill() {
	for _, m := range q.next.commands {
		q.takeTurn(m)
	}
	q.next = entry{}
}

func (q *Queue) takeTurn(m *Command) {
	if m.reserved {
		q.reserved.Add(m.expiry, m)
	}
	switch {
	case m.Bulk:
		q.turns.Push(m, m.cost, "!bulk", m.Member)
	case m.bare():
		q.verdicts.Push(m, m.cost, m.Member)
	case m.reserved:
		q.turns.Push(m, m.cost, flow.Urgent, m.Member)
	default:
		q.turns.Push(m, m.cost, m.Member, laneNames[m.lane], m.account)
	}
}

// tooFarOff reports whether a new escrow's deadline is further off than its payer means it to be, or its key is dated too far ahead.
// A repeat is still told what is in its slot.
func (q *Queue) tooFarOff(m *Command, logTime protocol.Instant) bool {
	p, ok := m.Body.(*protocol.Prepare)
	return ok && !m.Repeat() && (m.Within != 0 && p.Terms.Deadline.Sub(logTime) > m.Within || logTime < m.NotBefore) && q.book.Escrow(p.On(q.book.Ledger()), false) == nil
}

// appraise finds whom a command is for, among those that its caller serves, and the work that it asks for beyond its bytes.
func (q *Queue) appraise(m *Command) (account string, work int) {
	switch body := m.Body.(type) {
	case *protocol.Prepare:
		if q.book.Reserves(body) {
			work = checkCost // For its claim, so that new escrows cannot keep the reserved claims from draining.
		}
		return Client(m.Connector, body), work
	case *protocol.Transfer:
		return body.Payer, 0
	case *protocol.Void:
		return body.Payer, 0
	case *protocol.Claim:
		if e := q.book.HeldEscrow(body.Escrow); e != nil {
			account = e.Payee
		}
		return account, checkCost
	case *protocol.HandBack:
		if e := q.book.HeldEscrow(body.Escrow); e != nil {
			return e.Payer, book.Size(e)
		}
	case *protocol.Reinstate:
		return body.Payer, checkCost
	case *protocol.Charter:
		return "", checkCost * (len(body.Grants) + len(body.Founders) + len(body.Renewers))
	case *protocol.Verdicts:
		if m.bare() {
			return "", m.Work
		}
		for _, p := range body.Leaves {
			work += q.book.Awaiting(p.Payment).Work()
		}
		work += checkCost * (len(body.Seal.Votes) + len(body.Leaves))
	}
	return "", work
}

// Client is whom a caller prepares an escrow for: a connector acts for wallets, and anyone else for its accounts.
func Client(connector bool, p *protocol.Prepare) string {
	if connector {
		return p.Route.Origin
	}
	return p.Payer
}

// Own queues a command of the leader's, which takes its turn under a path.
func (q *Queue) Own(body wire.Value, cost int, path ...string) {
	q.spill()
	q.turns.Push(&Command{Command: book.Command{Body: body}, size: book.Size(body), cost: cost}, cost, path...)
}

// Expire has what has expired refunded, in turn with all the other commands. Were it
// refunded all at once, anyone could stall the ledger by having many escrows expire together.
func (q *Queue) Expire(logTime protocol.Instant) {
	for range expiredPerRound {
		e := q.book.Expired(logTime)
		if e == nil {
			break
		}
		q.Own(&protocol.HandBack{Escrow: e.ID}, book.Size(&e.Escrow), "!expired", string(q.book.Holders(e.Payer).Owner[:]), e.Payer, e.Route.Origin)
		q.earliest = max(q.earliest, e.Expiry)
	}
}

// Earliest is the latest expiry that has been queued, or time at which a command has. No entry may be dated before it.
func (q *Queue) Earliest() protocol.Instant { return q.earliest }

// An entry is the commands of one: a chunk of bytes, or what takes as long as two.
type entry struct {
	commands   []*Command
	size, cost int
	escrows    int
}

func (e *entry) open(chunk int) bool { return e.size < chunk && e.cost < 2*chunk }

func (e *entry) add(m *Command) {
	e.commands, e.size, e.cost = append(e.commands, m), e.size+m.size, e.cost+m.cost
	if v, ok := m.Body.(*protocol.Verdicts); ok {
		e.escrows += len(v.Leaves)
	} else {
		e.escrows++
	}
}

func (e *entry) fill(from *flow.Queue[*Command], chunk int) {
	for e.open(chunk) && from.Len() > 0 {
		if m, _ := from.Pop(); !m.taken {
			m.taken = true
			e.add(m)
		}
	}
}

// Take takes the next entry's commands. Claims come first, and reserved ones never wait for its space.
func (q *Queue) Take() []*Command {
	e := q.next
	if q.next = (entry{}); e.commands == nil {
		e.commands = q.takeReserved(q.whole / ReservedBytes)
	}
	// A verdict costs about half as much again as its Prepare did. With only a turn among all the members,
	// a ledger that had more than it could log would go on taking escrows, and fall ever further behind in settling them.
	var verdicts entry
	for verdicts.open(q.chunk*2/3) && q.verdicts.Len() > 0 {
		m, _ := q.verdicts.Pop()
		verdicts.add(m)
		e.add(m)
	}
	e.fill(&q.turns, q.chunk)
	e.fill(&q.verdicts, q.chunk)
	slices.SortStableFunc(e.commands, func(a, b *Command) int { return int(min(a.lane, Releases)) - int(min(b.lane, Releases)) })
	return e.commands
}

// Escrows counts about how many the next entry would make or settle.
func (q *Queue) Escrows() int { return q.next.escrows + q.turns.Len() + q.verdicts.Len() }
