package statesync

import (
	"crypto/sha256"
	"slices"
	"time"

	"example.com/relay/internal/notary/committee/archive"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// One member is asked for each piece. If it is slow the next is asked as well, and so on, and the first whole piece to come
// is taken. So a slow line costs only its own time, and a liar that trickles is overtaken. No member is asked again
// while its answer may be on its way, since repeats would fill a slow line.

// A restore is a snapshot on its way.
type restore struct {
	sources []source   // By member.
	target  Checkpoint // Zero until f+1 members agree on one.
	data    []byte
	reach   *Position // Nil until all its data is here.

	next   uint64        // The page that is wanted next,
	digest protocol.Hash // and what it must be.

	turn       int              // The member that was asked last,
	asked      protocol.Instant // and when.
	wait       time.Duration
	progressed protocol.Instant
}

// floor is the last page that is not to be fetched.
func (r *restore) floor(at Position) uint64 { return max(at.Pages, r.reach.Floor) }

// A source is another member, as a restore sees it.
type source struct {
	heard   bool // It has made its offer.
	offer   []Checkpoint
	data    []byte // Its part of the checkpoint. Each has its own, so that a liar cannot spoil another's.
	pending *Fetch // What it has yet to answer.
	probe   Fetch  // An empty question that follows that. A link keeps order, so if this is answered first the piece was lost.
	probed  protocol.Instant
	useless bool // It has had nothing to give, since the last progress.
}

// News is what a piece has done.
type News struct {
	Filed    bool   // The archive has gained pages that the member's state has yet to reach.
	Forked   bool   // The snapshot contradicts the archive, and has been given up.
	Restored []byte // The checkpoint, once the archive has all its pages.
}

// An outcome is what a member's answer was worth.
type outcome int

const (
	useless outcome = iota
	partial         // Less than a whole piece is new: it was overtaken, or has a damaged page, or trickles.
	whole
)

// Start costs little, so one member's word is enough for it. Blocks may be applied meanwhile.
func (s *Sync) Start(now protocol.Instant) {
	if s.restore != nil {
		return
	}
	s.restore = &restore{sources: make([]source, len(s.member.Names)), wait: minPieceWait, progressed: now}
	s.askForOffers(now)
}

// Stop gives up any restore.
func (s *Sync) Stop() { s.restore = nil }

func (s *Sync) askForOffers(now protocol.Instant) {
	s.restore.asked = now
	for member, name := range s.member.Names {
		if member != s.member.Place {
			s.out.Send(name, &Fetch{Committee: s.id})
		}
	}
}

// ask asks a member for the piece that the restore needs next.
func (s *Sync) ask(now protocol.Instant, at Position, member int) {
	r, from := s.restore, &s.restore.sources[member]
	from.pending = &Fetch{Committee: s.id, Height: r.target.Height, After: uint64(len(from.data))}
	if r.reach != nil {
		from.pending = &Fetch{Committee: s.id, Page: r.next, After: r.floor(at)}
	}
	s.probes++
	from.probe, from.probed = Fetch{Committee: s.id, Page: s.probes, After: s.probes}, now
	r.turn, r.asked = member, now
	s.out.Send(s.member.Names[member], from.pending)
}

// Piece takes a member's.
func (s *Sync) Piece(now protocol.Instant, at Position, from int, m *Piece) (news News) {
	s.mend(m)
	r := s.restore
	if r == nil {
		return news
	}
	switch source := &r.sources[from]; {
	case m.Height == 0 && m.Page == 0:
		s.takeOffer(now, at, from, m.Checkpoints)
	case source.pending == nil:
	case m.Fetch == source.probe:
		source.pending = nil
	case m.Fetch == *source.pending:
		source.pending = nil
		s.takePiece(now, at, from, m, &news)
	}
	return news
}

func (s *Sync) takePiece(now protocol.Instant, at Position, from int, m *Piece, news *News) {
	r, source, worth := s.restore, &s.restore.sources[from], partial
	if m.Page != 0 {
		worth = s.takePages(at, m, news)
	} else if r.reach == nil {
		worth = s.takeCheckpoint(source, m.Data)
	}
	source.useless = worth == useless
	if news.Filed || worth == whole && r.reach != nil { // Each damaged page cuts a piece short, and the next restore would meet the same ones.
		r.progressed = now
		for i := range r.sources {
			r.sources[i].useless = false
		}
	}
	switch {
	case news.Forked:
		s.Stop()
	case r.target.Height <= at.Height:
	case r.reach != nil && r.next <= r.floor(at):
		s.Stop()
		s.patience = minPatience
		// A floor lies below a closing that is sealed, so any other page up to there is of a branch that has lost.
		news.Forked = r.reach.Pages < at.Pages || r.reach.Floor <= at.Pages && !s.archive.Has(r.next, r.digest)
		if !news.Forked {
			news.Restored = r.data
		}
	case worth == whole:
		s.pace(now, from)
		s.ask(now, at, from)
	case from == r.turn || source.useless && r.sources[r.turn].pending == nil:
		s.nextSource(now, at)
	}
}

// pace follows a whole piece. If every member was at work on one, an honest one took at least as long as has passed since
// the last was asked. Only that shows that the line is slow, and the wait then shrinks until it is shown again.
func (s *Sync) pace(now protocol.Instant, winner int) {
	r, contested := s.restore, true
	for member, source := range r.sources {
		contested = contested && (member == winner || member == s.member.Place || source.pending != nil || source.useless)
	}
	if contested {
		r.wait = max(min(r.wait, maxPieceWait), 2*now.Sub(r.asked))
	} else if r.wait > maxPieceWait {
		r.wait -= r.wait / 8
	}
	r.progressed = now
}

func (s *Sync) takeOffer(now protocol.Instant, at Position, from int, offer []Checkpoint) {
	r := s.restore
	r.sources[from].heard, r.sources[from].offer = true, offer[:min(len(offer), Kept)]
	if r.target.Height != 0 {
		return
	}
	for _, c := range slices.Backward(r.sources[from].offer) {
		vouchers := 0
		for _, other := range r.sources {
			if slices.Contains(other.offer, c) {
				vouchers++
			}
		}
		if c.Height > at.Height && vouchers > s.member.Committee.F() {
			r.target, r.progressed = c, now
			s.ask(now, at, s.nextVoucher(c))
			return
		}
	}
}

// nextVoucher has members take turns at being a restore's first source. A liar can be
// so slow that the snapshot is out of date when it is whole, and must not be chosen every time.
func (s *Sync) nextVoucher(c Checkpoint) int {
	for {
		s.voucher = (s.voucher + 1) % len(s.member.Names)
		if slices.Contains(s.restore.sources[s.voucher].offer, c) {
			return s.voucher
		}
	}
}

// takeCheckpoint insists on whole pieces, or a liar could send a byte at a time. One that has sent a false checkpoint cannot send another.
func (s *Sync) takeCheckpoint(from *source, data [][]byte) outcome {
	r := s.restore
	if len(data) != 1 || len(data[0]) == 0 || len(data[0]) != min(MaxPiece, r.target.Size-len(from.data)) {
		return useless
	}
	from.data = append(from.data, data[0]...)
	if len(from.data) < r.target.Size {
		return whole
	}
	if sha256.Sum256(from.data) != r.target.Digest {
		return useless
	}
	reach, err := s.member.Read(from.data)
	if err != nil {
		return useless
	}
	r.data, r.reach, r.next, r.digest = from.data, &reach, reach.Pages, reach.Last
	return whole
}

// takePages files pages at once. None is endorsed unless the member's state reaches it.
// It skips those that another member has brought meanwhile, so that a liar's one page cannot waste a whole piece.
func (s *Sync) takePages(at Position, m *Piece, news *News) outcome {
	r, size := s.restore, 0
	overtaken := m.Page - r.next
	for _, row := range m.Data[min(overtaken, uint64(len(m.Data))):] {
		var page archive.Page
		if r.next <= r.floor(at) || wire.Decode(row, &page) != nil || page.Digest() != r.digest {
			break
		}
		if s.archive.Contradicts(&page) {
			news.Forked = true
			return useless
		}
		s.archive.File(&page)
		r.next, r.digest, size, news.Filed = r.next-1, page.Previous, size+len(row), true
	}
	switch {
	case size >= MaxPiece, size >= MaxPiece/2 && overtaken > 0, r.next <= r.floor(at):
		return whole
	case news.Filed || overtaken > 0:
		return partial
	}
	return useless
}

// chase asks one more member when the last is slow, and gives up only when nothing has come for a long time.
func (s *Sync) chase(now protocol.Instant, at Position) {
	r := s.restore
	switch {
	case r == nil || now.Sub(r.asked) < r.wait:
	case r.target.Height == 0 && now.Sub(r.progressed) >= maxPieceWait:
		s.Stop() // The log will say if a snapshot is still needed.
	case r.target.Height == 0:
		s.askForOffers(now)
	case now.Sub(r.progressed) >= s.patience+2*r.wait:
		s.Stop()
		s.patience = min(2*s.patience, maxPatience)
	default:
		s.probe(now)
		if s.nextSource(now, at); r.asked == now {
			r.wait = max(r.wait, min(2*r.wait, maxPieceWait))
		}
	}
}

func (s *Sync) probe(now protocol.Instant) {
	for member := range s.restore.sources {
		if source := &s.restore.sources[member]; source.pending != nil && now.Sub(source.probed) >= min(s.restore.wait, maxPieceWait) {
			source.probed = now
			s.out.Send(s.member.Names[member], new(source.probe))
		}
	}
}

// nextSource asks the next member that is free. It gives up if all that have been heard from have nothing to give.
func (s *Sync) nextSource(now protocol.Instant, at Position) {
	r, n := s.restore, len(s.member.Names)
	if r.target.Height <= at.Height || !slices.ContainsFunc(r.sources, func(from source) bool { return from.heard && !from.useless }) {
		s.Stop()
		return
	}
	for step := 1; step <= n; step++ {
		member := (r.turn + step) % n
		if from := &r.sources[member]; member != s.member.Place && from.pending == nil && !from.useless {
			s.ask(now, at, member)
			return
		}
	}
}
