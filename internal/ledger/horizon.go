package ledger

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// This file moves the floor, and sends what is beyond it to the archive. recall.go reads it back.

// So many marks, and at least so many checkpoints, are made in a horizon. What is at hand exceeds the horizon by a few of each.
const marksPerHorizon, checkpointsPerHorizon = 96, 24

// ageing is a replica's part in that.
type ageing struct {
	horizon time.Duration
	limits  segment.Limits
	served  time.Duration // What the book's marks added up to,
	ticks   int           // so long ago.
	first   bool          // It has proposed the ledger's first mark.
	// The floor's cursor as of the last two checkpoints to have begun. The earlier is durable.
	floors [2]uint64
}

func (a *ageing) ticksPerMark() int { return max(int(a.horizon/marksPerHorizon/TickEvery), 2) }

func (r *Replica) startAgeing(c *config.Node, o Options) {
	floor := r.book.Floor().Cursor
	r.ageing = ageing{limits: o.Segments, floors: [2]uint64{floor, floor}}
	r.setHorizon(c)
	r.archive = archive.New(archive.Options{
		Disk: r.fs, Folder: c.ArchiveFolder(), Make: !c.NamesArchiveFolder(), Ledger: r.ledger.ID, Out: &r.out, View: r.archiveView,
		Store: o.Store, OnlyCopy: o.OnlyCopy,
		Accounts: func(owner protocol.PublicKey, after string) *protocol.Balances {
			return r.book.Owned(owner, after, accountsPerPage)
		},
		Damaged: func(err error) {
			if !r.group.SoleCopy() { // That needs nothing that is in it.
				r.store.Fail(err)
			}
		},
	})
}

func (r *Replica) setHorizon(c *config.Node) {
	a := &r.ageing
	a.horizon, a.limits.Horizon = c.KeepsFor(), c.KeepsFor()
	r.store.SetLimits(a.limits)
}

func (r *Replica) archiveView() archive.View {
	v := archive.View{Log: r.store.Log(), From: r.store.From(), Eras: r.book.Eras(), Committed: r.book.History().Committed(), Signer: segment.Signer{Firm: new(protocol.Entry), Key: r.key}}
	if len(v.Eras) > 0 { // A restore keeps the first.
		v.Signer.History = v.Eras[0].ID.String()
	}
	for _, era := range v.Eras {
		v.Signer.Lineage = append(v.Signer.Lineage, era.ID.String())
	}
	if era := v.Eras.Current(); era.Restored() {
		v.Signer.Era = era.ID.String()
	}
	if self := r.directory.Member(r.name); self != nil {
		v.Signer.Firm = self.Firm
	}
	if wallet := r.directory.Member(r.ledger.Wallet); wallet != nil {
		v.Wallet = wallet.Identity()
	}
	v.Peers = slices.DeleteFunc(slices.Clone(r.ledger.Replicas), func(name string) bool { return name == r.name })
	return v
}

// age takes every input.
func (r *Replica) age(from string, input any) {
	if _, tick := input.(node.Tick); !tick {
		r.archive.Step(from, input)
		return
	}
	if !r.serving() {
		return
	}
	a := &r.ageing
	if a.served != r.book.Served() && r.leader == nil {
		a.ticks = 0
	}
	a.served, a.ticks = r.book.Served(), a.ticks+1
	p := archive.Progress{Log: r.store.Log(), Floor: a.floors[0], From: r.store.From(), Now: r.book.Now(), Horizon: a.horizon}
	p.Cursor, p.Rank = r.book.Cursor(), max(slices.Index(r.ledger.Replicas, r.name), 0)
	if r.store.Retention != 0 {
		p.ShedBefore = r.book.Now().Add(-r.store.Retention)
	}
	r.archive.Tick(p)
}

// nextMark returns one for the entry that is being made, if that is due.
func (l *leader) nextMark() *book.Mark {
	a := &l.ageing
	if a.ticks >= a.ticksPerMark() {
		a.ticks = 0
		return &book.Mark{Served: time.Duration(a.ticksPerMark()) * TickEvery, Horizon: a.horizon}
	}
	if _, ever := l.book.Marked(); ever || a.first {
		return nil
	}
	a.first = true
	return &book.Mark{Horizon: a.horizon}
}

// markTime makes an entry for a mark that has found none to ride in.
func (l *leader) markTime(now, logTime protocol.Instant) {
	if l.ageing.ticks >= l.ageing.ticksPerMark() && !l.awaitingWitnesses() && l.mayPropose(now) {
		e := l.newEntry(logTime)
		e.Mark = l.nextMark()
		l.enter(now, e, nil)
	}
}
