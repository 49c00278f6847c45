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
	rest := r.buf
	var had uint64
	var kinded *field // Its length depends on another field, so it is filled last.
	var kindedData []byte
	for r.buf = data; len(r.buf) > 0 && !r.bad; {
		record := r.buf
		tag := r.varint()
		i := tag>>3 - 1
		if i >= uint64(len(fields)) {
			r.buf = record
			r.skip()
			continue
		}
		f := &fields[i]
		p, again := unsafe.Add(base, f.at), had&(1<<i) != 0
		switch had |= 1 << i; {
		case f.shape == list:
			if again || r.makeRoom(f, p, record, tag>>3) {
				items := (*[]struct{})(p)
				*items = (*items)[:len(*items)+1]
				first, n := itemsAt(p)
				r.record(&f.of.use[0], unsafe.Add(first, uintptr(n-1)*f.of.size), tag)
			}
		case !r.require(!again):
		case f.sizes != nil:
			kinded, kindedData = f, r.delimited(tag)
		default:
			r.record(f, p, tag)
		}
	}
	if kinded != nil {
		r.fill(kinded, unsafe.Add(base, kinded.at), kindedData)
	}
	if !r.bad {
		r.buf = rest
	}
}

// makeRoom leaves a list empty, with a capacity for all of its items among some records.
func (r *reader) makeRoom(f *field, p unsafe.Pointer, records []byte, number uint64) bool {
	rest, n := r.buf, 0
	for r.buf = records; len(r.buf) > 0; {
		if r.skip() == number {
			n++
		}
	}
	if r.bad || !r.spend(n, n*int(f.of.size)) {
		return false
	}
	r.buf = rest
	f.grow(p, n)
	items := (*[]struct{})(p)
	*items = (*items)[:0]
	return true
}

// record reads what follows a tag.
func (r *reader) record(f *field, p unsafe.Pointer, tag uint64) {
	switch f.shape {
	case unsigned, signed:
		*(*uint64)(p) = r.number(tag)
	case duration:
		const longest = math.MaxInt64 / int64(time.Microsecond)
		if n := int64(r.number(tag)); r.require(-longest <= n && n <= longest) {
			*(*time.Duration)(p) = time.Duration(n) * time.Microsecond
		}
	case small:
		if n := r.number(tag); r.require(n <= uint64(f.n)) {
			*(*uint8)(p) = uint8(n)
		}
	case text:
		if data := r.delimited(tag); r.require(utf8.Valid(data)) {
			setText(f, p, data)
		}
	case blob:
		r.setBlob(p, r.delimited(tag))
	case array, sized:
		r.fill(f, p, r.delimited(tag))
	case publicKey:
		r.key = ed25519Key{}
		r.records(r.delimited(tag), planOf(&r.key).fields, unsafe.Pointer(&r.key))
		r.require(r.key.given == (r.key.value != [32]byte{}))
		*(*[32]byte)(p) = r.key.value
	case structure:
		r.records(r.delimited(tag), f.of.fields, p)
	case optional:
		if r.spend(0, int(f.of.size)) {
			f.grow(p, 1)
			r.record(&f.of.use[0], *(*unsafe.Pointer)(p), tag)
		}
	case message:
		r.envelope(r.delimited(tag), (*Value)(p))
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

func (r *reader) number(tag uint64) uint64 {
	r.require(protowire.Type(tag&7) == protowire.VarintType)
	return r.varint()
}

func (r *reader) delimited(tag uint64) []byte {
	r.require(protowire.Type(tag&7) == protowire.BytesType)
	return r.take(r.varint())
}

func (r *reader) varint() uint64 {
	if len(r.buf) > 0 && r.buf[0] < 0x80 {
		n := r.buf[0]
		r.buf = r.buf[1:]
		return uint64(n)
	}
	n, size := protowire.ConsumeVarint(r.buf)
	if !r.require(size > 0) {
		return 0
	}
	r.buf = r.buf[size:]
	return n
}

// skip steps over a record, and returns its field. Groups, which proto3 lacks, could nest without end.
func (r *reader) skip() (number uint64) {
	tag := r.varint()
	switch protowire.Type(tag & 7) {
	case protowire.VarintType:
		r.varint()
	case protowire.BytesType:
		r.take(r.varint())
	case protowire.Fixed32Type:
		r.take(4)
	case protowire.Fixed64Type:
		r.take(8)
	default:
		r.require(false)
	}
	r.require(validNumber(tag >> 3))
	r.spend(0, stepWork)
	return tag >> 3
}

func validNumber(n uint64) bool { return 0 < n && n <= uint64(protowire.MaxValidNumber) }
