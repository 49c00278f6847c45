// Package statesync keeps a member's checkpoints, and catches it up from the others'. A snapshot is a checkpoint
// that f+1 members vouch for, and the pages above its floor that the member lacks, fetched last first so that each vouches for the one before.
package statesync

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// A member stores its state after Every so many blocks, and replays the rest
	// at a restart. It has Kept a few checkpoints, and the blocks since the first of them.
	Every = 64
	Kept  = 4
	// What it has offered to a member it keeps for lendFor longer, with the blocks since. Faulty members can
	// choose the oldest that was offered, make it large, and keep blocks coming so that it would be dropped first.
	lendFor = time.Minute

	MaxPiece  = 1 << 20
	pieceCost = 16 << 10 // Added to its bytes, for sending even the smallest.
	// The wait for a piece doubles whenever it runs out. A member that is behind is often swamped too, and hears every answer late.
	minPieceWait = 500 * time.Millisecond
	maxPieceWait = 4 * time.Second // Unless every member has been shown to be slower.
	// A restore is given up when nothing has come for so long. That doubles each time, in case the line is to blame.
	minPatience = 20 * time.Second
	maxPatience = 10 * time.Minute
)

func init() {
	wire.Register[Fetch](119)
	wire.Register[Piece](120)
}

// A Fetch asks for a piece of a snapshot. With a Page, it asks for the pages
// from that one down to the one above After; with a Height, for that checkpoint
// from byte After on; with neither, for the list of checkpoints.
type Fetch struct {
	Committee           protocol.CommitteeID
	Height, Page, After uint64
}

func (m *Fetch) Code(c *wire.Coder) { c.Fields(&m.Committee, &m.Height, &m.Page, &m.After) }

// A Piece answers a Fetch.
type Piece struct {
	Fetch
	Checkpoints []Checkpoint
	Data        [][]byte
}

func (m *Piece) Code(c *wire.Coder) { c.Fields(&m.Fetch, wire.List(&m.Checkpoints), &m.Data) }

// A Checkpoint describes the encoding of a member's state at a height.
type Checkpoint struct {
	Height uint64
	Size   int
	Digest protocol.Hash
}

func (k *Checkpoint) Code(c *wire.Coder) { c.Fields(&k.Height, &k.Size, &k.Digest) }

// A Position is how far a member's state has got.
type Position struct {
	Height, Pages uint64
	Last          protocol.Hash // The digest of the last page.
	// The deadlines up to Closed are. Closings answer for those up to Sealed, so the pages up to Floor are not needed.
	Closed, Sealed protocol.Instant
	Floor          uint64
}

// A Member is what a Sync needs to know of its seat.
type Member struct {
	Committee *protocol.Committee
	Names     []string // Of all the members. Its owner keeps them up to date.
	Place     int
	// Read returns the position in a checkpoint.
	Read func(row []byte) (Position, error)
}

// A Sync is one seat's.
type Sync struct {
	member  Member
	id      protocol.CommitteeID
	disk    store.Store
	archive archive.Archive
	limit   *flow.Limit // Of bytes, by member.
	out     *node.Outbox

	checkpoints []Checkpoint        // All that are on the disk, oldest first.
	positions   map[uint64]Position // Of those, by height.
	dropped     Position            // That of the oldest, which says what is gone from the archive.
	loans       []loan              // By member.
	fetches     []*Fetch            // The latest from each member, until it is answered.
	restore     *restore
	voucher     int // The first source of the last restore.
	patience    time.Duration
	probes      uint64 // How many it has numbered.
	gaps        []gap
	nextMend    protocol.Instant
}

// A loan is what is kept for one member that is catching up.
type loan struct {
	offered []Checkpoint // In its latest offer.
	floor   uint64       // The lowest height in any. Asking again does not raise it, since a liar can prompt that.
	until   protocol.Instant
}

// Open also returns the last checkpoint on the disk, or nil.
func Open(m Member, disk store.Store, limit *flow.Limit, out *node.Outbox) (s *Sync, last []byte) {
	id := m.Committee.ID()
	s = &Sync{member: m, id: id, disk: disk, archive: archive.Open(disk, id), limit: limit, out: out, positions: map[uint64]Position{}, patience: minPatience}
	s.fetches, s.loans = make([]*Fetch, len(m.Names)), make([]loan, len(m.Names))
	disk.Scan(store.Checkpoints.Key(id), func(row []byte) {
		at, err := m.Read(row)
		if err != nil {
			panic(err) // It stored this itself, under the store's checksums.
		}
		s.positions[at.Height] = at
		s.checkpoints, last = append(s.checkpoints, Checkpoint{at.Height, len(row), sha256.Sum256(row)}), slices.Clone(row)
	})
	return s, last
}

// Archive is where it files the pages of a snapshot.
func (s *Sync) Archive() archive.Archive { return s.archive }

// Save keeps a checkpoint, and returns the height below which blocks may go. It needs no sync: the store
// keeps writes in order, so the log cannot lose a block without the checkpoint that replaces it being there.
func (s *Sync) Save(now protocol.Instant, at Position, row []byte) (keep uint64) {
	height := at.Height
	s.positions[height] = at
	changes := []store.Change{{Key: store.Checkpoints.Key(s.id, height), Value: row}}
	s.checkpoints = append(s.checkpoints, Checkpoint{height, len(row), sha256.Sum256(row)})
	wanted := s.latest()
	if len(s.checkpoints) > Kept {
		keep = wanted[0].Height
	}
	for _, l := range s.loans {
		if now < l.until {
			wanted, keep = append(wanted, l.offered...), min(keep, l.floor)
		}
	}
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(c Checkpoint) bool {
		if slices.Contains(wanted, c) {
			return false
		}
		changes = append(changes, store.Change{Key: store.Checkpoints.Key(s.id, c.Height)})
		return true
	})
	s.disk.Write(changes...)
	if len(changes) > 1 {
		s.drop()
	}
	return keep
}

// drop deletes the pages that no checkpoint on the disk needs.
func (s *Sync) drop() {
	if at := s.positions[s.checkpoints[0].Height]; at.Sealed > s.dropped.Sealed || at.Floor > s.dropped.Floor {
		s.dropped = at
		s.archive.Drop(at.Floor, at.Sealed)
	}
	maps.DeleteFunc(s.positions, func(height uint64, _ Position) bool { return height < s.checkpoints[0].Height })
}

// Dropped is how far the archive's index has been deleted in this life.
func (s *Sync) Dropped() protocol.Instant { return s.dropped.Sealed }

func (s *Sync) latest() []Checkpoint {
	return slices.Clone(s.checkpoints[max(len(s.checkpoints)-Kept, 0):])
}

// offer lists the latest checkpoints for a member, and lends them to it.
func (s *Sync) offer(now protocol.Instant, member int) []Checkpoint {
	l := &s.loans[member]
	l.offered = s.latest()
	if now >= l.until && len(l.offered) > 0 {
		l.floor, l.until = l.offered[0].Height, now.Add(lendFor)
	}
	return l.offered
}

// Fetched takes a member's Fetch, in place of any that is not yet answered. A question for no pages only asks whether there is one.
func (s *Sync) Fetched(member int, m *Fetch) {
	if s.fetches[member] == nil || m.Page == 0 || m.Page != m.After {
		s.fetches[member] = m
	}
}

// Ready chases the member's own restore, and answers the others as fast as their rate limits
// allow: a short question buys a long answer. It returns when one of those may be answered, or zero.
func (s *Sync) Ready(now protocol.Instant, at Position) (wake protocol.Instant) {
	s.chase(now, at)
	s.askToMend(now, at)
	for member, m := range s.fetches {
		if m == nil {
			continue
		}
		to := s.member.Names[member]
		if wait := s.limit.Wait(now, to, 0); wait > 0 {
			if next := now.Add(wait + time.Millisecond); wake == 0 || next < wake {
				wake = next
			}
			continue
		}
		reply, cost := s.readPiece(now, member, m)
		s.limit.Charge(now, to, cost)
		s.out.Send(to, reply)
		s.fetches[member] = nil
	}
	return wake
}

// readPiece returns the answer to a Fetch, and its cost in bytes.
func (s *Sync) readPiece(now protocol.Instant, member int, m *Fetch) (reply *Piece, cost int) {
	reply, cost = &Piece{Fetch: *m}, pieceCost
	switch {
	case m.Page != 0:
		for number, size := m.Page, 0; number > m.After && size < MaxPiece; number-- {
			row := s.archive.Row(number)
			if row == nil {
				break
			}
			reply.Data, size = append(reply.Data, row), size+len(row)
		}
	case m.Height != 0:
		row := s.disk.Get(store.Checkpoints.Key(s.id, m.Height))
		cost += MaxPiece / 2 // All of it is read for each piece, however little is sent.
		if m.After < uint64(len(row)) {
			reply.Data = [][]byte{row[m.After:min(len(row), int(m.After)+MaxPiece)]}
		}
	default:
		reply.Checkpoints = s.offer(now, member)
	}
	for _, data := range reply.Data {
		cost += len(data)
	}
	return reply, cost
}
