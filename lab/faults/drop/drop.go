// Package drop cuts a process off from its peers, by having the kernel drop
// the packets that arrive on its sockets. That needs no privilege.
//
// All the rest is real TCP. Senders back off and time out, keep-alives and
// handshakes fail, and whatever a connection had not delivered ends with it.
// A socket drops only what comes in, so both sides of a partition need a Board.
package drop

import (
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// countEvery is how often the kernel is asked what it has dropped. A socket that closes takes its count with it.
	countEvery = 50 * time.Millisecond
	// recountEvery is for when every cut has been seen to work. To ask takes a call for each socket.
	recountEvery = 2 * time.Second
)

// A Cut is one process's part in a partition.
type Cut struct {
	ID   int
	Deaf []string // The peers whose packets are dropped here.
	Mute []string // Those that drop ours, so that we cannot dial them.
}

// A Board holds the cuts for all of a process's sockets.
type Board struct {
	count func(cut int, what string, n int64)

	mu      sync.Mutex
	cuts    []Cut
	sockets []*socket
	due     *time.Timer // The next sweep, or nil.
	seen    []int       // The cuts that have dropped a packet.
}

type socket struct {
	syscall.RawConn
	peer    string
	bornIn  []int // The cuts that kept it from dialling.
	cut     *Cut  // The one for which it drops packets, if any.
	dropped int64 // When that was last counted.
}

// NewBoard returns a board that tells count what each cut does.
func NewBoard(count func(cut int, what string, n int64)) *Board { return &Board{count: count} }

// Set replaces the cuts.
func (b *Board) Set(cuts []Cut) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cuts = cuts; b.due != nil {
		b.due.Reset(countEvery)
	}
	b.sweep()
}

// Add takes charge of a socket until it is closed. One that dials must be added before it does.
func (b *Board) Add(peer string, c syscall.RawConn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.sockets) == cap(b.sockets) {
		b.sweep()
		b.sockets = slices.Grow(b.sockets, len(b.sockets)) // Or each dial might bring another sweep.
	}
	s := &socket{RawConn: c, peer: peer}
	for _, cut := range b.cuts {
		if slices.Contains(cut.Deaf, peer) || slices.Contains(cut.Mute, peer) {
			s.bornIn = append(s.bornIn, cut.ID)
			b.count(cut.ID, "dials_blocked", 1)
		}
	}
	b.sockets = append(b.sockets, s)
	b.update(s)
}

func (b *Board) sweep() {
	b.sockets = slices.DeleteFunc(b.sockets, func(s *socket) bool { return !b.update(s) })
}

// update makes a socket obey the cuts, and reports whether it is still open.
func (b *Board) update(s *socket) (open bool) {
	var cut *Cut
	for i, c := range b.cuts {
		if slices.Contains(c.Deaf, s.peer) || slices.Contains(s.bornIn, c.ID) {
			cut = &b.cuts[i]
		}
	}
	err := s.Control(func(fd uintptr) {
		if s.cut == nil && cut == nil {
			return
		}
		total := dropped(int(fd))
		if s.cut != nil && total > s.dropped {
			b.count(s.cut.ID, "packets_dropped", total-s.dropped)
			if !slices.Contains(b.seen, s.cut.ID) {
				b.seen = append(b.seen, s.cut.ID)
			}
		}
		if (s.cut == nil) != (cut == nil) {
			deafen(int(fd), cut != nil)
		}
		s.cut, s.dropped = cut, total
	})
	if err != nil && s.cut != nil && len(s.bornIn) == 0 {
		b.count(s.cut.ID, "connections_lost", 1)
	}
	if err == nil && cut != nil && b.due == nil {
		b.due = time.AfterFunc(b.pause(), b.recount)
	}
	return err == nil
}

func (b *Board) pause() time.Duration {
	if slices.ContainsFunc(b.cuts, func(c Cut) bool { return !slices.Contains(b.seen, c.ID) }) {
		return countEvery
	}
	return recountEvery
}

func (b *Board) recount() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.due = nil
	b.sweep()
}
