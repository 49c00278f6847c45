// Package node is the frame that every kind of node is built in: a Core that
// decides, and a Shell that does the I/O.
package node

import (
	"time"

	"example.com/relay/internal/link"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Core is a node's state machine. It reads no clock, opens no socket and
// starts no goroutine, so the same inputs always give the same Effects.
//
// It is driven in rounds: a Step for each input in the round (see Inbox), then Ready.
// The first round may have no inputs. Work that gains from batching belongs in Ready.
type Core interface {
	// Step takes one input: a message or a Down from the named member, or,
	// with from empty, a Tick, a Job's result or something posted locally.
	Step(now protocol.Instant, from string, input any)
	// Ready fires the timers that are due, and returns what the round asks for.
	// The slices in it are valid until the next call of either method.
	Ready(now protocol.Instant) Effects
}

// Down says that messages to or from a member may have been lost.
type Down = link.Down

// Stalled is an input to a replica: the sender's machine has not acknowledged something in the usual time. It is no word from that node.
type Stalled = link.Stalled

// Refused is an input to a replica: nothing listens at either of the sender's addresses. It is no word from that node.
type Refused = link.Refused

// Tick is an input that comes at a steady pace, whatever the wall clock does.
type Tick struct {
	// Passed is the time since the last, which is longer if the process was paused or its machine asleep. Zero if that is not known.
	Passed time.Duration
}

// Queued says that a message which Shell.Timed picks has been read, and waits for its sender's turn.
// Before each Ready, the core has been told of all that were read by that Ready's time.
type Queued struct {
	Message wire.Value
	Read    protocol.Instant
}

// Dequeued says that such a message has had its Step, or has been lost with its link.
type Dequeued struct{ Message wire.Value }

// Effects is what a round asks of the shell.
type Effects struct {
	Send   []Envelope
	Jobs   []Job
	Notify []any            // For the node's own front end, such as a wallet's API.
	Wake   protocol.Instant // When to run a round even if no input comes. Zero for never.
	// Lull, unless it is zero, says that until then no input would be acted on any sooner for being read. A node that shares its machine
	// sleeps through that, up to LongestLull, in place of any pause for strain. So one that has passed asks for no pause at all.
	Lull protocol.Instant

	Favoured []Favour // For the next round.
}

// A Favour gives a sender's inputs some time in a round, beyond its turn. A turn
// shrinks as senders multiply, so this is for those whose news saves money.
type Favour struct {
	Sender string
	Time   time.Duration
}

// An Envelope is a message to a member. The message must not change afterwards.
type Envelope struct {
	To      string
	Message wire.Value
	Wait    time.Duration // The longest that it may wait for company. It leaves sooner with any later message that must.
	Lazy    bool          // Nobody is waiting for it, so its loss need not be noticed.
	Ahead   bool          // It may overtake earlier messages, and may arrive twice.
}

// LazyWait is how long a lazy message waits as a rule.
const LazyWait = 25 * time.Millisecond

// A Job is slow work, such as a sync, to be done beside the core. Its result,
// unless nil, comes back as an input; an error stops the node. A core holds
// back whatever depends on a sync until then. Jobs may run in any order.
type Job func() (result any, err error)

// An Outbox gathers a round's effects.
type Outbox struct{ effects Effects }

// Send sends a message at the end of the round.
func (o *Outbox) Send(to string, m wire.Value) {
	o.effects.Send = append(o.effects.Send, Envelope{To: to, Message: m})
}

// SendLazily sends a message that nobody is waiting for.
func (o *Outbox) SendLazily(to string, m wire.Value) {
	o.Post(Envelope{To: to, Message: m, Wait: LazyWait, Lazy: true})
}

// Post sends a message as its envelope says.
func (o *Outbox) Post(e Envelope) { o.effects.Send = append(o.effects.Send, e) }

// SendAhead sends a replica a message that must not wait behind our others. It may arrive twice.
func (o *Outbox) SendAhead(to string, m wire.Value) {
	o.effects.Send = append(o.effects.Send, Envelope{To: to, Message: m, Ahead: true})
}

// Do starts a job at the end of the round.
func (o *Outbox) Do(job Job) { o.effects.Jobs = append(o.effects.Jobs, job) }

// Notify passes news to the node's front end.
func (o *Outbox) Notify(news any) { o.effects.Notify = append(o.effects.Notify, news) }

// Favour asks for senders to be favoured in the next round.
func (o *Outbox) Favour(f ...Favour) { o.effects.Favoured = append(o.effects.Favoured, f...) }

// WakeAt asks for a round no later than t, unless t is zero. It lasts one round.
func (o *Outbox) WakeAt(t protocol.Instant) {
	if t != 0 && (o.effects.Wake == 0 || t < o.effects.Wake) {
		o.effects.Wake = t
	}
}

// LullUntil sets the round's Lull.
func (o *Outbox) LullUntil(t protocol.Instant) { o.effects.Lull = t }

// Take returns the round's effects, and starts on the next.
func (o *Outbox) Take() Effects {
	e := o.effects
	o.effects = Effects{Send: e.Send[:0], Jobs: e.Jobs[:0], Notify: e.Notify[:0], Favoured: e.Favoured[:0]}
	return e
}
