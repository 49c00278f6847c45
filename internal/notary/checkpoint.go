package notary

import (
	"log/slog"

	"example.com/relay/internal/notary/statesync"
	"example.com/relay/internal/notary/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is checkpoints of the count, and starting from one.

// loadCheckpoint starts the count from the last one on disk.
func (s *seat) loadCheckpoint() {
	committee := s.committee
	read := func(row []byte) (statesync.Position, error) {
		c := tally.NewCount(committee)
		err := wire.Decode(row, c)
		return c.Position(), err
	}
	var last []byte
	s.snapshots, last = statesync.Open(statesync.Member{Committee: committee, Names: s.names, Place: s.me, Read: read}, s.disk, &s.limits.pieces, &s.out)
	s.count = tally.NewCount(committee)
	if last != nil {
		mustDecode(last, s.count)
	}
}

func (s *seat) saveCheckpoint() {
	s.log.Checkpoint(s.count.Height, s.snapshots.Save(s.clock, s.count.Height, s.count.Checkpoint()))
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

// missing has a damaged page fetched again. The count of a member that has halted may be on another branch than its disk.
func (s *seat) missing(page uint64) {
	at := s.count.Position()
	if s.fork.halted {
		at = s.unbroken
	}
	s.snapshots.Missing(at, page)
}

// digest returns that of a page, or zero while it is missing.
func (s *seat) digest(page uint64) protocol.Hash {
	digest := s.archive.Digest(page)
	if digest == (protocol.Hash{}) {
		s.missing(page)
	}
	return digest
}

func (s *seat) restore(checkpoint []byte) {
	*s.count = *tally.NewCount(s.committee) // In place, since the seat's parts read it.
	s.publisher.Restored()
	mustDecode(checkpoint, s.count)
	s.observer.Restored()
	s.route()
	s.saveCheckpoint()
	s.recall()
	pages := s.count.Pages
	s.afterSync(func() { s.desk.Synced(pages) })
	slog.Info("restored a snapshot", "committee", s.id, "height", s.count.Height, "pages", s.count.Pages)
}
