package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Table is a register as bytes that are read in place, so that a node decodes only the firms that it deals with.
// If they are a mapped file they cost the collector nothing, and the nodes of one machine share them.
//
// They are a header, a row for each firm in order of name, the handles in order with the row of each, and then the firms' records.
// A record is the name, the admission, the entry if there is one, and its branches if it has rivals.
type Table struct {
	data                []byte
	rows, keys, records []byte
	sieve               atomic.Pointer[sieve] // Nil until a name has been sought in vain.
}

const (
	tableMagic = "relaydt1"
	headerSize = len(tableMagic) + 4 + 3*4 + 3*32 // The checksum; the numbers of rows, keys and nodes; the keeper and the two digests.
	rowSize    = 4 + 4 + 4 + 8 + 8                // Where the record begins and ends; four single bytes; the serial and the mark.
	keySize    = len(handle{}) + 4
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A summary is what is known of a firm without decoding it. The role is zero if it has no entry.
type summary struct {
	role         protocol.Role
	admitted     bool
	nodes        int
	serial, mark uint64
}

// Pack returns the bytes of a table that has all that the register does.
func (r *Register) Pack() []byte {
	type listed struct {
		key handle
		row uint32
	}
	var rows, records []byte
	var keys []listed
	for name, s := range r.summaries(anyFirm) {
		f, start := r.Firm(name), len(records)
		record := protocol.Directory{Admissions: []protocol.Admission{*f.Admission}}
		if f.Entry != nil {
			record.Entries = append([]protocol.Entry{*f.Entry}, r.branchesOf(name)...)
			for _, key := range handlesOf(f.Entry) {
				keys = append(keys, listed{key, uint32(len(rows) / rowSize)})
			}
		}
		records = wire.Append(append(records, name...), &record)
		rows = order.AppendUint32(order.AppendUint32(rows, uint32(start)), uint32(len(records)))
		admitted := byte(0)
		if s.admitted {
			admitted = 1
		}
		rows = order.AppendUint64(order.AppendUint64(append(rows, byte(len(name)), byte(s.role), admitted, byte(s.nodes)), s.serial), s.mark)
	}
	slices.SortFunc(keys, func(a, b listed) int { return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(a.row, b.row)) })

	data := append(make([]byte, 0, headerSize+len(rows)+len(keys)*keySize+len(records)), tableMagic+"\x00\x00\x00\x00"...)
	for _, n := range []int{len(rows) / rowSize, len(keys), r.nodes} {
		data = order.AppendUint32(data, uint32(n))
	}
	data = append(append(append(append(data, r.Keeper[:]...), r.digests.entries[:]...), r.digests.revoked[:]...), rows...)
	for _, k := range keys {
		data = order.AppendUint32(append(data, k.key[:]...), k.row)
	}
	data = append(data, records...)
	order.PutUint32(data[len(tableMagic):], crc32.Checksum(data[len(tableMagic)+4:], castagnoli))
	return data
}

// OpenTable takes what Pack made, which must not change. It calls release, unless that is nil, once nothing reads them any more.
func OpenTable(data []byte, release func()) (*Table, error) {
	t := &Table{data: data}
	if release != nil {
		runtime.AddCleanup(t, func(release func()) { release() }, release)
	}
	defer runtime.KeepAlive(t)
	const body = len(tableMagic) + 4
	if len(data) < headerSize || string(data[:len(tableMagic)]) != tableMagic || order.Uint32(data[len(tableMagic):]) != crc32.Checksum(data[body:], castagnoli) {
		return nil, errors.New("it is damaged, or another release's")
	}
	keys := headerSize + rowSize*int(order.Uint32(data[body:]))
	records := keys + keySize*int(order.Uint32(data[body+4:]))
	t.rows, t.keys, t.records = data[headerSize:keys], data[keys:records], data[records:]
	return t, nil
}

// Register returns the one that was packed, with some pins. It fails if those contradict it.
func (t *Table) Register(pinned map[string]protocol.PublicKey) (*Register, error) {
	defer runtime.KeepAlive(t)
	header := t.data[headerSize-4-3*32 : headerSize]
	r := &Register{
		Keeper: protocol.PublicKey(header[4:]), pinned: pinned, base: t, firms: map[string]Firm{}, branches: map[string][]protocol.Entry{},
		nodes: int(order.Uint32(header)), count: t.len(), digests: digests{protocol.Hash(header[36:]), protocol.Hash(header[68:])},
	}
	r.listExpulsions()
	for name, identity := range pinned {
		if a := r.Firm(name).Admission; a != nil && a.Identity != identity {
			return nil, refuse(name, protocol.NameTaken, "that name belongs to another identity, for good")
		}
	}
	return r, nil
}

// packedFrom is the number of firms from which a register is worth packing.
const packedFrom = 128

// Large reports whether the register has that many.
func (r *Register) Large() bool { return r.count >= packedFrom }

// Packed returns an equal register that takes less memory, if this one is large.
func (r *Register) Packed() *Register {
	if !r.Large() || len(r.firms) == 0 {
		return r
	}
	t, err := OpenTable(r.Pack(), nil)
	if err == nil {
		r, err = t.Register(r.pinned)
	}
	if err != nil {
		panic(fmt.Sprintf("directory: a register does not read back: %v", err))
	}
	return r
}

// len and the methods that search take a nil table for an empty one.
func (t *Table) len() int {
	if t == nil {
		return 0
	}
	return len(t.rows) / rowSize
}

// record returns bytes that last only as long as the table.
func (t *Table) record(i int) (name, rest []byte) {
	row := t.rows[i*rowSize:]
	record := t.records[order.Uint32(row):order.Uint32(row[4:])]
	return record[:row[8]], record[row[8]:]
}

func (t *Table) name(i int) string {
	defer runtime.KeepAlive(t)
	name, _ := t.record(i)
	return string(name)
}

func (t *Table) summary(i int) summary {
	defer runtime.KeepAlive(t)
	row := t.rows[i*rowSize:]
	return summary{protocol.Role(row[9]), row[10] == 1, int(row[11]), order.Uint64(row[12:]), order.Uint64(row[20:])}
}

// find returns the row of a name, or where that would be.
func (t *Table) find(name string) (i int, found bool) {
	defer runtime.KeepAlive(t)
	return sort.Find(t.len(), func(i int) int {
		listed, _ := t.record(i)
		return bytes.Compare([]byte(name), listed)
	})
}

func (t *Table) firm(name string) (f Firm, branches []protocol.Entry) {
	defer runtime.KeepAlive(t)
	if t == nil {
		return Firm{}, nil
	}
	s := t.sieve.Load()
	if s != nil && !s.passes(name) {
		return Firm{}, nil
	}
	i, found := t.find(name)
	if !found {
		if s == nil {
			t.sieve.Store(t.sift())
		}
		return Firm{}, nil
	}
	var record protocol.Directory
	if _, data := t.record(i); wire.Decode(data, &record) != nil {
		panic(fmt.Sprintf("directory: the table has changed since its checksum was taken, at %q", name))
	}
	if f.Admission = &record.Admissions[0]; len(record.Entries) > 0 {
		f.Entry = &record.Entries[0]
	}
	if len(record.Entries) > 1 {
		branches = record.Entries[1:]
	}
	return f, branches
}

func (t *Table) key(i int) []byte { return t.keys[i*keySize:][:len(handle{})] }

// with names the firms that have a handle.
func (t *Table) with(key handle) (names []string) {
	if t == nil {
		return nil
	}
	defer runtime.KeepAlive(t)
	n := len(t.keys) / keySize
	for i, _ := sort.Find(n, func(i int) int { return bytes.Compare(key[:], t.key(i)) }); i < n && bytes.Equal(key[:], t.key(i)); i++ {
		names = append(names, t.name(int(order.Uint32(t.keys[(i+1)*keySize-4:]))))
	}
	return names
}

// repeated returns the keys that it has more than once.
func (t *Table) repeated() (keys []handle) {
	if t == nil {
		return nil
	}
	defer runtime.KeepAlive(t)
	for i := 1; i < len(t.keys)/keySize; i++ {
		if bytes.Equal(t.key(i-1), t.key(i)) {
			keys = append(keys, handle(t.key(i)))
		}
	}
	return keys
}
