package migrate

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Format 3 kept a ledger's history in Pebble. It is copied into segments, in a folder that gets its name last of all.
// Until one batch has deleted the old rows and raised the version of the mark, no replica will open the store.
const (
	newHistoryDir = store.HistoryDir + ".new"

	oldHistoryKeys = 'h'
	oldKeys        = "hips" // With the indexes, and the mark of pruning.
	oldHeldKeys    = "le"
	markKey        = "m"
	progressKey    = "c" // The End of what has been copied.
)

// recordsPerStep is how much of the copying a crash can undo.
var recordsPerStep = 1 << 15

var errOtherLedger = errors.New("the data is another ledger's")

type oldMark struct {
	Version uint64
	Mark    store.Mark
}

func (m *oldMark) Code(c *wire.Coder) { c.Fields(&m.Version, &m.Mark) }

func convertHistory(c *config.Node, disk vfs.FS, folder string) error {
	return convertHistoryIn(disk, disk.PathJoin(folder, "replica", "state"), c.Self().Ledger, func(old protocol.Hash) (protocol.Hash, error) {
		return convertGenesis(c, disk, folder, old)
	})
}

// convertHistoryIn leaves damage for the replica to find.
func convertHistoryIn(disk vfs.FS, dir, ledger string, genesis func(protocol.Hash) (protocol.Hash, error)) error {
	if names, err := files.List(disk, dir); len(names) == 0 || slices.Contains(names, store.HistoryDir) {
		return err
	}
	h := historyConverter{disk: disk, dir: dir, ledger: ledger, genesis: genesis, failed: make(chan error, 1)}
	events := &pebble.EventListener{
		DataCorruption: func(pebble.DataCorruptionInfo) {}, // The read returns it.
		BackgroundError: func(err error) {
			select {
			case h.failed <- err:
			default:
			}
		},
	}
	var err error
	h.db, err = files.OpenPebble(disk, dir, &pebble.Options{
		DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1 << 30, Logger: quiet{pebble.DefaultLogger},
		EventListener: events,
	})
	if err == nil {
		if err = h.run(); h.stuck == nil {
			err = errors.Join(err, h.db.Close())
		}
	}
	if files.Damaged(err) && !errors.Is(err, errOtherLedger) && !errors.Is(err, errOtherGenesis) {
		slog.Error("the ledger's history cannot be converted", "in", dir, "cause", err)
		return nil
	}
	return err
}

type historyConverter struct {
	db          *pebble.DB
	disk        vfs.FS
	dir, ledger string
	genesis     func(protocol.Hash) (protocol.Hash, error)
	failed      chan error
	err         error // Of the new records.
	stuck       error // If so, the store cannot even be closed.
}

func (h *historyConverter) Fail(err error) { h.err = err }

func (h *historyConverter) Err() error { return h.err }

func (h *historyConverter) run() error {
	var mark oldMark
	if err := h.get(markKey, &mark); err != nil {
		return err
	}
	building := h.disk.PathJoin(h.dir, newHistoryDir)
	if mark.Version == 1 {
		var err error
		if mark.Mark.Genesis, err = h.genesis(mark.Mark.Genesis); err != nil {
			return err
		}
		end, err := h.copyRecords(building, mark.Mark.Cursor)
		if err == nil {
			err = h.commit(mark.Mark, end)
		}
		if err != nil {
			return err
		}
	} else if begun, err := files.Exists(h.disk, building); !begun {
		return err // With none, the store is new, or has lost its history.
	}
	if err := h.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false); err != nil { // That frees the space.
		return err
	}
	if err := h.disk.Rename(building, h.disk.PathJoin(h.dir, store.HistoryDir)); err != nil {
		return err
	}
	return files.SyncDir(h.disk, h.dir)
}

// get leaves a value as it is if there is no such row.
func (h *historyConverter) get(key string, into wire.Value) error {
	value, closer, err := h.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(wire.Decode(value, into), closer.Close())
}

func (h *historyConverter) scan(low, high []byte, each func(key, value []byte) error) error {
	rows, err := h.db.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: high})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		err = each(rows.Key(), rows.Value())
	}
	return errors.Join(err, rows.Close())
}

// copyRecords stops at the checkpoint. An unfinished copy from a peer may have left rows beyond it.
func (h *historyConverter) copyRecords(to string, through uint64) (end settled.End, err error) {
	if err := h.get(progressKey, &end); err != nil {
		return end, err
	}
	records, err := settled.Open(h.disk, to, end, h)
	if err != nil {
		return end, err
	}
	defer records.Close()
	records.SetLedger(h.ledger)
	records.SetLimits(segment.Limits{Horizon: config.DefaultHorizon}) // So that years of it leave in many volumes.
	step := func() (err error) {
		if end, err = records.Flush(0)(); err != nil || h.err != nil {
			return errors.Join(err, h.err)
		}
		slog.Info("converting the ledger's history", "cursor", end.Last, "of", through)
		batch := h.db.NewBatch()
		_ = batch.Set([]byte(progressKey), wire.Encode(&end), nil)
		return h.apply(batch)
	}
	key := func(cursor uint64) []byte { return binary.BigEndian.AppendUint64([]byte{oldHistoryKeys}, cursor) }
	var before, sealed oldEscrow
	count := 0
	err = h.scan(key(end.Last+1), key(through+1), func(_, value []byte) error {
		var r oldRecord
		if err := wire.Decode(value, &r); err != nil || r.Version != 1 {
			return fmt.Errorf("the record after cursor %d does not decode", before.Cursor)
		} else if r.Escrow.ID != r.Escrow.On(h.ledger) {
			return errOtherLedger
		}
		if count++; count > recordsPerStep && r.Escrow.SettledAt != before.SettledAt {
			if err := step(); err != nil {
				return err
			}
			count = 1
		}
		e := &r.Escrow
		if before = *e; e.Certificate != nil {
			sealed = *e
		} else if r.SealAt != 0 && r.SealAt == sealed.Cursor { // Otherwise it was pruned.
			e.Certificate = &protocol.Certificate{Seal: sealed.Certificate.Seal, Path: r.Path}
		}
		records.Add((*protocol.Escrow)(e))
		return nil
	})
	if err == nil {
		err = step()
	}
	return end, err
}

// commit makes the store one of the present format.
func (h *historyConverter) commit(mark store.Mark, end settled.End) error {
	batch := h.db.NewBatch()
	err := h.scan([]byte(oldHeldKeys), []byte{oldHeldKeys[0], oldHeldKeys[1] + 1}, func(key, value []byte) error {
		var h oldHeld
		return errors.Join(wire.Decode(value, &h), batch.Set(key, wire.Encode((*protocol.Escrow)(&h.Escrow)), nil))
	})
	if err != nil {
		return err
	}
	for _, first := range []byte(oldKeys + progressKey) {
		_ = batch.DeleteRange([]byte{first}, []byte{first + 1}, nil)
	}
	store.SetMark(batch, mark, end)
	return h.apply(batch)
}

// apply makes a batch durable. Pebble would try that for ever on a full disk.
func (h *historyConverter) apply(batch *pebble.Batch) error {
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	flushed, err := h.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case h.stuck = <-h.failed:
		return h.stuck
	}
}
