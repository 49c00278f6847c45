package notary

import (
	"log/slog"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
)

// This file is checkpoints of the count, and starting from one.

// loadCheckpoint starts the count from the last one on disk.
func (s *seat) loadCheckpoint() {
	committee := s.committee
	read := func(row []byte) (statesync.Position, error) {
		c := tally.NewCount(committee)
		err := c.Restore(row)
		return c.Position(), err
	}
	var last []byte
	s.snapshots, last = statesync.Open(statesync.Member{Committee: committee, Names: s.names, Place: s.me, Read: read}, s.disk, &s.limits.pieces, &s.out)
	s.count = tally.NewCount(committee)
	if last != nil {
		s.restoreCount(last)
	}
}

// restoreCount works in place, since the seat's parts read the count. The checkpoint has been read once already.
func (s *seat) restoreCount(checkpoint []byte) {
	if err := s.count.Restore(checkpoint); err != nil {
		panic(err)
	}
	s.snapshots.Archive().SetFloor(s.count.Floor)
}

// position is how far the member has got on the branch of its disk. The count of one that has halted may be on another.
func (s *seat) position() statesync.Position {
	if s.fork.halted {
		return s.unbroken
	}
	return s.count.Position()
}

func (s *seat) saveCheckpoint() {
	s.log.Checkpoint(s.count.Height, s.snapshots.Save(s.clock, s.count.Position(), s.count.Checkpoint()))
}

func (s *seat) piece(from int, m *statesync.Piece) {
	news := s.snapshots.Piece(s.clock, s.count.Position(), from, m)
	if news.Filed || news.Restored != nil {
		s.observer.ArchiveChanged(s.time())
	}
	if news.Forked {
		s.halt("a snapshot", s.count.Position())
	}
	if news.Restored != nil {
		s.restore(news.Restored)
	}
}

// missing has a damaged page fetched again.
func (s *seat) missing(page uint64) { s.snapshots.Missing(s.position(), page) }

// digest returns that of a page, or zero while it is missing.
func (s *seat) digest(page uint64) protocol.Hash {
	digest := s.archive.Digest(page)
	if digest == (protocol.Hash{}) {
		s.missing(page)
	}
	return digest
}

func (s *seat) restore(checkpoint []byte) {
	s.publisher.Restored()
	s.stance.Close = 0 // The snapshot may be of another branch, which has not counted the member's every yes.
	s.restoreCount(checkpoint)
	s.observer.Restored()
	s.route()
	s.saveCheckpoint()
	s.recall()
	pages := s.count.Pages
	s.afterSync(func() { s.desk.Synced(pages) })
	slog.Info("restored a snapshot", "committee", s.id, "height", s.count.Height, "pages", s.count.Pages)
}
