package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A lone replica has no peer to survey, and its disk and its directory may both be from before the ledger grew. Only other members can
// tell it that, by the ledger's later entry. So at each start it asks them, and it stays out of raft until they have no later one.
// Its own wallet and operator cannot confirm that, since they may have come back from the same image.

var errUnconfirmedEntry = errors.New("no notary or connector answers, to confirm that this ledger has not grown since this disk last served: " +
	"mend the links to them, or if the disk is the latest, restart the replica with --vouch")

// referees are the members that a starting replica has heard from about its ledger's entry.
type referees struct {
	serials map[string]uint64 // Of the entry that each has.
	awaited map[string]bool   // Those that were asked, and have neither answered nor been found to be down.
	lasted  time.Duration
}

// A vacancy is a data folder with no ledger, whose directory lists one replica. That may be from before there were others, so the
// replica asks. It runs in memory meanwhile, since the right disk may yet be mounted in that place.
type vacancy struct {
	fs      vfs.FS
	options Options
}

// openVacant follows a load that has found no ledger.
func (r *Replica) openVacant(genesis protocol.Hash, o Options) (superblock.Block, error) {
	if err := r.Close(); err != nil {
		return superblock.Block{}, err
	}
	r.vacancy, r.disk = &vacancy{r.fs, o}, disk{fs: vfs.NewMem(), root: r.root}
	return superblock.Block{Genesis: genesis, Past: superblock.Past{Unfilled: true}}, r.loadBook(genesis)
}

// fillVacancy starts again on the real folder, now that there are peers to copy from.
func (r *Replica) fillVacancy(c *config.Node) {
	vacant := *r
	if err := r.start(c, vacant.vacancy.fs, vacant.vacancy.options); err != nil {
		*r = vacant
		r.out.Do(func() (any, error) { return nil, err })
		return
	}
	r.greeted = vacant.greeted
	_ = vacant.Close() // It is in memory.
}

// hearReferee takes every input.
func (r *Replica) hearReferee(from string, input any) {
	f := &r.referees
	if !r.group.StartsAlone() {
		return
	}
	switch m := input.(type) {
	case node.Lists:
		f.serials[from] = m.Serial
		delete(f.awaited, from)
	case node.Down:
		delete(f.awaited, from)
	case node.Tick:
		if f.lasted += TickEvery; f.lasted%pollTime == 0 {
			r.askReferees()
		}
	default:
		return
	}
	if r.vacancy != nil && (r.entryConfirmed() || f.lasted >= r.answerTime()) {
		r.out.Do(func() (any, error) { return nil, fmt.Errorf("opening %s: %w", r.root, ErrNeverFounded) })
	}
	r.group.Reconsider()
}

// askReferees makes links, on which entries are compared. There may be many connectors, so they are left out while notaries may do.
func (r *Replica) askReferees() {
	f, names := &r.referees, slices.Clone(r.timekeepers.names)
	if r.ledger.Wallet != "" {
		names = append(names, r.ledger.Wallet)
	}
	if f.lasted > 0 || len(r.timekeepers.names) == 0 {
		names = append(names, r.connectors()...)
	}
	for _, name := range names {
		if _, answered := f.serials[name]; !answered && r.directory.Signed != nil {
			f.awaited[name] = true
			r.out.Send(name, &protocol.Echo{})
		}
	}
}

// entryConfirmed reports whether f+1 notaries have no later entry. Failing that, any other firm's word will do, once all have had time to answer.
func (r *Replica) entryConfirmed() bool {
	f, notaries, outsiders, disputed := &r.referees, 0, 0, false
	for name, serial := range f.serials {
		switch m := r.directory.Member(name); {
		case serial > r.group.Listed.Serial:
			disputed = true // If that is true, the entry is on its way.
		case slices.Contains(r.timekeepers.names, name):
			notaries++
		case m != nil && m.Principal() != r.ledger.Wallet && name != r.ledger.Operator:
			outsiders++
		}
	}
	// Connectors stake money on the published failover, so silence may use only a part of it.
	heardAll := (len(f.awaited) == 0 || f.lasted >= r.ledger.Bounds().Failover/3) && !disputed || f.lasted >= r.answerTime()
	nobodyElse := len(r.directory.Names(config.Notary))+len(r.connectors()) == 0
	return notaries > r.timekeepers.f && !disputed || heardAll && (notaries+outsiders > 0 || nobodyElse)
}

// entryDoubt says why a lone replica may not yet serve by itself, or is nil. An unsigned directory does not spread, so nobody could tell.
func (r *Replica) entryDoubt() error {
	switch {
	case r.vacancy != nil:
		return ErrNeverFounded
	case r.directory.Signed == nil, r.log.End().Index == 0, r.group != nil && r.entryConfirmed():
		return nil
	}
	return errUnconfirmedEntry
}
