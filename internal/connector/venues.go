package connector

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/claims"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// A venue is a ledger on which a connector's escrows are watched.
type venue struct {
	ledger *ledgerclient.Client
	id     string
	chosen bool // We have, or had, a pair here.
	reading
	waiting []func()            // For it to be rebuilt.
	later   node.Delays[func()] // What it could not answer.
	warned  protocol.Instant    // When we last said so.

	claims    *claims.Claimer
	bookmarks map[*venue]*bookmark // In each other ledger's history.
	poll      poll
	history   history

	unchecked node.Timers[*execution] // By expiry.
	forged    bool                    // It has shown us one with a false signature.
}

// open ties a venue to its ledger.
func (v *venue) open(ledger *ledgerclient.Client) {
	v.ledger, v.id, v.bookmarks = ledger, ledger.Ledger.ID, map[*venue]*bookmark{}
	v.later.Wait = askAgain
	v.claims = claims.New(ledger, v, claims.Limits{Pressing: maxPressing, Waiting: maxClaims})
}

// ID and Chosen implement claims.Source.
func (v *venue) ID() string   { return v.id }
func (v *venue) Chosen() bool { return v.chosen }

// left reports whether the ledger has left the directory, so that it is in vain to wait for it.
func (v *venue) left() bool { return v.ledger.Ledger.Expelled }

// has reports whether an escrow can be on this ledger. One that lies might speak of another's, or pad what we would keep.
func (v *venue) has(e *protocol.Escrow) bool {
	return max(len(e.Payer), len(e.Route.Origin)) <= protocol.MaxName && len(e.Route.Letters) <= protocol.MaxHops && e.ID == e.On(v.id)
}

// recovers reports whether there is memory for looking into one more escrow from before we started.
// A ledger can make up any number, so each party gets only as much as we could have been carrying for it.
// Leaving one out loses no claim, since we then read the other ledgers' executions back to its time.
func (v *venue) recovers(in *protocol.Escrow, p ledgerclient.Party, size int) bool {
	return v.takeOrSkip(&v.recovered, in, p, size)
}

func (v *venue) takeOrSkip(memory *flow.Room, in *protocol.Escrow, p ledgerclient.Party, size int) bool {
	memory.Size, memory.Reserve = allCarried, true
	if !memory.Fits(p.Member, size, p.Account) {
		if in.Terms.Mode == protocol.Universal {
			v.skipped = earlier(v.skipped, max(in.PreparedAt, 1))
		}
		return false
	}
	memory.Take(p.Member, size, p.Account)
	return true
}

// earlier takes zero for no instant at all.
func earlier(a, b protocol.Instant) protocol.Instant {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// show has claims made from now on, on a ledger where we do not trade.
func (v *venue) show(now protocol.Instant) {
	if v.shown == 0 {
		v.shown = now
	}
}

// seek claims one of this ledger's escrows if it has been paid out on any of some others. Nothing waits for their answers.
func (v *venue) seek(now *protocol.Instant, in *protocol.Escrow, among []*venue) {
	if in.Terms.Mode != protocol.Universal {
		return
	}
	v.oldestSought = earlier(v.oldestSought, max(in.PreparedAt, 1))
	for _, other := range among {
		if other != v && v.takeOrSkip(&v.sought, in, stranger(in), escrowSize) {
			other.findOnward(now, in, other.executed)
		}
	}
}

// old reports whether an earlier run may have acted on an escrow that pays us.
func (v *venue) old(in *protocol.Escrow) bool {
	return !v.rebuilt || v.older != 0 && in.Cursor <= v.older
}

// whenRebuilt runs f once the watch can miss nothing. Before that, an escrow could
// be read as prepared, and then execute before the place from which the watch begins.
func (v *venue) whenRebuilt(f func()) {
	if v.rebuilt {
		f()
	} else {
		v.waiting = append(v.waiting, f)
	}
}

func (v *venue) setRebuilt(cursor uint64) {
	waiting := v.waiting
	v.rebuilt, v.first, v.waiting = true, cursor+1, nil
	for _, f := range waiting {
		f()
	}
}

// venues are the ledgers on which a connector has, or ever had, a pair. What it
// is owed is looked for on all of them, since pairs can change while it is down.
// Each is remembered by an empty file.
//
// The pairs and the files may both be out of date, so the rest of the directory's ledgers can be watched too.
// Nobody chose those, and they serve for claims and reconciling alone: nothing is forwarded, refused or saved on their word.
type venues struct {
	unlisted error // Why some ledgers of earlier runs may be missing.

	all     []*venue
	rest    []*venue
	watched []*venue // Both of those.
	disk    vfs.FS   // Nil if none is remembered.
	folder  string
	saved   int // How many of all have their file.
}

// keptEscrows is how many held ones a ledger on which we trade may have us keep, so that it can send their settlements in brief.
const keptEscrows = 1 << 14

const venueFile = "ledger-"

func (vs *venues) add(v *venue) {
	if !v.chosen {
		vs.addToRest(v)
		v.ledger.Wake()
		v.ledger.KeepHeld(keptEscrows)
		v.chosen = true
		vs.all, vs.rest = append(vs.all, v), slices.DeleteFunc(vs.rest, func(other *venue) bool { return other == v })
		vs.watched = slices.Concat(vs.all, vs.rest)
	}
}

func (vs *venues) addToRest(v *venue) {
	if !v.chosen && !slices.Contains(vs.rest, v) {
		v.ledger.KeepClear()
		for _, other := range vs.watched { // What they sought was not sought here, so its history must go back that far.
			other.skipped = earlier(other.skipped, other.oldestSought)
		}
		vs.rest, vs.watched = append(vs.rest, v), append(vs.watched, v)
	}
}

// claimedOn returns those on which an incoming escrow may be. The others need not hear of our payments.
func (vs *venues) claimedOn() []*venue {
	on := slices.Clip(vs.all)
	for _, v := range vs.rest {
		if v.shown != 0 {
			on = append(on, v)
		}
	}
	return on
}

// ready does what is due on each ledger to get claims made. It is called before the clients' own.
func (vs *venues) ready(now *protocol.Instant, downtime time.Duration, out *node.Outbox) {
	watched, claimedOn := vs.watched, vs.claimedOn()
	for _, v := range watched {
		if v.unchecked.Len() > 0 {
			v.checkExecutions(watched, claimedOn)
			out.WakeAt(1)
		} else if len(v.history.page) > 0 {
			v.checkHistory(*now, downtime)
			out.WakeAt(1)
		}
	}
	for _, v := range watched {
		for again := range v.later.Due(*now) {
			again()
		}
		out.WakeAt(v.later.Next())
		out.WakeAt(v.pollExecutions(now, downtime))
		v.claims.Send(*now, out)
	}
	for _, v := range vs.all {
		out.Favour(node.Favour{Sender: v.ledger.Leader(), Time: newsTime})
	}
	for _, v := range watched {
		v.readHistory(now, claimedOn, downtime)
	}
}

// claimable reports whether an outgoing escrow has executed, and no verdict will pay us for it.
func claimable(out *protocol.Escrow) bool {
	return out != nil && out.State == protocol.Executed && out.Acceptance != nil && out.Terms.Mode != protocol.Atomic
}

// recall returns the ledgers that earlier runs used, and has ours saved from now on.
func (vs *venues) recall(disk vfs.FS, c *config.Node) (ledgers []string) {
	vs.disk, vs.folder = disk, c.Resolve(c.Data)
	names, err := files.List(disk, vs.folder)
	if vs.unlisted = nil; err != nil { // It goes on, since it has claims to make.
		vs.unlisted = fmt.Errorf("it cannot tell on which ledgers it has traded, so mend its disk and restart it: %w", err)
		slog.Error(vs.unlisted.Error())
	}
	for _, name := range names {
		if ledger, ok := strings.CutPrefix(name, venueFile); ok && c.Network.Ledger(ledger) != nil {
			ledgers = append(ledgers, ledger)
		}
	}
	return ledgers
}

func (vs *venues) save(out *node.Outbox) {
	for ; vs.disk != nil && vs.saved < len(vs.all); vs.saved++ {
		disk, folder, ledger := vs.disk, vs.folder, vs.all[vs.saved].id
		out.Do(func() (any, error) {
			path := disk.PathJoin(folder, venueFile+ledger)
			if _, err := disk.Stat(path); err == nil {
				return venueSaved{}, nil
			}
			if err := errors.Join(disk.MkdirAll(folder, 0o700), files.Replace(disk, path, nil)); err != nil {
				slog.Warn("could not note a ledger in use: keep its pairs until their payments have settled", "ledger", ledger, "error", err)
			}
			return venueSaved{}, nil
		})
	}
}

type venueSaved struct{}
