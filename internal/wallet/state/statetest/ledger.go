// Package statetest gives tests a wallet's rows, with the ledger's own rules for them and no network.
package statetest

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/ledger/firms/rows"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Rows is the part of a ledger that keeps one firm's rows, in memory. It has no goroutine and no lock.
type Rows struct {
	rows.Limits
	Era   protocol.Era
	store memory
	table *rows.Table
}

// NewRows returns those of a new ledger.
func NewRows() *Rows {
	r := &Rows{Limits: rows.Limits{Quota: 1 << 30}, store: memory{}}
	r.table = rows.New(r.store)
	return r
}

// Answer carries out a request, or returns nil if it is not about rows.
func (r *Rows) Answer(now protocol.Instant, request wire.Value) *protocol.Reply {
	var firm protocol.PublicKey
	reply := new(protocol.Reply)
	switch m := request.(type) {
	case *protocol.GetTenure:
	case *protocol.List:
		if m.Since != 0 {
			if page := r.table.Changes(firm, *r.table.Tenure(firm, now, r.Limits), m.Since, 4<<10); page != nil {
				return &protocol.Reply{Body: page}
			}
			return &protocol.Reply{Refusal: protocol.NotFound}
		}
		page := r.table.List(firm, m, 64<<10)
		page.Tenure = *r.table.Tenure(firm, now, r.Limits)
		return &protocol.Reply{Body: page}
	case *protocol.Lead:
		r.table.Lead(firm, m)
	case *protocol.Write:
		switch done, refusal := r.table.Judge(firm, m); {
		case !rows.ValidWrite(m):
			return &protocol.Reply{Refusal: protocol.Malformed}
		case done || refusal != protocol.OK || r.table.Fits(firm, m, r.Limits):
			reply.Refusal = r.table.Write(firm, m)
		case r.Disk == space.Ample:
			reply.Refusal = protocol.OverLimit
		default:
			reply.Refusal = protocol.DiskFull
		}
	default:
		return nil
	}
	reply.Body = r.table.Tenure(firm, now, r.Limits)
	return reply
}

// A Backup is all that a ledger had of its rows, as it has them.
type Backup map[string][]byte

// Backup copies the rows.
func (r *Rows) Backup() Backup { return Backup(maps.Clone(r.store)) }

// Restore goes back to a backup, in a new era.
func (r *Rows) Restore(b Backup) {
	r.store = memory(maps.Clone(b))
	r.table = rows.New(r.store)
	id := protocol.Digest("test era", &r.Era.ID)
	r.Era = protocol.Era{ID: protocol.EraID(id[:16]), Kept: protocol.Head{Era: r.Era.ID}, Began: 1}
}

type memory map[string][]byte

func (m memory) Row(key []byte) []byte                    { return m[string(key)] }
func (m memory) Decode(data []byte, into wire.Value) bool { return wire.Decode(data, into) == nil }

func (m memory) SetRow(key, value []byte) {
	if m[string(key)] = value; len(value) == 0 {
		delete(m, string(key))
	}
}

func (m memory) RowsBeyond(after []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if key > string(after) && !yield([]byte(key), m[key]) {
				return
			}
		}
	}
}

func (m memory) RowsBefore(before []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(m))) {
			if key < string(before) && !yield([]byte(key), m[key]) {
				return
			}
		}
	}
}

// A Ledger is Rows for processes that each have a goroutine in place of a core. Its time is that of package time.
type Ledger struct {
	t         testing.TB
	mu        sync.Mutex
	rows      *Rows
	paused    bool
	processes []*running
}

// New returns a ledger with no rows.
func New(t testing.TB) *Ledger { return &Ledger{t: t, rows: NewRows()} }

// Change changes the ledger between two requests.
func (l *Ledger) Change(f func(*Rows)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f(l.rows)
	for _, p := range l.processes {
		p.bell.Ring()
	}
}

// Backup copies the rows.
func (l *Ledger) Backup() (b Backup) {
	l.Change(func(r *Rows) { b = r.Backup() })
	return b
}

// Restore goes back to a backup, in a new era. Each store then reads its rows again, in its own time.
func (l *Ledger) Restore(b Backup) { l.Change(func(r *Rows) { r.Restore(b) }) }

// SetFull says whether the ledger's disk is too short for any but vital turns.
func (l *Ledger) SetFull(full bool) {
	l.Change(func(r *Rows) { r.Disk = map[bool]space.Level{true: space.Short}[full] })
}

// Pause keeps every request waiting until Resume.
func (l *Ledger) Pause() { l.Change(func(*Rows) { l.paused = true }) }

// Resume ends a Pause.
func (l *Ledger) Resume() { l.Change(func(*Rows) { l.paused = false }) }

// Settings are those of every store that Open returns.
var Settings = state.Settings{Keys: []protocol.Hash{{1}}}

// Open starts a process, which deposes the last, and returns once it serves.
func (l *Ledger) Open() *state.Store { return l.OpenWith(Settings) }

// OpenWith is Open for other settings.
func (l *Ledger) OpenWith(settings state.Settings) *state.Store {
	s := l.Start(settings, false)
	if _, err := s.Life(l.t.Context()); err != nil {
		l.t.Fatal(err)
	}
	return s
}

// Start is Open with no wait.
func (l *Ledger) Start(settings state.Settings, awaitImport bool) *state.Store {
	p := &running{bell: node.NewBell()}
	l.Change(func(r *Rows) { p.Process, l.processes = r.Start(settings), append(l.processes, p) })
	p.Wake, p.AwaitImport = p.bell.Ring, awaitImport
	var rounds sync.WaitGroup
	rounds.Go(func() {
		for ctx := l.t.Context(); ctx.Err() == nil; {
			p.bell.Await(ctx, l.round(p))
		}
	})
	l.t.Cleanup(rounds.Wait)
	return p.Store
}

type running struct {
	*Process
	bell node.Bell
}

// round returns how long it may be until the next.
func (l *Ledger) round(p *running) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := protocol.InstantOf(time.Now())
	p.Paused = l.paused
	if wake := p.Settle(now); wake != 0 {
		return max(wake.Sub(now), time.Microsecond)
	}
	return time.Hour
}
