package node

import (
	"time"

	"example.com/relay/internal/flow"
)

const (
	// quantum is how much of a round one sender may take. Each flood lengthens every
	// round by this much, and a payment waits for several rounds at each node.
	quantum = 2 * time.Millisecond
	// slice is how long a batch of messages is stepped before its sender is charged, and the next may have its turn.
	slice = quantum / 16
	// urgentShare is how many quanta an urgent sender gets. Logs and verdicts come from
	// a few peers, and must outpace the escrows that all the others ask for.
	urgentShare = 3
	// maxRound is what all senders' turns may take of a round, so that it is short however many there are.
	maxRound = 8 * quantum
	// glances is how many make up a favour.
	glances = 8
	// byteTime is charged for each byte of an input before its turn. It covers decrypting and decoding.
	byteTime = 4 * time.Nanosecond
)

// An Inbox holds a core's inputs, and deals them out in rounds in which their
// senders take turns. Each sender's inputs keep their order. So an input waits
// for its own sender's backlog, and for at most a quantum, a slice and one input of each other's.
// The shell and the simulator share it.
type Inbox[T any] struct {
	// Overdue, if set, reports whether the round has lasted too long by the clock, which the charges cannot show
	// on a starved machine. The turns then go on in the next round, and each favoured sender has only a glance.
	Overdue func() bool

	queue    flow.Queue[arrival[T]]
	favoured []Favour
	current  arrival[T] // The one that is being stepped.
}

type arrival[T any] struct {
	input T
	from  string
	share int
	size  int
}

// Add takes an input of some size in bytes. The node's own inputs are from nobody, and urgent.
func (b *Inbox[T]) Add(input T, from string, urgent bool, size int) {
	a := arrival[T]{input, from, 1, size}
	if urgent {
		a.share = urgentShare
	}
	b.queue.Push(a, size*int(byteTime)/a.share, from)
}

// AheadOf is the name under which to add what comes by a sender's second connection. That has a turn
// of its own, and is the first to be served out of any time with which its sender is favoured.
func AheadOf(sender string) string { return sender + " ahead" }

// Favour says whom the next round favours.
func (b *Inbox[T]) Favour(f []Favour) { b.favoured = append(b.favoured[:0], f...) }

// Round gives step one round's inputs. It returns the time that each took, which its sender is charged.
func (b *Inbox[T]) Round(step func(T) time.Duration) {
	spent := time.Duration(0)
	for a := range b.queue.Round(int(quantum)) {
		b.current = a
		// An overrun ends its sender's round, and no more: the cause may be that the process lost its CPU.
		took := min(max(step(a.input), 0)/time.Duration(a.share), quantum)
		b.queue.Charge(int(took), a.from)
		spent += took
		if spent >= maxRound || b.overdue() {
			break
		}
	}
	for _, f := range b.favoured {
		left := f.Time
		for _, name := range [...]string{AheadOf(f.Sender), f.Sender} {
			if name == f.Sender && b.queue.Len(name) > 0 && b.overdue() {
				left = min(left, f.Time/glances)
			}
			for left > 0 && b.queue.Len(name) > 0 {
				a := b.queue.Take(name)
				b.current = a
				left -= max(step(a.input), 0) + time.Duration(a.size)*byteTime
			}
		}
	}
	b.current = arrival[T]{}
}

func (b *Inbox[T]) overdue() bool { return b.Overdue != nil && b.Overdue() }

// PutBack is for a step whose input is a batch, of which it has taken only a slice. The rest is its sender's next input.
func (b *Inbox[T]) PutBack(rest T) {
	a := b.current
	a.input, a.size = rest, 0
	b.queue.PushFront(a, 0, a.from)
}

// Len is the number of inputs that are waiting: those of one sender, or with none, all.
func (b *Inbox[T]) Len(from ...string) int { return b.queue.Len(from...) }
