package wire

import (
	"math"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file reads protobuf. It is stricter in two ways that no writer of the schema can notice:
// it refuses a second value for a field that is not repeated, and a known field of the wrong wire type.

const (
	itemSize = 64 // The bytes of work that count as one item.
	stepWork = 4  // The work of stepping over a record.
	hashSize = 32
	// mostShared is a route's letters. Whoever keeps one item of a list keeps all that share its array.
	mostShared = 12 << 10
)

// Unmarshal fills the zero structure v from protobuf that another party sent, and keeps no reference to data.
func Unmarshal(data []byte, v Value) error {
	r := lendReader(nil, uncharged(data))
	r.records(data, planOf(v).fields, pointerIn(v))
	_, err := r.finish()
	return err
}

// A zero field takes no bytes, so two bytes can ask for the largest structure. Hence these bounds on work.
// Honest messages need about six times their length, in pages of a few thousand escrows.

// charged is the budget for a reader that charges the sender for what is spent. It is large even for a
// short message: what an honest node passes on may have come to it padded, and must not end its links.
func charged(data []byte) budget {
	items := 1<<16 + len(data)/16
	return budget{items, items * itemSize}
}

// uncharged is the budget for a reader that counts only bytes.
func uncharged(data []byte) budget {
	b := charged(data)
	b.work = min(b.work, 4<<10+32*len(data))
	return b
}

// records reads a structure from its records, in whatever order they come.
func (r *reader) records(data []byte, fields []field, base unsafe.Pointer) {
	var had uint64
	var kinded *field // Its length depends on another field, so it is filled last.
	var kindedData []byte
	for len(data) > 0 && !r.bad {
		tag, n, end := splitShort(data)
		if end == 0 {
			tag, n, end = r.split(data)
		}
		from, record := data, data[:end]
		data = data[end:]
		i := tag>>3 - 1
		if i >= uint64(len(fields)) {
			r.spend(0, stepWork)
			continue
		}
		f := &fields[i]
		p, again := unsafe.Add(base, f.at), had&(1<<i) != 0
		switch had |= 1 << i; {
		case f.shape == list:
			if again || r.makeRoom(f, p, from, tag>>3) {
				items := (*[]struct{})(p)
				*items = (*items)[:len(*items)+1]
				first, count := itemsAt(p)
				r.record(&f.of.use[0], unsafe.Add(first, uintptr(count-1)*f.of.size), tag, n, record)
			}
		case !r.require(!again):
		case f.shape <= signed && typeOf(tag) == protowire.VarintType: // This and the next are most records, and spare a call.
			*(*uint64)(p) = n
		case f.shape == array && f.n == hashSize && n == hashSize && typeOf(tag) == protowire.BytesType:
			*(*[hashSize]byte)(p) = [hashSize]byte(record[end-hashSize:])
		case !f.kinded:
			r.record(f, p, tag, n, record)
		case r.require(typeOf(tag) == protowire.BytesType):
			kinded, kindedData = f, record[end-int(n):]
		}
	}
	if kinded != nil {
		r.fill(kinded, unsafe.Add(base, kinded.at), kindedData)
	}
}

// makeRoom leaves a list empty, with a capacity for all of its items among some records. Items that are bytes will share one array.
func (r *reader) makeRoom(f *field, p unsafe.Pointer, records []byte, number uint64) bool {
	count, steps, bytes := 0, 0, 0
	for ; len(records) > 0 && !r.bad; steps++ {
		tag, n, end := splitShort(records)
		if end == 0 {
			tag, n, end = r.split(records)
		}
		if records = records[end:]; tag>>3 == number {
			count++
		}
		if tag == number<<3|uint64(protowire.BytesType) {
			bytes += int(n)
		}
	}
	if r.bad || !r.spend(count, count*int(f.of.size)+steps*stepWork) {
		return false
	}
	if f.of.use[0].shape == blob && bytes <= mostShared {
		r.spare = make([]byte, bytes)
	}
	f.grow(p, count)
	items := (*[]struct{})(p)
	*items = (*items)[:0]
	return true
}

// record reads one that has been split off.
func (r *reader) record(f *field, p unsafe.Pointer, tag, n uint64, record []byte) {
	var data []byte
	if f.shape <= small {
		r.require(typeOf(tag) == protowire.VarintType)
	} else if r.require(typeOf(tag) == protowire.BytesType) {
		data = record[len(record)-int(n):]
	}
	switch f.shape {
	case unsigned, signed:
		*(*uint64)(p) = n
	case duration:
		const longest = math.MaxInt64 / int64(time.Microsecond)
		if n := int64(n); r.require(-longest <= n && n <= longest) {
			*(*time.Duration)(p) = time.Duration(n) * time.Microsecond
		}
	case small:
		if r.require(n <= uint64(f.n)) {
			*(*uint8)(p) = uint8(n)
		}
	case text:
		r.setText(f, p, data)
		r.require(utf8.Valid(data))
	case blob:
		r.setBlob(p, data)
	case array, sized:
		r.fill(f, p, data)
	case publicKey:
		r.key = ed25519Key{}
		r.records(data, planOf(&r.key).fields, unsafe.Pointer(&r.key))
		r.require(r.key.given == (r.key.value != [32]byte{}))
		*(*[32]byte)(p) = r.key.value
	case structure:
		r.records(data, f.of.fields, p)
	case optional:
		if r.spend(0, int(f.of.size)) {
			f.grow(p, 1)
			r.record(&f.of.use[0], *(*unsafe.Pointer)(p), tag, n, record)
		}
	case message:
		r.envelope(data, (*Value)(p))
	case list, varying:
		panic("wire: protobuf has no list of lists, and nothing that varies")
	}
}

// An ed25519Key is a Key whose kind is 1, or 0 if there is none.
type ed25519Key struct {
	given bool
	value [32]byte
}

func (k *ed25519Key) Code(c *Coder) {
	c.Fields(&k.given)
	c.Sized(k.value[:])
}

// fill takes data that is as long as the field, or else empty.
func (r *reader) fill(f *field, p unsafe.Pointer, data []byte) {
	if b := f.bytesAt(p); len(data) > 0 && r.require(len(data) == len(b)) {
		copy(b, data)
		r.require(f.shape == array || unlessZero(b) != nil) // Another reader would hash those zeros.
	}
}

func typeOf(tag uint64) protowire.Type { return protowire.Type(tag & 7) }

// splitShort is split for a record whose tag, and value or length, are a byte each. For any other the end is zero.
func splitShort(data []byte) (tag, n uint64, end int) {
	if len(data) < 2 || data[0]&0x85|data[1]&0x80 != 0 || data[0] < 8 {
		return 0, 0, 0
	}
	if end = 2 + int(data[1])*int(data[0]>>1&1); end > len(data) {
		end = 0
	}
	return uint64(data[0]), uint64(data[1]), end
}

// split finds the end of the first record, its tag, and its value or else the length of its contents. All are zero if it is bad.
func (r *reader) split(data []byte) (tag, n uint64, end int) {
	tag, start := varint(data)
	size := 0
	switch typeOf(tag) { // Groups, which proto3 lacks, could nest without end.
	case protowire.VarintType:
		n, size = varint(data[start:])
	case protowire.BytesType:
		if n, size = varint(data[start:]); n <= uint64(len(data)) {
			size += int(n)
		} else {
			size = 0
		}
	case protowire.Fixed32Type:
		size = 4
	case protowire.Fixed64Type:
		size = 8
	}
	if !r.require(validNumber(tag>>3) && size > 0 && start+size <= len(data)) {
		return 0, 0, 0
	}
	return tag, n, start + size
}

// varint returns zeros if there is none. Unlike the libraries', it is small enough to be inlined.
func varint(data []byte) (n uint64, size int) {
	for i, b := range data {
		if i == 9 && b > 1 {
			break
		}
		if n |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			return n, i + 1
		}
	}
	return 0, 0
}

func validNumber(n uint64) bool { return 0 < n && n <= uint64(protowire.MaxValidNumber) }
