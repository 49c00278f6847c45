package state

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	followEvery = 250 * time.Millisecond
	// retryEvery is the pause before a follower reads again rows that it could not use.
	retryEvery = 5 * time.Second
)

// A Copy has the rows as a standby has read them, so that its takeover takes no longer for their number.
type Copy struct {
	load
	table    table
	keys     map[[nameSize]byte]string // By sealed name, which is all that a deletion shows.
	sequence uint64                    // It has what this Write and all before it did, and perhaps some of what later ones have.
	seen     []View                    // See Store.Followed. A copy may have nothing else.
}

// grants returns those of its rows.
func (c *Copy) grants() View {
	kept := newTable()
	for row := range (View{table: c.table}).Scan(grantRows, "", false) {
		row.Value, row.Withheld, row.stated = row.Stated(), false, nil
		kept.add(&item{Row: row})
	}
	return View{table: kept, theft: c.theft}
}

// Followed returns, once and before the first step, the grants that the node read as a standby. A restore may have lost some of their changes.
func (s *Store) Followed() (seen []View) {
	if s.Warm != nil {
		seen, s.Warm.seen = s.Warm.seen, nil
	}
	return seen
}

// apply takes a page of changes. It reports false if the copy can no longer be trusted to match a fresh reading.
func (c *Copy) apply(page *protocol.Rows) bool {
	for _, r := range page.Rows {
		if len(r.Key) != nameSize { // The keyring, whose secret may be another.
			return false
		}
		if key, had := c.keys[[nameSize]byte(r.Key)]; had {
			c.table.remove(key)
			delete(c.keys, [nameSize]byte(r.Key))
		}
		if len(r.Value) == 0 {
			continue
		}
		it, err := c.sealer.unseal(r)
		if err != nil {
			return false
		}
		c.table.add(it)
		c.keys[[nameSize]byte(r.Key)] = it.Key
	}
	return true
}

// resume brings the warm copy up to date, or else reads every row.
func (s *Store) resume() {
	c := s.Warm
	if s.Warm = nil; c == nil || c.sealer == nil || c.era.ID != s.load.era.ID || s.settings.Theft.outdates(c.theft) {
		s.list(nil)
		return
	}
	s.request(&protocol.List{Since: c.sequence}, func(r *protocol.Reply) {
		switch page, ok := r.Body.(*protocol.Rows); {
		case !ok || !c.apply(page):
			s.list(nil)
		case !s.holds(&page.Tenure):
		case page.More:
			c.sequence, s.Warm = page.Sequence, c
			s.resume()
		default:
			l := s.load
			l.sealer, l.ring, l.ringOpens, l.afresh, l.theft = c.sealer, c.ring, true, c.afresh, c.theft
			s.loaded(c.table, &page.Tenure)
		}
	})
}

// A Follower keeps a Copy up to date. It takes no term, and writes nothing.
type Follower struct {
	Settings Settings
	// Grants, unless nil, is shown each grant that is read, with the rows before and after. It must not block, or keep them.
	Grants func(id string, before, after View)

	ledger Ledger
	out    *node.Outbox
	now    protocol.Instant

	copy   *Copy  // Nil if it must begin again.
	whole  bool   // It has read to the end of the rows.
	last   *Copy  // The latest of which that was true, unless a new era has begun since.
	former []View // The grants of the era before.
	tried  bool   // It has, or has found that it cannot, since it started.
	asking bool
	asked  protocol.Instant
	pause  time.Duration // From then until the next request.
}

// NewFollower returns one that has read nothing.
func NewFollower(settings Settings, ledger Ledger, out *node.Outbox) *Follower {
	return &Follower{Settings: settings, ledger: ledger, out: out}
}

// Warm reports whether to wait any longer would not shorten a takeover.
func (f *Follower) Warm() bool { return f.tried }

// Copy is for the Store that follows, and may be nil. The follower must have no further step.
func (f *Follower) Copy() *Copy {
	c := f.copy
	if f.last == nil && f.former == nil {
		return nil
	} else if !f.whole {
		c = new(Copy)
	}
	if c.seen = f.former; f.last != nil {
		c.seen = append(c.seen, View{table: f.last.table.clone(), theft: f.last.theft})
	}
	return c
}

// Ready ends a round. It must come before that of the ledger's client.
func (f *Follower) Ready(now protocol.Instant) {
	f.now = now
	era := f.ledger.Eras().Current()
	switch due := f.asked.Add(f.pause); {
	case f.asking || len(f.ledger.Eras()) == 0:
	case f.asked <= now && now < due:
		f.out.WakeAt(due)
	case f.copy == nil || f.copy.era.ID != era.ID || f.Settings.Theft.outdates(f.copy.theft):
		if f.last != nil && f.last.era.ID != era.ID {
			f.last, f.former = nil, []View{f.last.grants()}
		}
		f.copy, f.whole = &Copy{load: load{era: era, eras: slices.Clone(f.ledger.Eras())}, table: newTable(), keys: map[[nameSize]byte]string{}}, false
		f.ask(&protocol.List{}, f.takeFirst)
	default:
		f.ask(&protocol.List{Since: f.copy.sequence}, f.takeChanges)
	}
}

func (f *Follower) ask(m *protocol.List, take func(*protocol.Rows)) {
	f.asking, f.asked, f.pause = true, f.now, followEvery
	f.ledger.Do(f.now, m, func(r *protocol.Reply) {
		f.asking = false
		if page, ok := r.Body.(*protocol.Rows); ok && f.copy.era.ID == f.ledger.Eras().Current().ID {
			take(page)
		} else {
			f.copy, f.whole = nil, false
		}
	})
}

// giveUp leaves rows that it cannot follow to the node that takes over, which says what is wrong with them.
func (f *Follower) giveUp(pause time.Duration) {
	f.copy, f.whole, f.tried, f.pause = nil, false, true, pause
}

func (f *Follower) takeFirst(page *protocol.Rows) {
	c := f.copy
	if len(page.Rows) == 0 {
		f.giveUp(followEvery)
		return
	}
	if c.ring = page.Rows[0].Value; !bytes.Equal(page.Rows[0].Key, keyringName) || c.openKeyring(f.Settings) != nil || !c.ringOpens {
		f.giveUp(retryEvery)
		return
	}
	c.sequence = page.Sequence
	f.takePage(page)
}

func (f *Follower) apply(page *protocol.Rows) bool {
	c := f.copy
	if f.Grants == nil || len(page.Rows) == 0 {
		return c.apply(page)
	}
	before := View{table: c.table.clone(), theft: c.theft}
	if !c.apply(page) {
		return false
	}
	for _, r := range page.Rows {
		if id, ok := strings.CutPrefix(c.keys[[nameSize]byte(r.Key)], grantRows); ok {
			f.Grants(id, before, View{table: c.table, theft: c.theft})
		}
	}
	return true
}

func (f *Follower) takePage(page *protocol.Rows) {
	last := keyringName
	if page.Rows = slices.DeleteFunc(page.Rows, func(r protocol.Row) bool { return bytes.Equal(r.Key, keyringName) }); len(page.Rows) > 0 {
		last = page.Rows[len(page.Rows)-1].Key
	}
	switch {
	case !f.apply(page):
		f.giveUp(retryEvery)
	case page.More:
		f.ask(&protocol.List{After: last}, f.takePage)
	default:
		f.whole, f.tried, f.last = true, true, f.copy
	}
}

func (f *Follower) takeChanges(page *protocol.Rows) {
	if !f.apply(page) {
		f.giveUp(0)
	} else if f.copy.sequence = page.Sequence; page.More {
		f.pause = 0
	}
}
