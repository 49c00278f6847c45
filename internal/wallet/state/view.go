package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/google/btree"

	"example.com/relay/protocol"
)

const (
	// MaxKey and MaxValue bound the bytes of one row, and MaxTurn those of all that one turn changes.
	MaxKey   = 1 << 10
	MaxValue = 512 << 10
	MaxTurn  = 1 << 20
)

// A Row is one fact. Its Value must not be changed once a Store has it.
type Row struct {
	Key   string
	Value []byte
	// Expires, unless it is zero, lets the row be deleted once that time has passed on the ledger's clock and on ours.
	Expires protocol.Instant
	// Doubted says that the row was written before the ledger's present era, which may have lost a later change to it,
	// or before a theft of the wallet's key was remedied.
	Doubted bool
	// OnlyRobbed says that the row is from the ledger's present era, and was put in doubt by the first theft that the rows know of. It is not stored.
	OnlyRobbed bool
	// Vouched says that the row is from the shelf, and that the provider has taken it not to be a thief's. It is not stored.
	Vouched bool
	// Withheld says that the doubt matters for a row of its kind, and that Value is therefore nil. It is not stored.
	Withheld bool
	stated   []byte
	// sinceTheft says that it was written after the latest theft was remedied, so that only a restore has put it in doubt.
	sinceTheft bool
}

// Stated is the row's value even if that is withheld. It is for showing the row to whoever must confirm it, and for rebuilding it.
func (r Row) Stated() []byte {
	if r.Withheld {
		return r.stated
	}
	return r.Value
}

// An item is a row in the cache.
type item struct {
	Row
	size int // As the ledger counts it.
}

// A table is all the rows at one moment. Its clones share whatever neither has changed.
type table struct {
	byKey, byExpiry *btree.BTreeG[*item]
	// families counts the keys by how they begin. Each payment looks for several kinds of row that most wallets have none of.
	families *[64]int32
}

func (t table) family(key string) *int32 {
	var start [6]byte
	copy(start[:], key)
	mixed := (uint64(binary.LittleEndian.Uint32(start[:])) | uint64(binary.LittleEndian.Uint16(start[4:]))<<32) * 0x9e3779b97f4a7c15
	return &t.families[mixed>>58]
}

func newTable() table {
	const degree = 16
	return table{
		btree.NewG(degree, func(a, b *item) bool { return a.Key < b.Key }),
		btree.NewG(degree, func(a, b *item) bool {
			return cmp.Or(cmp.Compare(a.Expires, b.Expires), strings.Compare(a.Key, b.Key)) < 0
		}),
		new([64]int32),
	}
}

// tableOf sorts the items first. They come in the order of their sealed names, and to add them so takes several times as long.
func tableOf(items []*item) table {
	t := newTable()
	slices.SortFunc(items, func(a, b *item) int { return strings.Compare(a.Key, b.Key) })
	for _, it := range items {
		t.add(it)
	}
	return t
}

// clone counts as a change to t, so it must not run beside another clone.
func (t table) clone() table { return table{t.byKey.Clone(), t.byExpiry.Clone(), new(*t.families)} }

// remove returns the size of what it has removed.
func (t table) remove(key string) int {
	old, found := t.byKey.Delete(&item{Row: Row{Key: key}})
	if !found {
		return 0
	}
	*t.family(key)--
	if old.Expires != 0 {
		t.byExpiry.Delete(old)
	}
	return old.size
}

// add takes a row whose key the table lacks.
func (t table) add(it *item) {
	t.byKey.ReplaceOrInsert(it)
	*t.family(it.Key)++
	if it.Expires != 0 {
		t.byExpiry.ReplaceOrInsert(it)
	}
}

// A View reads the rows as they were at one moment.
type View struct {
	table    table
	shelved  []Row // Those that it was given, in order.
	now      protocol.Instant
	restored bool
	loss     []byte
	theft    Theft
	written  protocol.Instant
}

// Now is the ledger's time when it last answered, which may be long ago.
func (v View) Now() protocol.Instant { return v.now }

// Written is the time in the ledger's log when it last committed a turn of this load's, or zero. No entry that is yet to commit is earlier.
func (v View) Written() protocol.Instant { return v.written }

// Restored reports whether rows may have been lost, so that the lack of one proves nothing.
func (v View) Restored() bool { return v.restored }

// Robbed reports whether the wallet's key has ever been stolen, so that a row which is in doubt may be a thief's.
func (v View) Robbed() bool { return v.theft != Theft{} }

// Loss names the latest occasion on which they may have been. It is empty if there has been none, or if the rows have yet to be read.
func (v View) Loss() []byte { return v.loss }

var probes = sync.Pool{New: func() any { return new(item) }}

// Get reads one row.
func (v View) Get(key string) (Row, bool) {
	row, found := v.stored(key)
	if !found && v.shelved != nil {
		if i, has := slices.BinarySearchFunc(v.shelved, key, func(r Row, key string) int { return strings.Compare(r.Key, key) }); has {
			row, found = v.shelved[i], true
		}
	}
	return v.judge(row), found
}

func (v View) stored(key string) (Row, bool) {
	if *v.table.family(key) == 0 {
		return Row{}, false
	}
	probe := probes.Get().(*item)
	probe.Key = strings.Clone(key) // So the caller's can stay on its stack.
	it, found := v.table.byKey.Get(probe)
	if probes.Put(probe); !found {
		return Row{}, false
	}
	return it.Row, true
}

// Scan yields the rows whose keys have a prefix, going on from beyond one of those keys unless that is empty.
func (v View) Scan(prefix, beyond string, backward bool) iter.Seq[Row] {
	if v.shelved != nil {
		return v.merged(v.scan(prefix, beyond, backward), prefix, beyond, backward)
	}
	return v.scan(prefix, beyond, backward)
}

func (v View) scan(prefix, beyond string, backward bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		visit := func(it *item) bool {
			return beyond != "" && it.Key == beyond || strings.HasPrefix(it.Key, prefix) && yield(v.judge(it.Row))
		}
		end := prefix + pastEveryKey
		if backward {
			v.table.byKey.DescendLessOrEqual(&item{Row: Row{Key: min(cmp.Or(beyond, end), end)}}, visit)
		} else {
			v.table.byKey.AscendGreaterOrEqual(&item{Row: Row{Key: max(beyond, prefix)}}, visit)
		}
	}
}

var pastEveryKey = strings.Repeat("\xff", MaxKey+1)

// A Tx is one turn at the rows. It reads its own changes, and those of earlier turns that have yet to commit.
type Tx struct {
	View
	sealer    *sealer
	importing bool
	short     bool // The ledger's disk is.

	changes map[string]protocol.Row // Sealed, by their plain keys.
	growth  int
	vital   bool
	undo    []func()
	err     error
}

// Scan is View.Scan over the rows as they are now. The turn may change them as it goes.
func (t *Tx) Scan(prefix, beyond string, backward bool) iter.Seq[Row] {
	v := t.View
	v.table = t.table.clone()
	return v.Scan(prefix, beyond, backward)
}

// Put changes a row's value. One that exists keeps its expiry, and stays in doubt if it was.
func (t *Tx) Put(key string, value []byte) {
	r, _ := t.stored(key)
	r.Key, r.Value = key, value
	t.Set(r)
}

// Set replaces a row. It fails the turn if the table of kinds lacks the row's.
func (t *Tx) Set(r Row) {
	r.Value, r.Withheld, r.stated, r.sinceTheft = r.Stated(), false, nil, false
	if _, listed := kindOf(r.Key); !listed {
		t.err = fmt.Errorf("state: nothing says what a restore or a theft does to the row %.64q: add its prefix to the table of kinds", r.Key)
		return
	}
	if len(r.Key) > MaxKey || len(r.Value) > MaxValue {
		t.err = fmt.Errorf("%w: a row has %d bytes of key and %d of value", protocol.OverLimit, len(r.Key), len(r.Value))
		return
	}
	// What an earlier release left is no newer than the ledger's first era.
	r.Doubted = r.Doubted || t.importing && t.restored
	sealed := t.sealer.seal(r)
	t.changes[r.Key] = sealed
	t.growth += sealed.Size() - t.table.remove(r.Key)
	t.table.add(&item{r, sealed.Size()})
}

// Delete removes a row, if it exists.
func (t *Tx) Delete(key string) {
	if size := t.table.remove(key); size > 0 {
		t.changes[key] = protocol.Row{Key: t.sealer.name(key)}
		t.growth -= size
	}
}

// Vital lets the turn use the reserve. It is for revocations and settings, which a flood of other rows must not keep out.
func (t *Tx) Vital() { t.vital = true }

// OnUndo has f called if the turn's changes are dropped. No other turn runs meanwhile, and later turns are undone first.
func (t *Tx) OnUndo(f func()) { t.undo = append(t.undo, f) }

// bytes bounds what the turn adds to a Write.
func (t *Tx) bytes() (n int) {
	for _, r := range t.changes {
		n += protocol.RowCost + len(r.Key) + len(r.Value)
	}
	return n
}
