// Package tally is the state machine that runs on a committee's log. It counts the members' observations,
// and the first side to reach f+1 is the verdict. It does no I/O, and reads no clock.
package tally

import (
	"maps"
	"slices"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A member that has opened MaxOpen of the tallies may open no more, and if honest tries again. It may still add to
// those that are open, or members that were all full would stay so. An honest member keeps room for all that it has
// voted for, since whoever could decide its other payments may be waiting for its flush.
const MaxOpen = 48 << 10

const (
	// blockLoad is the observations that all members together keep on their way into the log, at most: one block of lapses.
	blockLoad = 14 << 10
	// Reserve is how far beyond its Window a member may go for callers that have few waiting.
	Reserve = 256
)

// Window is the most observations that a member of a committee has on their way into the log, but for its Reserve.
func Window(c *protocol.Committee) int { return blockLoad / max(len(c.Members), 4) }

// An honest member never shows a false signature, and one spoils the batch that it is checked in.
// So the signatures that its author shows are skipped, unchecked, for the next distrustBlocks.
const distrustBlocks = 1024

// recentBlocks is how far behind the log an entry's author may be. One that is further
// would soon need a snapshot. Its entry is skipped, and it says the same again.
const recentBlocks = statesync.Every * statesync.Kept

// A Count is the state machine that runs on the log. With the archive of
// verdicts, it is the same on every honest member at each height.
type Count struct {
	Height uint64
	// Recent holds the digests of the whole log up to each of the last few heights, oldest first.
	Recent       []protocol.Hash
	Epoch        uint64        // The last height at which a member began a life,
	EpochHistory protocol.Hash // and the digest of the log up to there.
	// Marker is the number of the last page without verdicts. A block in which a member
	// began a life or flushed gets one, so that it can be kept and sealed as a verdict is.
	Marker  uint64
	Pages   uint64        // How many pages of verdicts there are.
	Last    protocol.Hash // The digest of the last.
	Members []Standing
	Closings
	tallies map[protocol.PaymentID]*Tally

	committee *protocol.Committee
	id        protocol.CommitteeID
}

// A Standing is what the log knows of one member.
type Standing struct {
	Life       uint64
	Nonce      protocol.Hash // Of the entry that began this life.
	Joined     uint64        // The epoch which that began.
	Flushed    uint64
	Wish       protocol.Instant
	Open       int    // Tallies that it opened.
	Distrusted uint64 // Up to this height.
}

// A Tally is the observations of an undecided payment.
type Tally struct {
	ID protocol.PaymentID
	// Evidence is the terms, with the receiver's signature if any has been seen.
	// It is an acceptance if anyone has said yes.
	Evidence Observation
	Yes, No  uint64 // Sets of members.
	Opener   int
	closed   bool
}

// A Memory is what the count needs to know of its member. It gives the same result with any member's.
type Memory interface {
	// Signatures only saves checking one twice.
	Signatures() *protocol.Verified
	// Batches only saves hashing one twice.
	Batches() *batch.Cache
	// Expect only saves waiting for memory, by saying which payments Filed will be asked about.
	Expect([]protocol.Verdict)
	// Filed reports whether the payment is on one of the first pages.
	Filed(id protocol.PaymentID, deadline protocol.Instant, pages uint64) bool
}

// An Effect is what one block did.
type Effect struct {
	Entries []protocol.Signature // Of those that were in it.
	Spoke   uint64               // The set of members whose observations were.
	Pages   []*archive.Page
	Open    []*Tally // Those that it added to without deciding them.
}

// NewCount returns the count of an empty log.
func NewCount(c *protocol.Committee) *Count {
	return &Count{
		committee: c, id: c.ID(), tallies: map[protocol.PaymentID]*Tally{},
		Members: make([]Standing, len(c.Members)), Closings: Closings{Stances: make([]Stance, len(c.Members))},
	}
}

// History returns the digest of the log up to a height. It is zero unless that is recent.
func (c *Count) History(height uint64) protocol.Hash {
	if height > c.Height || c.Height-height >= uint64(len(c.Recent)) {
		return protocol.Hash{}
	}
	return c.Recent[len(c.Recent)-1-int(c.Height-height)]
}

// Until is how far the charter may reach: as far as one honest member at least has asked.
func (c *Count) Until() protocol.Instant {
	var buffer [protocol.MaxNotaries]protocol.Instant
	wishes := buffer[:len(c.Members)]
	for i, m := range c.Members {
		wishes[i] = m.Wish
	}
	slices.Sort(wishes)
	return wishes[len(wishes)-1-c.committee.F()]
}

func (c *Count) close(id protocol.PaymentID) {
	if t := c.tallies[id]; t != nil {
		c.Members[t.Opener].Open--
		t.closed = true
		delete(c.tallies, id)
	}
}

// Tally returns that of a payment, or nil if it is decided or nobody has spoken of it.
func (c *Count) Tally(id protocol.PaymentID) *Tally { return c.tallies[id] }

// Position is how far the count has got.
func (c *Count) Position() statesync.Position {
	return statesync.Position{Height: c.Height, Pages: c.Pages, Last: c.Last, Floor: c.Floor, Closed: c.Closed, Sealed: c.Sealed}
}

// Tallies lists those that are open, in order.
func (c *Count) Tallies() []*Tally {
	return slices.SortedFunc(maps.Values(c.tallies), func(a, b *Tally) int { return a.ID.Compare(b.ID) })
}

// Checkpoint returns the count's encoding. Faulty members can make that tens of megabytes, so its room is made at once.
func (c *Count) Checkpoint() []byte {
	const largestTally = 512
	row := wire.Append(make([]byte, 0, 16<<10+largestTally*len(c.tallies)), c)
	if c.Latest == 0 { // Members must agree on its bytes, and some may have stored it under the earlier release.
		row[0], row = 1, row[:len(row)-len(wire.Encode(&c.Closings))]
	}
	return row
}

// Restore makes the count that of a checkpoint, in place.
func (c *Count) Restore(row []byte) error {
	if *c = *NewCount(c.committee); len(row) > 0 && row[0] == 1 {
		row = slices.Concat([]byte{2}, row[1:], wire.Encode(&c.Closings))
	}
	return wire.Decode(row, c)
}

// Code is the form of a checkpoint.
func (c *Count) Code(w *wire.Coder) {
	tallies := slices.Grow([]Tally(nil), len(c.tallies))
	for _, t := range c.Tallies() {
		tallies = append(tallies, *t)
	}
	w.Fields(&c.Height, wire.List(&c.Recent), &c.Epoch, &c.EpochHistory, &c.Marker, &c.Pages, &c.Last, wire.List(&c.Members), wire.List(&tallies), &c.Closings)
	if len(c.tallies) == 0 { // Any that there are now were just decoded.
		for i := range tallies {
			tallies[i].ID = tallies[i].Evidence.Payment(c.id)
			c.tallies[tallies[i].ID] = &tallies[i]
		}
	}
}

func (*Count) Varies() {}

func (m *Standing) Code(c *wire.Coder) {
	c.Fields(&m.Life, &m.Nonce, &m.Joined, &m.Flushed, &m.Wish, &m.Open, &m.Distrusted)
}
func (t *Tally) Code(c *wire.Coder) { c.Fields(&t.Evidence, &t.Yes, &t.No, &t.Opener) }
