package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"strings"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/ledger/store"
)

// This file keeps a replication.Past in a replica's data folder.

// recall reads the past of a disk whose log is open.
func (d *disk) recall() (past replication.Past, err error) {
	if d.log.End().Index == 0 {
		// An empty log is of no history, whatever founders an earlier start took.
		past.Unfilled, err = true, files.Touch(d.fs, d.path(currentDir, unfilledFile))
	} else if past.Founders, err = d.readFounders(currentDir); err == nil {
		past.Unfilled, err = d.has(currentDir, unfilledFile)
	}
	if err == nil && past.Unfilled {
		past.SetAside, err = d.readSetAside()
	}
	return past, err
}

// readFounders finds none on a disk that an earlier release wrote, or that its operator has made the start of a new history.
// If the file is damaged it returns what that now holds, with the error.
func (d *disk) readFounders(dir string) (founders []uint64, err error) {
	data, err := files.Read(d.fs, d.path(dir, foundersFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	body := data[min(len(data), sha256.Size):]
	for rest := body; len(rest) >= 8; rest = rest[8:] {
		founders = append(founders, binary.BigEndian.Uint64(rest))
	}
	if sum := sha256.Sum256(body); !bytes.HasPrefix(data, sum[:]) || len(body)%8 != 0 {
		return founders, fmt.Errorf("%w: the file %s fails its checksum", store.ErrCorrupt, foundersFile)
	}
	return founders, nil
}

// MarkFounders implements replication.Marks.
func (d *disk) MarkFounders(founders []uint64) error {
	var body []byte
	for _, life := range founders {
		body = binary.BigEndian.AppendUint64(body, life)
	}
	sum := sha256.Sum256(body)
	return files.Replace(d.fs, d.path(currentDir, foundersFile), append(sum[:], body...))
}

// MarkFilled implements replication.Marks.
func (d *disk) MarkFilled() error {
	if err := d.fs.Remove(d.path(currentDir, unfilledFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.SyncDir(d.fs, d.path(currentDir))
}

// readSetAside reads the logs that were set aside, and says how far they may go. So an operator gives up on one by moving its folder away.
func (d *disk) readSetAside() (best raftlog.Position, err error) {
	names, err := d.fs.List(d.root)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, asideDir) {
			continue
		}
		log, damage := raftlog.Read(d.fs, d.path(name))
		founders, unsound := d.readFounders(name)
		d.remains = append(d.remains, replication.Remains{Log: log, Founders: founders, Unsure: unsound != nil})
		end := log.End()
		slog.Warn("there is data that was set aside", "in", d.path(name), "term", end.Term, "index", end.Index, "damage_to_its_log", damage)
		if damage != nil {
			end = raftlog.Position{Index: math.MaxUint64, Term: math.MaxUint64} // It may have gone any distance.
		}
		if best.Behind(end) {
			best = end
		}
	}
	return best, err
}
