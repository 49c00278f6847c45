package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A stage is how far a store has got. From any but the last, a new era starts it again.
type stage int32

const (
	idle      stage = iota
	asking          // For the term in force.
	leading         // Asking for the next.
	loading         // Reading every row.
	locked          // The rows cannot be opened, until the configuration changes.
	importing       // See Import.
	serving
	deposed
)

var successors = map[stage][]stage{
	idle: {asking}, asking: {leading}, leading: {leading, loading}, loading: {locked, importing}, importing: {serving},
}

func (s *Store) at() stage { return stage(s.stage.Load()) }

func (s *Store) enter(next stage) {
	from := s.at()
	if from == deposed || next != idle && next != deposed && !slices.Contains(successors[from], next) {
		panic(fmt.Sprintf("state: stage %d cannot follow stage %d", next, from))
	}
	s.stage.Store(int32(next))
}

// A load is what the core knows of one life.
type load struct {
	term      uint64
	session   uint64 // In which the ledger last confirmed it.
	asking    bool   // Whether it does in the present one.
	era       protocol.Era
	eras      protocol.Lineage // Which ends with that.
	items     []*item          // Until they are all here.
	sealer    *sealer
	ring      []byte // As the ledger has it.
	keepsakes []byte // Likewise.
	ringOpens bool
	afresh    bool
	theft     Theft
	junk      []protocol.Row // Deletions of the rows that do not open.
	problem   error          // Why it is locked.
}

// Unready says why the rows cannot be used, or is nil.
func (s *Store) Unready() error {
	switch s.at() {
	case serving:
		return nil
	case deposed:
		return protocol.Deposed
	case locked:
		return s.load.problem
	case importing:
		return errors.New("it is copying what an earlier release kept to its ledger")
	}
	return errors.New("it has not read its rows from its ledger")
}

// request asks the ledger, and drops the reply if the rows have been dropped meanwhile.
func (s *Store) request(body wire.Value, use func(*protocol.Reply)) {
	asked := s.life
	s.ledger.Do(s.now, body, func(r *protocol.Reply) {
		if s.life == asked {
			use(r)
		}
	})
}

// demand is request for what a ledger never refuses its wallet.
func demand[T wire.Value](s *Store, body wire.Value, use func(T)) {
	s.request(body, func(r *protocol.Reply) {
		if answer, ok := r.Body.(T); ok {
			use(answer)
			return
		}
		s.drop(protocol.Unavailable, idle)
		if s.refused.at == 0 {
			slog.Error("the ledger refuses the wallet its rows: see that its directory names this wallet as its partner", "refusal", r.Refusal)
		}
		s.refused.at = s.now
	})
}

// refused is when the ledger last refused a demand. Its directory may only be behind ours.
type refused struct{ at protocol.Instant }

func (r refused) resting(now protocol.Instant, out *node.Outbox) bool {
	until := r.at.Add(time.Second)
	rests := r.at != 0 && r.at <= now && now < until
	if rests {
		out.WakeAt(until)
	}
	return rests
}

func (s *Store) ask() {
	s.enter(asking)
	demand(s, &protocol.GetTenure{}, s.lead)
}

func (s *Store) lead(last *protocol.Tenure) {
	era := uint8(len(s.ledger.Eras()))
	if s.terms.supersededBy(last.Term, era) {
		s.depose()
		return
	}
	s.enter(leading)
	s.contested = s.contested || s.terms.held == 0 || last.Term != s.terms.held || uint8(last.Term) != era
	term := s.terms.next(last.Term, era, protocol.Digest("term", &s.settings.Keys[0], &s.now, &last.Term))
	demand(s, &protocol.Lead{After: last.Term, Term: term}, func(t *protocol.Tenure) {
		if t.Term != term { // A process that has died may have asked just before us.
			s.lead(t)
			return
		}
		s.enter(loading)
		s.terms.held = term
		s.load = &load{term: term, era: s.ledger.Eras().Current(), eras: slices.Clone(s.ledger.Eras())}
		s.ledger.Fence(term, s.doubt)
		s.resume()
	})
}

func (s *Store) list(after []byte) {
	demand(s, &protocol.List{After: after}, func(page *protocol.Rows) {
		if !s.holds(&page.Tenure) {
			return
		}
		err := s.load.takePage(page.Rows, s.settings)
		switch {
		case err != nil:
			s.enter(locked)
			s.noteKeepsakes()
			s.load.problem = err
			slog.Error("the wallet cannot read its rows", "cause", err)
			s.endReload()
		case page.More && len(page.Rows) > 0:
			s.list(page.Rows[len(page.Rows)-1].Key)
		default:
			s.loaded(tableOf(s.load.items), &page.Tenure)
		}
	})
}

func (l *load) takePage(rows []protocol.Row, settings Settings) error {
	if l.sealer == nil {
		if len(rows) > 0 && bytes.Equal(rows[0].Key, keyringName) {
			l.ring, rows = rows[0].Value, rows[1:]
		}
		if err := l.openKeyring(settings); err != nil {
			return err
		}
	}
	for _, r := range rows {
		switch it, err := l.sealer.unseal(r); {
		case errors.Is(err, wire.ErrTooNew):
			return err
		case err != nil:
			l.junk = append(l.junk, protocol.Row{Key: r.Key})
		default:
			l.items = append(l.items, it)
		}
	}
	return nil
}

// openKeyring finds the secret of the rows, or makes one if they have none.
func (l *load) openKeyring(settings Settings) error {
	ring := new(keyring)
	err := wire.Decode(l.ring, ring)
	secret, opened := ring.open(settings.Keys)
	switch {
	case err == nil && opened:
		l.afresh, l.ringOpens = ring.Afresh, true
	case l.ring == nil, settings.Abandon == fingerprint(l.ring):
		secret, l.afresh = protocol.Digest("secret of rows", &settings.Keys[0], &l.term), l.ring != nil
	case errors.Is(err, wire.ErrTooNew):
		return err
	default:
		return fmt.Errorf("none of its keys opens its rows: put its earlier keys back, or give up all its settings, grants and bills with abandon_rows = '%s' under [wallet]", fingerprint(l.ring))
	}
	l.theft = cmp.Or(settings.Theft, ring.theft())
	l.sealer = &sealer{box: newBox(secret), era: l.theft.era(l.era.ID), ledgers: l.era.ID}
	for _, era := range l.eras {
		l.sealer.sinceTheft = append(l.sealer.sinceTheft, l.theft.era(era.ID))
	}
	return nil
}

func (s *Store) loaded(rows table, t *protocol.Tenure) {
	l := s.load
	if len(l.junk) > 0 {
		slog.Warn("the wallet deletes rows that its secret does not open", "rows", len(l.junk))
	}
	kept, _ := View{table: rows}.Get(keepsakesRow)
	rows.remove(keepsakesRow)
	l.keepsakes = kept.Value
	s.noteKeepsakes()
	loss := l.loss()
	view := View{table: rows, now: t.Now, restored: loss != nil, loss: loss, theft: l.theft}
	s.mu.Lock()
	s.queue = queue{sealer: l.sealer, latest: view.table.clone(), tenure: *t, sequence: t.Sequence}
	s.committed.Store(&view)
	s.enter(importing)
	close(s.life.loaded)
	s.mu.Unlock()
	l.items = nil
	s.reviseKeyring()
	if !s.AwaitImport {
		s.serve()
	}
}

func (l *load) loss() (name []byte) {
	if l.era.Restored() {
		name = append(name, l.era.ID[:]...)
	}
	if l.afresh {
		rows := protocol.Digest("rows begun afresh", &l.sealer.secret)
		name = append(name, rows[:]...)
	}
	return name
}

func (s *Store) serve() {
	s.mu.Lock()
	s.enter(serving)
	close(s.life.serving)
	s.mu.Unlock()
	if s.loads++; s.contested {
		s.takeovers, s.contested = s.takeovers+1, false
	}
	s.out.Notify(Loaded{})
	s.out.WakeAt(s.now) // For the parts that have had their turn in this round.
	s.endReload()
}

// holds reports whether our term is in force, and otherwise drops the rows.
func (s *Store) holds(t *protocol.Tenure) bool {
	switch {
	case t.Term > s.load.term:
		s.depose()
	case t.Term < s.load.term:
		s.Restart()
	default:
		s.load.session = s.ledger.Session()
		return true
	}
	return false
}

func (s *Store) depose() {
	s.drop(protocol.Deposed, deposed)
	s.out.Notify(Deposed{})
	s.endReload()
}

// Restart drops the rows, and takes a term again. It is for a new era.
func (s *Store) Restart() {
	if s.at() != deposed {
		s.reloading = s.reloading || s.Serving()
		s.drop(protocol.Unavailable, idle)
		s.out.WakeAt(s.now)
	}
}

func (s *Store) drop(why protocol.Refusal, next stage) {
	s.mu.Lock()
	waiting := s.queue.undo()
	for _, g := range s.queue.groups {
		waiting = append(waiting, g.checks)
	}
	s.enter(next)
	s.life.last.Store(s.committed.Load())
	close(s.life.ended)
	s.life, s.queue, s.load = newLife(), queue{}, nil
	// A call that is under way must not take the rows for deleted. Peek keeps the last of them, and shows their dropping by a Now of zero.
	s.committed.Store(&View{table: s.Peek().table, restored: true, theft: s.Peek().theft})
	s.mu.Unlock()
	s.ledger.Fence(0, s.doubt)
	settle(why, waiting...)
}

// doubt asks whether our term is in force.
func (s *Store) doubt() {
	if at := s.at(); at == importing || at == serving {
		_, _ = s.check(s.life) // It is not refused in those stages.
	}
}

// checkSession asks whether our term is in force, once in each session.
func (s *Store) checkSession() {
	if l := s.load; !s.Current() && !l.asking {
		l.asking = true
		s.Confirm(func(error) { l.asking = false })
	}
}

// Reload adopts a new configuration.
func (s *Store) Reload(settings Settings) {
	robbed := settings.Theft.outdates(s.settings.Theft)
	s.settings = settings
	switch at := s.at(); {
	case at == locked, robbed:
		s.Restart()
	case at == importing, at == serving:
		s.reviseKeyring()
	}
}

// reviseKeyring has a Write sent if the ledger's keyring or keepsakes are not for the keys that we hold. A firm that has no rows needs none yet.
func (s *Store) reviseKeyring() {
	if _, kept := s.keepsakesDue(); s.load.ringOpens && (s.keyringDue() != nil || kept != nil) || len(s.load.junk) > 0 {
		s.doubt()
	}
}

func (s *Store) keyringDue() []byte {
	if ring := newKeyring(s.load.sealer.secret, s.settings.Keys, s.load.afresh, s.load.theft); !bytes.Equal(ring, s.load.ring) {
		return ring
	}
	return nil
}
