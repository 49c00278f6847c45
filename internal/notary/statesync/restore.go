package statesync

import (
	"crypto/sha256"
	"slices"
	"time"

	"example.com/relay/internal/notary/archive"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A restore is a snapshot on its way.
type restore struct {
	offers [][]Checkpoint // By member.
	target Checkpoint     // Zero until f+1 members agree on one.
	data   []byte
	reach  *Position // Nil until all its data is here.

	next   uint64        // The page that is wanted next,
	digest protocol.Hash // and what it must be.

	source   int
	asked    protocol.Instant
	wait     time.Duration
	failures int // In a row.
}

// News is what a piece has done.
type News struct {
	Filed    bool   // The archive has gained pages that the member's state has yet to reach.
	Forked   bool   // The snapshot contradicts the archive, and has been given up.
	Restored []byte // The checkpoint, once the archive has all its pages.
}

// Start costs little, so one member's word is enough for it. Blocks may be applied meanwhile.
func (s *Sync) Start(now protocol.Instant) {
	if s.restore != nil {
		return
	}
	s.restore = &restore{offers: make([][]Checkpoint, len(s.member.Names)), asked: now, wait: minPieceWait}
	for member, name := range s.member.Names {
		if member != s.member.Place {
			s.out.Send(name, &Fetch{Committee: s.id})
		}
	}
}

// Stop gives up any restore.
func (s *Sync) Stop() { s.restore = nil }

// wanted is the piece that the restore needs next.
func (s *Sync) wanted(at Position) *Fetch {
	switch r := s.restore; {
	case r.target.Height == 0:
		return &Fetch{Committee: s.id}
	case r.reach == nil:
		return &Fetch{Committee: s.id, Height: r.target.Height, After: uint64(len(r.data))}
	default:
		return &Fetch{Committee: s.id, Page: r.next, After: at.Pages}
	}
}

// Piece takes a member's.
func (s *Sync) Piece(now protocol.Instant, at Position, from int, m *Piece) (news News) {
	s.mend(m)
	r := s.restore
	if r == nil || r.target.Height != 0 && from != r.source {
		return news
	}
	if want := s.wanted(at); m.Height != want.Height || m.Page != want.Page || m.Page == 0 && m.After != want.After {
		return news
	}
	var progress bool
	switch {
	case r.target.Height == 0:
		progress = s.takeOffer(at, from, m.Checkpoints)
	case r.reach == nil:
		progress = s.takeCheckpoint(m.Data)
	default:
		progress = s.takePages(at, m.Data, &news)
	}
	if news.Filed {
		r.failures = 0 // Each damaged page cuts a piece short, and the next restore would meet the same ones.
	}
	switch {
	case news.Forked:
		s.Stop()
	case r.target.Height <= at.Height:
	case !progress:
		s.nextSource(now, at)
	case r.reach != nil && r.next <= at.Pages:
		s.Stop()
		news.Forked = r.reach.Pages < at.Pages || !s.archive.Has(r.next, r.digest)
		if !news.Forked {
			news.Restored = r.data
		}
	default:
		r.asked, r.failures = now, 0
		s.out.Send(s.member.Names[r.source], s.wanted(at))
	}
	return news
}

func (s *Sync) takeOffer(at Position, from int, offer []Checkpoint) bool {
	r := s.restore
	r.offers[from] = offer[:min(len(offer), Kept)]
	for _, c := range slices.Backward(r.offers[from]) {
		vouchers := 0
		for _, other := range r.offers {
			if slices.Contains(other, c) {
				vouchers++
			}
		}
		if c.Height > at.Height && vouchers > s.member.Committee.F() {
			r.target, r.source = c, s.nextVoucher(c)
			return true
		}
	}
	return false
}

// nextVoucher has members take turns at being a restore's first source. A liar can be
// so slow that the snapshot is out of date when it is whole, and must not be chosen every time.
func (s *Sync) nextVoucher(c Checkpoint) int {
	for {
		s.voucher = (s.voucher + 1) % len(s.member.Names)
		if slices.Contains(s.restore.offers[s.voucher], c) {
			return s.voucher
		}
	}
}

// takeCheckpoint insists on whole pieces, or a liar could send a byte at a time.
func (s *Sync) takeCheckpoint(data [][]byte) bool {
	r := s.restore
	if len(data) != 1 || len(data[0]) != min(MaxPiece, r.target.Size-len(r.data)) {
		return false
	}
	r.data = append(r.data, data[0]...)
	if len(r.data) < r.target.Size {
		return true
	}
	if sha256.Sum256(r.data) == r.target.Digest {
		if reach, err := s.member.Read(r.data); err == nil {
			r.reach, r.next, r.digest = &reach, reach.Pages, reach.Last
			return true
		}
	}
	r.data = nil
	return false
}

// takePages files pages at once. None is endorsed unless the member's state reaches it.
// Less than a whole piece is no progress, unless it is the last.
func (s *Sync) takePages(at Position, rows [][]byte, news *News) bool {
	r, size := s.restore, 0
	for _, row := range rows {
		var page archive.Page
		if r.next <= at.Pages || wire.Decode(row, &page) != nil || page.Digest() != r.digest {
			break
		}
		if s.archive.Contradicts(&page) {
			news.Forked = true
			return false
		}
		s.archive.File(&page)
		r.next, r.digest, size, news.Filed = r.next-1, page.Previous, size+len(row), true
	}
	return size >= MaxPiece || r.next <= at.Pages
}

func (s *Sync) chase(now protocol.Instant, at Position) {
	if r := s.restore; r != nil && now.Sub(r.asked) >= r.wait {
		if r.target.Height != 0 { // Offers are taken however late.
			r.wait = min(2*r.wait, maxPieceWait)
		}
		s.nextSource(now, at)
	}
}

// nextSource turns to the next member when one is slow or of no use, and gives up when all have been.
func (s *Sync) nextSource(now protocol.Instant, at Position) {
	r, n := s.restore, len(s.member.Names)
	if r.target.Height <= at.Height || r.failures > 2*n {
		s.Stop() // The log will say if a snapshot is still needed.
		return
	}
	r.source = (r.source + 1) % n
	if r.source == s.member.Place {
		r.source = (r.source + 1) % n
	}
	r.asked, r.failures = now, r.failures+1
	if r.reach == nil {
		r.data = nil // So that one liar cannot spoil what the next member sends.
	}
	s.out.Send(s.member.Names[r.source], s.wanted(at))
}
