package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/protocol"
)

// This file is what a start, or a restore, does to a replica's superblock.

func (d *disk) readBlock() (superblock.Block, error) {
	return superblock.Read(d.fs, d.path(currentDir))
}

func (d *disk) saveBlock(b *superblock.Block) error {
	if !b.Past.Unfilled {
		if err := d.outdateSetAside(); err != nil {
			return err
		}
	}
	if err := superblock.KeepFounders(d.fs, d.path(currentDir), b.Past.Founders); err != nil {
		return err
	}
	return superblock.Write(d.fs, d.path(currentDir), b)
}

// successiveSaves is saveBlock for a running replica, given the last block that it saved. It writes over no other,
// since a disk that is mounted late takes the place of the folder that was opened.
func (d *disk) successiveSaves(last superblock.Block) func(*superblock.Block) error {
	return func(b *superblock.Block) error {
		switch found, err := d.readBlock(); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, superblock.ErrDamaged):
		case err != nil:
			return fmt.Errorf("reading the superblock before it is replaced: %w", err)
		case !slices.Equal(found.Incarnations, last.Incarnations):
			return fmt.Errorf("another disk has appeared at %s since this replica started: start it again", d.root)
		}
		last = *b
		return d.saveBlock(b)
	}
}

// recall reads the superblock of a disk whose log is open.
func (d *disk) recall(name string, lone bool) (superblock.Block, error) {
	b, err := d.readBlock()
	empty := d.log.End().Index == 0
	switch lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, superblock.ErrDamaged); {
	case lost && empty:
	case lost && lone:
		b.Stays = roster.WithNumber(nil, roster.ID(name), replication.LostStay) // It has lost nothing else.
	case lost:
		return b, fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	case err != nil:
		return b, err
	}
	if empty {
		// An empty log is of no history, whatever founders an earlier start took.
		b.Past, b.Roster = superblock.Past{Unfilled: true}, roster.Record{}
	}
	if lone {
		b.Past.Unfilled = false
	}
	if lone && empty {
		b.Stays = nil
	}
	return b, nil
}

func digestPlace(place string) uint32 {
	digest := protocol.Digest("replica's place", &place)
	return max(binary.BigEndian.Uint32(digest[:]), 1)
}

// beginHistory ends the log with an entry that no leader made. Empty replicas may then fill from this disk,
// the listed voters are the members, and no disk that was given up can be mixed with it. A crash on the way leaves a disk that no peer takes.
func (d *disk) beginHistory(founder uint64, entry []byte, members roster.Roster) error {
	members.Revision = roster.Reads // A copy's store may be later than its superblock, and the other replicas begin afresh.
	b := superblock.Block{Genesis: d.store.Mark().Genesis, Past: superblock.Past{Founders: []uint64{founder}, Unfilled: true}}
	if err := d.saveBlock(&b); err != nil {
		return err
	}
	term, _ := d.log.Vote()
	term = max(term, d.log.End().Term) // A backup's checkpoint may be later than its log.
	d.log.SetVote(term+1, 0)
	d.log.Append(raftlog.Raft(d.log.End().Index, []raftlog.Entry{{Term: term + 1, Data: members.Entry()}, {Term: term + 1, Data: entry}})) // The book takes its revision from the log.
	if err := d.log.Sync()(); err != nil {
		return err
	}
	d.log.Done()
	b.Past.Unfilled, b.Past.Restored, b.Roster = false, true, roster.Record{At: d.log.End(), Roster: members}
	return d.saveBlock(&b)
}

// readSetAside reads the logs that were set aside.
func (d *disk) readSetAside() (remains []replication.Remains, err error) {
	names, err := d.fs.List(d.root)
	if err != nil {
		return nil, err
	}
	recent, err := d.recentAside(names)
	slices.Sort(names)
	for _, name := range names {
		if !isAside(name) {
			continue
		}
		log, damage := raftlog.Read(d.fs, d.path(name))
		log.SkipToCheckpoint()
		founders := superblock.Founders(d.fs, d.path(name)) // Without them, only the log's entries can show its history.
		remains = append(remains, replication.Remains{Log: log, Founders: founders, Damaged: damage != nil, Outdated: !slices.Contains(recent, name)})
		slog.Warn("there is data that was set aside", "in", d.path(name), "term", log.End().Term, "index", log.End().Index, "damage_to_its_log", damage)
	}
	return remains, err
}
