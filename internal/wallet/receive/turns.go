package receive

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/protocol"
)

// Others can cause signatures, submissions and reports in bulk. So those are chores, and are shared by origin and sender.

const (
	// roundWork is how much of them a round does before it looks for new input. The unit is one usual chore.
	roundWork = 1024
	// signatureWork is what it takes to verify one.
	signatureWork = 4
	// usualHashes are in the consents of five connectors that each sign a thousand at once. The longest consents weigh as 44 chores.
	usualHashes    = 50
	hashesPerChore = 4

	// An offer still open after arrivalTime is reported to its sender, which would otherwise go looking for it.
	arrivalTime = 300 * time.Millisecond
)

type choreKind uint8

const (
	verifyChore  choreKind = iota
	unaskedChore           // To answer for its receiver.
	submitChore
	withdrawnChore // To decline it at its sender's wish.
	remindChore
)

type chore struct {
	offer *offer
	kind  choreKind
}

// turns has the chores that wait. They are put in turn only if a round cannot do them all.
type turns struct {
	fresh     []chore           // Of this round, in order.
	freshWork int               // Their weight.
	backlog   flow.Queue[chore] // By origin and sender.
	done      int               // In this round.
	attending bool              // To one of them.
}

func (t *turns) len() int { return len(t.fresh) + t.backlog.Len() }

// charge adds to the weight of the chore that is being done.
func (t *turns) charge(o *offer, work int) {
	if t.done += work; work > 0 && t.backlog.Len() > 0 {
		t.backlog.Charge(work, o.origin(), o.sender())
	}
}

func (t *turns) putInTurn(chores []chore) {
	for _, c := range chores {
		t.backlog.Push(c, c.offer.weight(), c.offer.origin(), c.offer.sender())
	}
	clear(t.fresh)
	t.fresh, t.freshWork = t.fresh[:0], 0
}

// inTurn has a chore done in its sender's turn, unless the same one is waiting.
func (r *Receiver) inTurn(o *offer, kind choreKind) {
	if t := &r.turns; !o.awaits(kind) {
		o.chores |= 1 << kind
		t.fresh, t.freshWork = append(t.fresh, chore{o, kind}), t.freshWork+o.weight()
	}
}

func (o *offer) awaits(kind choreKind) bool { return o.chores&(1<<kind) != 0 }

// weight is how many chores each of an offer's counts as. To check, encode and send consents takes time in
// proportion to their length, which the sender chooses, and everybody's next step waits for the round to end.
func (o *offer) weight() int {
	hashes := 0
	for i := range o.consents {
		hashes += len(o.consents[i].Proof.Path)
	}
	return 1 + max(hashes-usualHashes, 0)/hashesPerChore
}

// doChores does a round's worth, as far as our rate limit with the notaries goes.
func (r *Receiver) doChores() {
	t := &r.turns
	if t.len() == 0 {
		return
	}
	t.done, t.attending = 0, r.submits.Wait(r.now) == 0
	// The debt that a round runs up is how long a newcomer waits, so long answers end it early.
	mayGoOn := func() bool { return t.attending && t.done < roundWork && r.submits.Wait(r.now) < submit.LongestGap }
	next := 0
	for ; t.backlog.Len() == 0 && t.freshWork <= roundWork && next < len(t.fresh) && mayGoOn(); next++ {
		r.do(t.fresh[next])
	}
	for t.putInTurn(t.fresh[next:]); t.backlog.Len() > 0 && mayGoOn(); t.putInTurn(t.fresh) {
		c, _ := t.backlog.Pop()
		r.do(c)
	}
	if t.attending = false; t.backlog.Len() > 0 {
		r.out.WakeAt(r.now.Add(r.submits.Wait(r.now).Round(time.Microsecond) + time.Microsecond))
	}
}

// do does a chore, if its offer still needs that.
func (r *Receiver) do(c chore) {
	o := c.offer
	o.chores &^= 1 << c.kind
	r.turns.done += o.weight()
	switch {
	case c.kind == submitChore:
		r.submitInTurn(o)
	case o.in(over):
	case c.kind == verifyChore && o.stage == verifying:
		r.verify(o)
	case c.kind == unaskedChore && o.stage == unasked:
		r.answerUnasked(o)
	case c.kind == withdrawnChore:
		r.decide(o, withdrawn, protocol.Withdrawn)
	case c.kind == remindChore && o.wake == 0:
		r.remind(o)
	}
}

// remindAfter replaces an offer's next reminder. Most offers end before their first timer fires, and so never need another.
func (r *Receiver) remindAfter(d time.Duration, o *offer) {
	if o.wake = r.now.Add(d); o.timer == 0 || o.wake < o.timer {
		o.timer = o.wake
		r.timers.Add(o.timer, o)
	}
}

func (r *Receiver) fireTimers() {
	for o := range r.timers.Due(r.now) {
		switch {
		case o.in(over), o.timer == 0, o.timer > r.now:
		case o.wake > r.now:
			o.timer = o.wake
			r.timers.Add(o.timer, o)
		default:
			o.wake, o.timer = 0, 0
			r.inTurn(o, remindChore)
		}
	}
}

func (r *Receiver) remind(o *offer) {
	switch {
	case o.stage == forestalled:
		r.forgetWithdrawn(o)
	case o.in(incomplete):
		r.remindConnectors(o)
	case o.stage == withdrawing, o.stage == answered && o.terms().Mode == protocol.Universal:
	default:
		if !o.reported && o.answer != withdrawn {
			o.reported = true
			r.out.SendLazily(o.origin(), &protocol.Progress{Payment: o.id, Answered: o.stage == answered})
		}
		if o.stage == answered {
			r.submitAgain(o)
		} else if o.nameAgain {
			r.checkName(o)
		} else if o.stage == unasked {
			r.inTurn(o, unaskedChore)
		}
	}
}
