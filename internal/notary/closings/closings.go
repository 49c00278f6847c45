// Package closings looks after a notary's closings, for all its committees, sitting or retired. It answers ledgers from
// them (answer.go), finds those that it lacks (survey.go), copies them from the other members (copy.go), and moves old ones to the archive.
//
// It signs nothing, and all its I/O is in jobs. No failure of those stops a member that has caught up from deciding payments.
package closings

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/protocol"
)

// A Keeper is one notary's.
type Keeper struct {
	shelf   closing.Shelf
	horizon time.Duration
	moved   protocol.Instant // Its operator keeps the closings up to here elsewhere.
	out     *node.Outbox
	now     protocol.Instant // On the clock that never goes back.

	answering
	copying
	lending

	store    objects.Store // Nil unless the archive is in one.
	onlyCopy bool
	shipping bool
	nextShip protocol.Instant

	moving   bool
	nextMove protocol.Instant
	alarms   [kindsOfAlarm]alarm
}

// Done is the result of one of its jobs. The core must call it.
type Done func()

// New returns a keeper, which must be configured before it is used.
func New(shelf closing.Shelf, out *node.Outbox) *Keeper {
	return &Keeper{shelf: shelf, out: out, answering: newAnswering(), lending: newLending()}
}

// Configure says where closings are kept, how long they stay at hand, and up to when the operator has moved them away.
func (k *Keeper) Configure(archive string, mounted bool, horizon time.Duration, moved protocol.Instant) {
	if archive != k.shelf.Archive || moved != k.moved {
		for _, t := range k.tracks {
			t.next = 0
		}
	}
	k.shelf.Archive, k.shelf.Mounted, k.horizon, k.moved, k.nextMove = archive, mounted, horizon, moved, 0
}

// UseStore has the archive's closings go on to a store. With onlyCopy they then leave this disk.
func (k *Keeper) UseStore(store objects.Store, onlyCopy bool) { k.store, k.onlyCopy = store, onlyCopy }

// do runs work beside the core, and then what it returns in the core.
func (k *Keeper) do(work func(closing.Shelf) Done) {
	shelf, store := k.shelf, k.store
	k.out.Do(func() (any, error) { return work(shelf.WithStore(store)), nil })
}

// Ready starts the work that is due, given both of the notary's clocks. It returns when it next wants a round, or zero.
func (k *Keeper) Ready(steady, wall protocol.Instant) (wake protocol.Instant) {
	k.now = steady
	k.answer()
	k.copy()
	k.move(wall)
	k.ship(wall)
	return k.lend()
}

// Put keeps a closing that this member has sealed, and then says whether it could.
func (k *Keeper) Put(draft *closing.Draft, votes []protocol.Vote, then func(kept bool)) {
	k.do(func(shelf closing.Shelf) Done {
		err := k.put(shelf, draft.Seal.Committee, draft.Span, draft.Sealed(votes))
		return func() {
			k.kept(draft.Seal.Committee, draft.Span, err)
			then(err == nil)
		}
	})
}

func (k *Keeper) move(wall protocol.Instant) {
	if k.moving || k.now < k.nextMove {
		return
	}
	before := wall.Add(-k.horizon)
	k.moving = true
	k.do(func(shelf closing.Shelf) Done {
		err := shelf.Local().Move(before)
		return func() {
			k.moving, k.nextMove = false, k.now.Add(min(k.horizon/4, time.Minute))
			k.note(unmoved, err)
		}
	})
}

// ship is a job of its own, so that nothing else waits for the store.
func (k *Keeper) ship(wall protocol.Instant) {
	if k.store == nil || k.shipping || k.now < k.nextShip {
		return
	}
	k.shipping = true
	onlyCopy, pause := k.onlyCopy, min(k.horizon/4, time.Minute)
	k.do(func(shelf closing.Shelf) Done {
		changed, err := shelf.Ship(onlyCopy, uint64(wall), 1+int(pause/time.Second)) // It reads about one a second, however often it looks.
		return func() {
			k.shipping, k.nextShip = false, k.now.Add(pause)
			if k.note(unshipped, err); changed {
				for _, t := range k.tracks {
					t.next = 0
				}
			}
		}
	})
}

// The kinds of alarm, the gravest first.
const (
	unread = iota
	unkept
	unheld
	hung
	unmoved
	unshipped
	kindsOfAlarm
)

var alarmTexts = [kindsOfAlarm]string{
	unread:    "a ledger waits for a verdict that is only in a closing which this notary cannot read",
	unkept:    "a closing cannot be written, so the committee's verdicts may stay in the store",
	unheld:    "this notary is without some of its closings",
	hung:      "a disk does not answer, so this notary neither checks nor copies its closings",
	unmoved:   "the archive cannot be written, so old closings stay in the data folder",
	unshipped: "the archive's store needs attention, and until then old closings stay in the data folder",
}

// unreadFor is how long that alarm lasts. A ledger that still waits asks again every few seconds.
const unreadFor = 15 * time.Second

type alarm struct {
	cause error
	at    protocol.Instant
}

func (k *Keeper) raised(kind int) bool {
	return k.alarms[kind].cause != nil && (kind != unread || k.now.Sub(k.alarms[kind].at) < unreadFor)
}

// note raises an alarm, or with no cause ends it.
func (k *Keeper) note(kind int, cause error) {
	if cause != nil && !k.raised(kind) && !errors.Is(cause, context.Canceled) { // The notary is stopping.
		slog.Error(alarmTexts[kind]+`: see "The archive" in the notary's guide`, "cause", cause)
	}
	k.alarms[kind] = alarm{cause, k.now}
}

// Trouble says what an operator must see to, or is empty.
func (k *Keeper) Trouble() string {
	for kind, a := range k.alarms {
		if k.raised(kind) {
			return alarmTexts[kind] + ": " + a.cause.Error()
		}
	}
	return ""
}
