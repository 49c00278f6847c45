package connector

import (
	"errors"
	"log/slog"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// markAfterLoss is the time between saves while losses are recent, so that a restart does not report them again.
const markAfterLoss = time.Second

func init() { wire.Stored[lossMark]("connector's search for losses", 1) }

// A lossMark says which of an account's expired escrows have been looked into, and reported if they were losses:
// those that settled up to a cursor, and had an expiry before a time. The next run reads the history back to there.
type lossMark struct {
	Cursor uint64
	Before protocol.Instant
}

func (m *lossMark) Code(c *wire.Coder) { c.Fields(&m.Cursor, &m.Before) }

func (m lossMark) covers(e *protocol.Escrow) bool { return e.Cursor <= m.Cursor && e.Expiry < m.Before }

// passed reports whether the mark covers every escrow that expired before one settled.
func (m lossMark) passed(e *protocol.Escrow) bool {
	return e.Cursor <= m.Cursor && e.SettledAt < m.Before
}

// await keeps the mark before an expiry, until the answer has come that could show a loss.
func (s *losses) await(expiry protocol.Instant) {
	if s.awaited == nil {
		s.awaited = map[protocol.Instant]int{}
	}
	s.awaited[expiry]++
}

func (s *losses) answered(expiry protocol.Instant) {
	s.awaited[expiry]--
	if s.awaited[expiry] == 0 {
		delete(s.awaited, expiry)
	}
}

func (c *Connector) lossMarkPath(a *account) string {
	return c.dataPath("losses-" + a.id)
}

// recallMark returns the zero mark if there is none that can be read.
func (c *Connector) recallMark(path string) (m lossMark) {
	if data, err := files.Read(c.archive.disk, path); err != nil || wire.Decode(data, &m) != nil {
		return lossMark{}
	}
	return m
}

// lossMarks returns the present mark of each account whose history has been searched.
func (c *Connector) lossMarks() map[*account]lossMark {
	marks := map[*account]lossMark{}
	for _, a := range c.accounts {
		if !a.losses.searched {
			continue
		}
		before := earlier(c.now, a.losses.unchecked)
		for expiry := range a.losses.awaited {
			before = min(before, expiry)
		}
		marks[a] = lossMark{a.ledger.Cursor(), before}
	}
	for _, f := range c.forwards {
		if m, ok := marks[f.from]; ok && f.in.Terms.Mode == protocol.Universal && f.in.State != protocol.Executed {
			marks[f.from] = lossMark{m.Cursor, min(m.Before, f.in.Expiry)}
		}
	}
	return marks
}

func (c *Connector) saveLossMarks() {
	ar := &c.archive
	every := archiveEvery
	if ar.lost != 0 && c.now.Sub(ar.lost).Abs() < archiveEvery {
		every = markAfterLoss
		defer func() { c.out.WakeAt(max(ar.marked, c.now).Add(markAfterLoss)) }()
	}
	if ar.disk == nil || ar.busy || c.now.Sub(ar.marked).Abs() < every {
		return
	}
	ar.marked = c.now
	changed := map[string][]byte{}
	for a, m := range c.lossMarks() {
		// With no new change, a later time covers more only if something was awaited.
		if s := &a.losses; s.saved.Before == 0 || m.Cursor != s.saved.Cursor || s.savedAt != s.saved.Before {
			s.saved, s.savedAt, changed[c.lossMarkPath(a)] = m, c.now, wire.Encode(&m)
		}
		c.lateMarks(a, a.losses.saved, changed)
	}
	if len(changed) == 0 {
		return
	}
	ar.busy = true
	disk := ar.disk
	c.out.Do(func() (any, error) {
		for path, data := range changed {
			if err := errors.Join(disk.MkdirAll(disk.PathDir(path), 0o700), files.ReplaceUnsynced(disk, path, data)); err != nil {
				slog.Warn("could not save how far the search for losses has come", "error", err)
			}
		}
		return archived{}, nil
	})
}
