package node

import (
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// What a follower relays shares a link with its answers to the log, and may cost the leader far more than it cost the follower.
// No rate is safe for that. So only a window of it is in the link, and the rest waits here, where its senders take turns.
const (
	relayWindow = 512 << 10
	relayRoom   = 32 << 20 // What does not fit is lost, as in a cut.
)

// A relay is what outsiders have sent for one other replica.
type relay struct {
	to    string
	queue flow.Queue[errand]
	room  flow.Room
	// In bytes: all that has been passed on, what an Echo has followed, and what its answer shows to have been read.
	sent, marked, taken uint64
}

type errand struct {
	from    string
	message *protocol.Relayed
	cost    int
}

func (r *relay) add(e errand) {
	if r.room.Fits(e.from, e.cost) {
		r.room.Take(e.from, e.cost)
		r.queue.Push(e, e.cost, e.from)
	}
}

// pass sends as much as the window allows.
func (r *relay) pass(out *Outbox) {
	for r.queue.Len() > 0 && r.sent-r.taken < relayWindow {
		e, _ := r.queue.Pop()
		r.room.Free(e.from, e.cost)
		out.Send(r.to, e.message)
		r.sent += uint64(e.cost)
		if r.sent-r.marked >= relayWindow/4 {
			r.marked = r.sent
			out.Send(r.to, &protocol.Echo{Number: r.marked})
		}
	}
}

// hear takes an input from the replica. Whatever was in a link that has ended will never be answered.
func (r *relay) hear(input any) {
	switch m := input.(type) {
	case Down:
		*r = newRelay(r.to)
	case *protocol.Echo:
		if m.Answer && m.Number <= r.marked {
			r.taken = max(r.taken, m.Number)
		}
	}
}

func newRelay(to string) relay { return relay{to: to, room: flow.Room{Size: relayRoom, Reserve: true}} }
