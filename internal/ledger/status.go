package ledger

import (
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// Status is what a replica's operator can see.
type Status struct {
	ID      string `json:"id"`
	Leading bool   `json:"leading"`
	Term    uint64 `json:"term"`
	Cursor  uint64 `json:"cursor"`  // How many changes it has applied.
	Escrows int    `json:"escrows"` // How many are held.
	// DiskFull says that its own disk is short of space. The ledger refuses new work unless a majority is up and has space.
	DiskFull bool `json:"disk_full,omitempty"`
	// Unfilled says that its disk began empty, and has not caught up.
	Unfilled bool `json:"unfilled,omitempty"`
	// Voters names the replicas whose votes count. They were chosen by the entry with this Serial, which is zero while they are changing.
	Voters []string `json:"voters"`
	Serial uint64   `json:"serial"`
	// MajoritySite names the site that has a majority of the votes, if one has. Its destruction would force a restore.
	MajoritySite string `json:"majority_site,omitempty"`
	// Format is the one that the ledger writes. It is raised once every replica's program reads a later one.
	Format string `json:"format"`
	// Demoted names the replicas that do not vote, since they fell silent.
	Demoted []string `json:"demoted,omitempty"`
	// Missing names those that have no vote, and are away or over a second behind. Only a leader can tell.
	Missing []string `json:"missing,omitempty"`
	// NeedsVouch says that the ledger cannot serve until a silent replica is back, or its operator vouches for this disk.
	NeedsVouch bool `json:"needs_vouch,omitempty"`
	// How many callers are still catching up with its changes, and how many changes the last of them lacks.
	Behind int            `json:"behind"`
	Lag    uint64         `json:"lag"`
	Era    protocol.EraID `json:"era"`
	// HaltedBy names the member that showed that the ledger has gone back. It then serves nobody.
	HaltedBy string `json:"halted_by,omitempty"`
	// Lacks names the members that say so without proof, and that this leader does not serve.
	Lacks        []string `json:"lacks,omitempty"`
	RevokedHeads uint64   `json:"revoked_heads,omitempty"` // Those that it lacked, and whose signer's key was revoked.
	// Awaited names the connectors that keep a restored ledger from taking new payments, and Breaks counts those that are open.
	Awaited []string `json:"awaited,omitempty"`
	Breaks  int      `json:"breaks,omitempty"`
	// InDoubt counts those of the breaks that are frozen escrows, whose money stays locked until the operator acts.
	InDoubt int `json:"in_doubt,omitempty"`
	// Waiver is the command that ends that wait, at the risk that its help describes.
	Waiver string `json:"waiver,omitempty"`
	// Stranded counts the escrows whose verdicts are only in a closing that their notaries cannot read. Only a leader knows.
	Stranded int `json:"stranded,omitempty"`
	// Floor is the last cursor that is beyond the horizon, and Archived the last that has left this replica's own store.
	Floor    uint64 `json:"floor"`
	Archived uint64 `json:"archived"`
	// FloorWaitsUntil is the wrong time from which the ledger's was set back. Nothing more leaves for the archive until a horizon after it.
	FloorWaitsUntil time.Time `json:"floor_waits_until,omitzero"`
	// ArchiveFault says why its archive cannot be written or read, and ArchiveLacks that there are volumes which that has never had.
	ArchiveFault string        `json:"archive_fault,omitempty"`
	ArchiveLacks bool          `json:"archive_lacks,omitempty"`
	Unsaved      settled.Sizes `json:"unsaved_bytes"` // Of history that is still only in its log, or has no index on disk.
	// UnprovenVolumes counts those of an earlier release that it needs and does not read. "relay archive adopt" lists them.
	UnprovenVolumes int `json:"unproven_volumes,omitempty"`
	// OldKeys says what orders whose keys are not UUIDv7s are waiting for, and what ends that. Only a leader knows.
	OldKeys string `json:"old_keys,omitempty"`
	// Conservation: Issued, net of what was redeemed, equals Available plus Held.
	Issued    protocol.Amount `json:"issued"`
	Available protocol.Amount `json:"available"`
	Held      protocol.Amount `json:"held"`
}

// Status takes time in proportion to the accounts in use.
func (r *Replica) Status() Status {
	s := Status{ID: r.ledger.ID, Leading: r.leader != nil, Term: r.group.Term(), Cursor: r.book.Cursor(), Escrows: r.book.HeldCount()}
	s.DiskFull = r.gauge.Level != space.Ample
	s.Unsaved = r.store.Unsaved()
	s.Floor, s.Archived, s.ArchiveLacks = r.book.Floor().Cursor, r.store.From(), r.archive.Lacking()
	s.UnprovenVolumes, s.MajoritySite = r.archive.Unproven(), r.majoritySite()
	if wrong := r.book.Disorder().Time; r.book.Now() < wrong && wrong != protocol.Never {
		s.FloorWaitsUntil = wrong.Time()
	}
	if fault := r.archive.Fault(); fault != nil {
		s.ArchiveFault = fault.Error()
	}
	s.Voters, s.Serial, s.Format = r.group.Voters(), r.group.Serial(), roster.Format(r.group.Revision())
	s.Unfilled, s.Missing = r.group.Unfilled(), r.group.Missing()
	s.Demoted, s.NeedsVouch = r.group.Demoted(), errors.Is(r.group.Doubt(), replication.ErrNeedsVouch)
	s.Issued, s.Available, s.Held = r.book.Totals()
	s.Era, s.RevokedHeads = r.book.History().Head().Era, r.revokedHeads
	for range r.book.InDoubt() {
		s.InDoubt++
	}
	s.Awaited, s.Breaks = r.progress().Awaited, r.book.Breaks().Open()+s.InDoubt
	if len(s.Awaited) > 0 {
		words := append([]string{"relay ledger waive", s.ID}, s.Awaited...)
		if slices.Contains(s.Awaited, restore.UnknownKeys) {
			words[slices.Index(words, restore.UnknownKeys)] = "--unknown-keys"
		}
		s.Waiver = strings.Join(words, " ")
	}
	if halt := r.book.History().Halted(); halt != nil {
		s.HaltedBy = halt.By
	}
	if r.leader != nil {
		s.Lacks = r.leader.witnesses.refused()
		s.Stranded, s.OldKeys = r.leader.asker.Stranded(), r.leader.oldKeys()
		s.Behind, s.Lag = r.leader.callers.Behind()
	}
	return s
}

// serving reports whether the book has all that was committed before this replica started, and is of some era.
func (r *Replica) serving() bool { return r.group.Serving() && r.book.History().Begun() }

// Unready says why the replica cannot yet do its work, or is nil.
func (r *Replica) Unready() error {
	if doubt := r.group.Doubt(); doubt != nil {
		return doubt
	}
	if halt := r.book.History().Halted(); halt != nil {
		return errHalted(halt)
	}
	if r.stopped || !r.serving() {
		return errors.New("it has not caught up with the other replicas")
	}
	if doubt := r.clockDoubt(); doubt != nil {
		return doubt
	}
	if l := r.leader; l != nil && l.appliedTicks >= l.witnessTicks() && l.ticks >= l.witnessTicks() && l.unwitnessed() {
		return errUnwitnessed
	}
	if r.group.Hung() {
		return errors.New("its disk has not finished a sync for some seconds")
	}
	return nil
}
