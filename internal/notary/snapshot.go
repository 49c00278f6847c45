package notary

import (
	"crypto/sha256"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/notary/archive"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is checkpoints, and catching up from them. A snapshot is a
// checkpoint of the count that f+1 members vouch for, and the pages that the
// member lacks, fetched last first so that each vouches for the one before.

const (
	// A member stores the count every checkpointEvery blocks, and replays the rest
	// at a restart. It keeps a few checkpoints, and the blocks since the first of them.
	checkpointEvery = 64
	checkpointsKept = 4

	maxPiece  = 1 << 20
	pieceCost = 16 << 10 // Added to its bytes, for sending even the smallest.
	// The wait for a piece doubles whenever it runs out. A member that is behind is often swamped too, and hears every answer late.
	minPieceWait = 500 * time.Millisecond
	maxPieceWait = 4 * time.Second
)

// A restore is a snapshot on its way.
type restore struct {
	offers [][]Checkpoint // By member.
	target Checkpoint     // Zero until f+1 members agree on one.
	data   []byte
	count  *count // Nil until all its data is here.

	next   uint64        // The page that is wanted next,
	digest protocol.Hash // and what it must be.

	source   int
	asked    protocol.Instant
	wait     time.Duration
	failures int // In a row.
}

// loadCheckpoint starts the count from the last one on disk.
func (s *seat) loadCheckpoint() {
	s.count = newCount(s.committee)
	s.disk.Scan(store.Checkpoints.Key(s.id), func(row []byte) {
		s.count = newCount(s.committee)
		mustDecode(row, s.count)
		s.checkpoints = append(s.checkpoints, Checkpoint{s.count.Height, len(row), sha256.Sum256(row)})
	})
}

// saveCheckpoint needs no sync. The store keeps writes in order, so the log
// cannot lose a block without the checkpoint that replaces it being there.
func (s *seat) saveCheckpoint() {
	row := wire.Encode(s.count)
	changes := []store.Change{{Key: store.Checkpoints.Key(s.id, s.count.Height), Value: row}}
	s.checkpoints = append(s.checkpoints, Checkpoint{s.count.Height, len(row), sha256.Sum256(row)})
	keep := uint64(0)
	if len(s.checkpoints) > checkpointsKept {
		changes = append(changes, store.Change{Key: store.Checkpoints.Key(s.id, s.checkpoints[0].Height)})
		s.checkpoints = s.checkpoints[1:]
		keep = s.checkpoints[0].Height
	}
	s.disk.Write(changes...)
	s.log.Checkpoint(s.count.Height, keep)
}

// serveSnapshots answers each member's latest Fetch, as fast as its rate limit allows. A short question buys a long answer.
func (s *seat) serveSnapshots() {
	for member, m := range s.fetches {
		if m == nil {
			continue
		}
		to := s.names[member]
		if wait := s.limits.pieces.Wait(s.clock, to, 0); wait > 0 {
			s.wakeAt(s.clock.Add(wait + time.Millisecond))
			continue
		}
		reply, cost := s.readPiece(m)
		s.limits.pieces.Charge(s.clock, to, cost)
		s.out.Send(to, reply)
		s.fetches[member] = nil
	}
}

// readPiece returns the answer to a Fetch, and its cost in bytes.
func (s *seat) readPiece(m *Fetch) (reply *Piece, cost int) {
	reply, cost = &Piece{Fetch: *m}, pieceCost
	switch {
	case m.Page != 0:
		for number, size := m.Page, 0; number > m.After && size < maxPiece; number-- {
			row := s.archive.Row(number)
			if row == nil {
				break
			}
			reply.Data, size = append(reply.Data, row), size+len(row)
		}
	case m.Height != 0:
		row := s.disk.Get(store.Checkpoints.Key(s.id, m.Height))
		cost += maxPiece / 2 // All of it is read for each piece, however little is sent.
		if m.After < uint64(len(row)) {
			reply.Data = [][]byte{row[m.After:min(len(row), int(m.After)+maxPiece)]}
		}
	default:
		reply.Checkpoints = slices.Clone(s.checkpoints)
	}
	for _, data := range reply.Data {
		cost += len(data)
	}
	return reply, cost
}

// startRestore costs little, so one member's word is enough for it. Blocks are applied meanwhile, if any come.
func (s *seat) startRestore() {
	if s.restore == nil && !s.fork.halted {
		s.restore = &restore{offers: make([][]Checkpoint, len(s.names)), asked: s.clock, wait: minPieceWait}
		s.broadcast(&Fetch{Within: s.within})
	}
}

// wanted is the piece that the restore needs next.
func (s *seat) wanted() *Fetch {
	switch r := s.restore; {
	case r.target.Height == 0:
		return &Fetch{Within: s.within}
	case r.count == nil:
		return &Fetch{Within: s.within, Height: r.target.Height, After: uint64(len(r.data))}
	default:
		return &Fetch{Within: s.within, Page: r.next, After: s.count.Pages}
	}
}

func (s *seat) piece(from int, m *Piece) {
	r := s.restore
	if r == nil || r.target.Height != 0 && from != r.source {
		return
	}
	if want := s.wanted(); m.Height != want.Height || m.Page != want.Page || m.Page == 0 && m.After != want.After {
		return
	}
	var progress bool
	switch {
	case r.target.Height == 0:
		progress = s.takeOffer(from, m.Checkpoints)
	case r.count == nil:
		progress = s.takeCheckpoint(m.Data)
	default:
		progress = s.takePages(m.Data)
	}
	switch {
	case s.fork.halted, r.target.Height <= s.count.Height:
	case !progress:
		s.nextSource()
	case r.count != nil && r.next <= s.count.Pages:
		s.finishRestore()
	default:
		r.asked, r.failures = s.clock, 0
		s.out.Send(s.names[r.source], s.wanted())
	}
}

func (s *seat) takeOffer(from int, offer []Checkpoint) bool {
	r := s.restore
	r.offers[from] = offer[:min(len(offer), checkpointsKept)]
	for _, c := range slices.Backward(r.offers[from]) {
		vouchers := 0
		for _, other := range r.offers {
			if slices.Contains(other, c) {
				vouchers++
			}
		}
		if c.Height > s.count.Height && vouchers > s.committee.F() {
			r.target, r.source = c, s.nextVoucher(c)
			return true
		}
	}
	return false
}

// nextVoucher has members take turns at being a restore's first source. A liar can be
// so slow that the snapshot is out of date when it is whole, and must not be chosen every time.
func (s *seat) nextVoucher(c Checkpoint) int {
	for {
		s.voucher = (s.voucher + 1) % len(s.names)
		if slices.Contains(s.restore.offers[s.voucher], c) {
			return s.voucher
		}
	}
}

// takeCheckpoint insists on whole pieces, or a liar could send a byte at a time.
func (s *seat) takeCheckpoint(data [][]byte) bool {
	r := s.restore
	if len(data) != 1 || len(data[0]) != min(maxPiece, r.target.Size-len(r.data)) {
		return false
	}
	if r.data = append(r.data, data[0]...); len(r.data) < r.target.Size {
		return true
	}
	restored := newCount(s.committee)
	if sha256.Sum256(r.data) != r.target.Digest || wire.Decode(r.data, restored) != nil {
		r.data = nil
		return false
	}
	r.count, r.next, r.digest = restored, restored.Pages, restored.Last
	return true
}

// takePages files pages at once. None is endorsed unless the count reaches it.
// Less than a whole piece is no progress, unless it is the last.
func (s *seat) takePages(rows [][]byte) bool {
	r, size := s.restore, 0
	for _, row := range rows {
		var kept archive.Page
		if r.next <= s.count.Pages || wire.Decode(row, &kept) != nil || kept.Digest() != r.digest {
			break
		}
		if s.archive.Contradicts(&kept) {
			s.halt("a snapshot")
			return false
		}
		s.archive.File(&kept)
		s.restored = s.clock
		r.next, r.digest, size = r.next-1, kept.Previous, size+len(row)
	}
	return size >= maxPiece || r.next <= s.count.Pages
}

func (s *seat) finishRestore() {
	r := s.restore
	if r.count.Pages < s.count.Pages || s.archive.Digest(r.next) != r.digest {
		s.halt("a snapshot")
		return
	}
	pages := r.count.Pages
	s.count, s.restore, s.flush, s.restored = r.count, nil, flush{}, s.clock
	// Blocks since the last page may have been of another branch, so what they counted is taken from the disk again.
	for _, p := range s.sortedPayments() {
		if p.stage >= counted || s.archive.Holds(p.id, p.observation.Deadline, s.count.Pages) {
			s.file(p)
			delete(s.payments, p.id)
		}
	}
	s.saveCheckpoint()
	s.recall()
	s.afterSync(func() { s.desk.Synced(pages) })
	for _, t := range s.count.sortedTallies() {
		s.notice(t)
	}
	slog.Info("restored a snapshot", "committee", s.id, "height", s.count.Height, "pages", s.count.Pages)
}

func (s *seat) chaseRestore() {
	if r := s.restore; r != nil && s.clock.Sub(r.asked) >= r.wait {
		if r.target.Height != 0 { // Offers are taken however late.
			r.wait = min(2*r.wait, maxPieceWait)
		}
		s.nextSource()
	}
}

// nextSource turns to the next member when one is slow or of no use, and gives up when all have been.
func (s *seat) nextSource() {
	r := s.restore
	if r.target.Height <= s.count.Height || r.failures > 2*len(s.names) {
		s.restore = nil // The log will say if a snapshot is still needed.
		return
	}
	if r.source = (r.source + 1) % len(s.names); r.source == s.me {
		r.source = (r.source + 1) % len(s.names)
	}
	r.asked, r.failures = s.clock, r.failures+1
	if r.count == nil {
		r.data = nil // So that one liar cannot spoil what the next member sends.
	}
	s.out.Send(s.names[r.source], s.wanted())
}
