// Package notary decides atomic payments. A notary has a seat on each of several
// committees. For each payment it makes one observation, the committee's log
// puts the members' observations in order, and the first side to reach f+1 is
// the verdict. docs/notary.md has the whole protocol.
//
// A Notary takes and gives up seats, and lends them a host. Each seat decides its own committee's payments. In the order of a payment's life:
//
//	founding, seating   taking a seat, and sharing the seats among wallets
//	succession          keeping room for the successor of a committee with a lost key
//	charter             keeping its committee open for payments
//	observe             routing between the observer and the publisher
//	vote                the usual way to a seal, ahead of the log
//	gather              the way through the log, while a gathered batch lacks a vote
//	limits              how fast each sender may make work
//	closing, retire     forgetting its past, and in the end giving up the seat
//	rollcall            finding the seats that its disk has forgotten
//	stale               finding the notaries that its disk has forgotten
//	standing            whether its committees can do without it
//	rejoin, checkpoint  coming back
//	unfilled            never beginning a log again
//	fork                keeping to one branch, should the log ever fork
//	stranded            answering for the past without the log
//	winding             ending a committee that has lost its log
//	behind              asking wallets to hold back
//	crowded             asking them to do without it
//	space               keeping its disk from filling
//
// Package batch is a receiver's answers as members keep them. Package observe checks Submits and makes the member's one observation, publish puts observations into the log,
// fastpath signs and adds up votes, tally counts the log, archive keeps verdicts until
// a closing takes their place, keeper looks after those,
// deliver gets them to the ledgers, statesync fetches snapshots, muster finds the pages that a quorum has,
// and windup decides from frozen disks. Package register is apart from all that: it keeps ledgers' heads for them.
// Only run.go does I/O, with package comet as the log and package store as the disk.
package notary

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/maystop"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/internal/notary/register"
	"example.com/relay/internal/notary/rejoin/quorumread"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// choreEvery is how often a notary repeats whatever may have been lost.
const choreEvery = 250 * time.Millisecond

// firstClock is what a notary's own clock says at its start. Zero means "never".
const firstClock protocol.Instant = 1

// A Notary is the core of one notary.
type Notary struct {
	host

	maxSeats   int
	founders   []string // The wallets that may have a committee founded. Empty for all.
	nextChores protocol.Instant
	load       load
	crowding   crowding

	seats     []*seat
	retired   retired
	keyless   []*protocol.Charter // Of the committees whose key it has lost.
	stale     *staleness          // Nil unless it has lost the directory that it had.
	poll      maystop.Poll
	pledges   []*pledge
	seating   seating
	watchers  []string        // Of charters.
	shortages space.Shortages // Of the other notaries.
	register  *register.Register
}

// synced is the result of the job that syncs the store.
type synced struct{}

// New returns the core of the configured notary, with the seats that its disk
// remembers. The nonce must be one that this notary has never used.
func New(c *config.Node, disk store.Store, openLog OpenLog, nonce protocol.Hash) *Notary {
	n := &Notary{seating: openSeating(disk), host: host{
		name: c.Name,
		disk: disk, openLog: openLog, nonce: tally.Nonce(nonce), clock: firstClock,
		roll:   rollCall{shared: map[string][]protocol.CommitteeID{}, unsure: map[string]bool{}},
		lost:   map[string]bool{},
		limits: newLimits(), credit: observe.NewCredit(), unread: observe.NewUnread(),
	}}
	n.register = register.New(disk, &n.out, n.afterSync)
	n.configure(c)
	n.recallRetired()
	disk.Scan([]byte{byte(store.Seats)}, func(row []byte) {
		var charter protocol.Charter
		mustDecode(row, &charter)
		if id := charter.Committee.ID(); n.retired.ids[id] {
			n.sweep(id)
			return
		}
		if _, ok := keyOn(&charter.Committee, c); !ok {
			slog.Error("the key of a seat is missing from the key file, so it stays empty", "committee", charter.Committee.ID())
			n.lostKeyOf(&charter)
			return
		}
		n.seats = append(n.seats, openSeat(&n.host, charter))
	})
	n.roll.maxSilent = 1 + min(len(n.seats), 1)
	return n
}

// Step implements node.Core.
func (n *Notary) Step(now protocol.Instant, from string, input any) {
	n.advance(now)
	switch m := input.(type) {
	case node.Down:
		n.down(from)
	case node.Differs:
		n.doubtRoll(from)
	case node.Covered:
		n.covered(from)
	case node.Remembered:
		if n.stale != nil {
			n.stale.kept = m.Network.Signed
		}
	case node.Strain:
		n.rounds.Strain(time.Duration(m))
		for _, s := range n.seats {
			s.fast.Strain(time.Duration(m))
		}
	case node.Crowding:
		n.crowding.latest = m
	case node.Reload:
		n.reload(m.Config)
	case space.Reading:
		n.readSpace(m)
	case *protocol.Shortage:
		if n.network.Is(from, config.Notary) {
			n.shortages.Hear(from, m)
		}
	case *protocol.Echo:
		n.shortages.Answered(from)
	case synced:
		done := n.syncing
		n.syncing = nil
		for _, then := range done {
			then()
		}
	case closings.Done:
		m()
	case *closings.Fetch:
		if n.keeper != nil && n.network.Is(from, config.Notary) {
			n.keeper.Fetched(from, m)
		}
	case *closings.Chunk:
		if n.keeper != nil {
			n.keeper.Chunk(from, m)
		}
	case *Retired:
		n.hearRetired(from, &m.Charter)
	case *maystop.Question:
		n.answerStanding(from, m)
	case *maystop.Answer:
		n.hearStanding(from, *m)
	case *protocol.WatchCharters:
		n.watchCharters(from)
	case *protocol.Charters:
		n.hearCharters(from, m)
	case *protocol.Found:
		n.found(from, m.Committee)
	case *Stranger:
		if s := n.seat(m.Committee); s != nil && slices.Contains(s.others(), from) && n.allow(from, foundingCost) {
			n.introduce(s, from)
		}
	case *Founding:
		n.founding(from, m)
	case *protocol.WatchVerdicts:
		if n.network.Is(from, config.Replica) { // It links only with its own release.
			n.disk.Upgrade()
		}
		n.ledgers.Watch(from, m.Term)
		if beat := n.rounds.Beat(); beat.Every > 0 {
			n.out.Send(from, &beat)
		}
	case *protocol.Reminder:
		if s := n.seat(m.Committee); s != nil && n.network.Is(from, config.Replica) {
			s.relay.Missed(n.clock, n.network.Member(from).Ledger, m.Carrier)
		}
	case *protocol.Beat:
		n.ledgers.Hear(from, m)
		n.rounds.Starved = n.ledgers.Starved()
	case *protocol.Lodge, *protocol.Recall:
		n.register.Step(n.clock, n.network.Member(from), m)
	case *protocol.Arrivals:
		n.credit.Grant(from, m)
	case node.Queued:
		n.unread.Add(m.Message.(*protocol.Submit), m.Read)
	case node.Dequeued:
		n.unread.Remove(m.Message.(*protocol.Submit))
	case *protocol.Submit:
		if s := n.seat(m.Committee); s != nil && n.maySubmit(from, len(m.Lines)) {
			s.submit(from, m)
		} else if s != nil {
			s.observer.Dropped.Answers += uint64(len(m.Lines))
		}
	case *protocol.Votes:
		n.pass(m.Committee, from, m)
	case *tally.Entry:
		n.pass(m.Committee, from, m)
	case *deliver.Endorsement:
		n.pass(m.Committee, from, m)
	case *quorumread.Call:
		n.pass(m.Committee, from, m)
	case *quorumread.Reply:
		n.pass(m.Committee, from, m)
	case *windup.Inquiry:
		if s := n.seatFor(&m.Terms); s != nil {
			s.step(from, m)
		}
	case *windup.Exhibit:
		n.pass(m.Committee, from, m)
	case *windup.Testimony:
		n.pass(m.Committee, from, m)
	case *statesync.Fetch:
		n.pass(m.Committee, from, m)
	case *statesync.Piece:
		n.pass(m.Committee, from, m)
	case *protocol.Ask:
		n.ask(from, m)
	case interface{ within() protocol.CommitteeID }:
		if s := n.seat(m.within()); s != nil {
			s.step(from, input)
		} else if _, ok := m.(*Packet); ok && n.network.Is(from, config.Notary) {
			n.askAbout(from, m.within())
		}
	}
}

// Ready implements node.Core.
func (n *Notary) Ready(now protocol.Instant) node.Effects {
	n.advance(now)
	chores := n.due(n.nextChores)
	if chores {
		n.nextChores = n.clock.Add(choreEvery)
		n.wakeAt(n.nextChores)
		n.rounds.Starved, n.rounds.Large = n.ledgers.Starved(), n.network.Large()
		n.tellCrowded()
		n.callRoll()
		n.confirmDirectory()
		n.expirePledges()
		n.weighBacklog()
		n.register.Save(n.clock)
		n.inUse = slices.ContainsFunc(n.seats, func(s *seat) bool { return s.charter.Until > n.now && !s.unused() })
		for _, s := range slices.Backward(n.seats) { // It may remove that one.
			if s.warnOfDrops(); s.watchEnd() {
				n.retire(s.charter)
			}
		}
	}
	for _, s := range n.seats {
		s.ready(chores)
	}
	if n.rounds.End(n.clock, n.config.Beat.Duration) {
		for _, leader := range n.ledgers.Leaders() {
			n.out.Send(leader, new(n.rounds.Beat()))
		}
	}
	if n.charterNews {
		n.announceCharters()
	}
	if n.keeper != nil {
		n.wakeAt(n.keeper.Ready(n.clock, n.now))
	}
	if n.syncing == nil && n.unsynced != nil {
		n.syncing, n.unsynced = n.unsynced, nil
		n.out.Do(func() (any, error) { return synced{}, n.disk.Sync() })
	}
	effects := n.out.Take()
	if err := n.disk.Err(); err != nil {
		// A verdict that could not be read looked like none, so nothing of this round may leave.
		return node.Effects{Jobs: []node.Job{func() (any, error) { return nil, err }}}
	}
	return effects
}

func (n *Notary) seat(id protocol.CommitteeID) *seat {
	for _, s := range n.seats {
		if s.id == id {
			return s
		}
	}
	return nil
}

// pass gives a member's message to its seat, if there is one.
func (n *Notary) pass(committee protocol.CommitteeID, from string, m any) {
	if s := n.seat(committee); s != nil {
		s.step(from, m)
	}
}

// seatFor returns the seat that decides a payment, or nil.
func (n *Notary) seatFor(terms *protocol.Terms) *seat {
	if !terms.Valid() {
		return nil
	}
	return n.seat(terms.Committee)
}

func (n *Notary) ask(from string, m *protocol.Ask) {
	payments, by := m.Payments[:min(len(m.Payments), protocol.MaxAsk)], observe.Source{Name: from, Lane: observe.Questions}
	if m.Bulk {
		by.Lane = observe.Bulk
	}
	allowed := true
	for i := range payments {
		allowed = allowed && n.mayAsk(from)
		if !allowed {
			if s := n.seat(payments[i].Committee); s != nil {
				s.observer.Dropped.Questions++
			}
		} else if s := n.seatFor(&payments[i]); s != nil {
			s.ask(by, &payments[i])
		} else if n.keeper != nil && payments[i].Valid() {
			n.keeper.Ask(from, &payments[i], n.retired.ids[payments[i].Committee])
		}
	}
}

func (n *Notary) down(name string) {
	n.watchers = slices.DeleteFunc(n.watchers, func(w string) bool { return w == name })
	n.ledgers.Down(name)
	if n.keeper != nil && n.network.Is(name, config.Notary) {
		n.lost[name] = true
		n.keeper.Lost(name)
	}
	for _, s := range n.seats {
		if member := slices.Index(s.names, name); member >= 0 {
			s.fast.Lost(member)
			s.log.Lost(member)
		}
	}
}

// mustDecode is for what this notary stored itself, under the store's checksums.
func mustDecode(row []byte, v wire.Value) {
	if err := wire.Decode(row, v); err != nil {
		panic(err)
	}
}
