package connector

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/files"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A venue is a ledger on which a connector's escrows are watched.
type venue struct {
	ledger  *ledgerclient.Client
	rebuilt bool     // We have seen every escrow that was held when we started,
	older   uint64   // but for some that only pay us, up to this cursor.
	waiting []func() // For that.
	// recovered is the memory that its older escrows have taken, for good.
	recovered flow.Room
	skipped   protocol.Instant // When the oldest universal one that did not fit there was prepared, or zero.

	claims  []*claims
	poll    poll
	history history

	unchecked node.Timers[*execution] // By expiry.
	forged    bool                    // It has shown us one with a false signature.
}

// name is one that no member could have.
func (v *venue) name() string { return "ledger " + v.ledger.Ledger.ID }

// has reports whether an escrow can be on this ledger. One that lies might speak of another's, or pad what we would keep.
func (v *venue) has(e *protocol.Escrow) bool {
	return max(len(e.Payer), len(e.Route.Origin)) <= protocol.MaxName && len(e.Route.Letters) <= protocol.MaxHops && e.ID == e.On(v.ledger.Ledger.ID)
}

// recovers reports whether there is memory for looking into one more escrow from before we started.
// A ledger can make up any number, so each party gets only as much as we could have been carrying for it.
// Leaving one out loses no claim, since we then read the other ledgers' executions back to its time.
func (v *venue) recovers(in *protocol.Escrow, p ledgerclient.Party, size int) bool {
	v.recovered.Size, v.recovered.Reserve = allCarried, true
	if !v.recovered.Fits(p.Member, size, p.Account) {
		if in.Terms.Mode == protocol.Universal && (v.skipped == 0 || in.PreparedAt < v.skipped) {
			v.skipped = max(in.PreparedAt, 1)
		}
		return false
	}
	v.recovered.Take(p.Member, size, p.Account)
	return true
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

func (v *venue) setRebuilt() {
	waiting := v.waiting
	v.rebuilt, v.waiting = true, nil
	for _, f := range waiting {
		f()
	}
}

// findOnward reads the slot in which an incoming escrow is forwarded here. It gives nil for an empty one.
func (v *venue) findOnward(now *protocol.Instant, in *protocol.Escrow, done func(out *protocol.Escrow)) {
	party, find := stranger(in), &protocol.Find{Payer: in.Payee, Key: in.Terms.Onward(in.ID, in.Payee).Key} // The wait must not keep all of in.
	v.whenRebuilt(func() {
		v.ledger.DoFor(*now, party, find, func(r *protocol.Reply) {
			out, _ := r.Body.(*protocol.Escrow)
			done(out)
		})
	})
}

// venues are the ledgers on which a connector has, or ever had, a pair. What it
// is owed is looked for on all of them, since pairs can change while it is down.
// Each is remembered by an empty file.
type venues struct {
	all    []*venue
	disk   vfs.FS // Nil if none is remembered.
	folder string
	saved  int // How many of all have their file.
}

const venueFile = "ledger-"

func (vs *venues) add(v *venue) {
	if !vs.include(v) {
		v.ledger.KeepClear()
		vs.all = append(vs.all, v)
	}
}

func (vs *venues) include(v *venue) bool { return slices.Contains(vs.all, v) }

// ready does what is due on each ledger to get claims made. It is called before the clients' own.
func (vs *venues) ready(now *protocol.Instant, downtime time.Duration, out *node.Outbox) {
	for _, v := range vs.all {
		if v.unchecked.Len() > 0 {
			vs.checkExecutions(v)
			out.WakeAt(1)
		} else if len(v.history.page) > 0 {
			v.checkHistory(*now, downtime)
			out.WakeAt(1)
		}
	}
	for _, v := range vs.all {
		out.WakeAt(v.pollExecutions(now, downtime))
		for _, q := range v.claims {
			q.send(*now, v.ledger)
			if next := q.due.Next(); *now < next && next != never {
				out.WakeAt(next)
			}
		}
		out.Favour(node.Favour{Sender: v.ledger.Leader(), Time: newsTime})
	}
	for _, v := range vs.all {
		vs.readHistory(now, v, downtime)
	}
}

// claimable reports whether an outgoing escrow has executed, and no verdict will pay us for it.
func claimable(out *protocol.Escrow) bool {
	return out != nil && out.State == protocol.Executed && out.Acceptance != nil && out.Terms.Mode != protocol.Atomic
}

// recall returns the ledgers that earlier runs used, and has ours saved from now on.
func (vs *venues) recall(disk vfs.FS, c *config.Node) (ledgers []string) {
	vs.disk, vs.folder = disk, c.Resolve(c.Data)
	names, err := disk.List(vs.folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("starting with only the ledgers of the present pairs", "error", err)
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if ledger, ok := strings.CutPrefix(name, venueFile); ok && c.Network.Ledger(ledger) != nil {
			ledgers = append(ledgers, ledger)
		}
	}
	return ledgers
}

func (vs *venues) save(out *node.Outbox) {
	for ; vs.disk != nil && vs.saved < len(vs.all); vs.saved++ {
		disk, folder, ledger := vs.disk, vs.folder, vs.all[vs.saved].ledger.Ledger.ID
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
