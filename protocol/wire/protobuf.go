package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file is protobuf. A Code method asks for its fields in order, and nearly every writer
// sends them so, which takes one pass. For any other, the decoder starts again and searches for each field.
//
// It is stricter than protobuf in two ways that no writer of the schema can notice: it refuses
// a second value for a field that is not repeated, and a known field of the wrong wire type.

const (
	itemSize = 64 // The bytes of work that count as one item.
	stepWork = 4  // The work of stepping over a record.
)

// A frame is the structure that is being coded.
type frame struct {
	field    protowire.Number // The last that was begun.
	whole    []byte           // All of its records, when reading.
	explicit bool             // The next field is written even if it is zero.
	item     bool             // The next field is an item of the list that was last begun.
}

// Marshal returns a structure in protobuf.
func Marshal(v Value) []byte {
	c := Coder{buf: make([]byte, 0, 128), encoding: protobuf}
	v.Code(&c)
	return c.buf
}

// Unmarshal fills the zero structure v from protobuf that another party sent, and keeps no reference to data.
func Unmarshal(data []byte, v Value) error {
	_, err := unmarshal(data, v, uncharged(data))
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

// unmarshal also returns what the data cost beyond its length, in items.
func unmarshal(data []byte, v Value, start budget) (items int, err error) {
	c := lend(Coder{})
	defer c.finish()
	for _, searching := range []bool{false, true} {
		*c = Coder{encoding: protobuf, reading: true, searching: searching, left: start}
		c.within(data, v)
		items += start.items - c.left.items + max(0, start.work-c.left.work-2*len(data))/itemSize
		if !c.bad {
			return items, nil
		}
		if c.left.items < 0 || c.left.work < 0 {
			break
		}
	}
	return 0, ErrMalformed
}

// within reads a structure from its records.
func (c *Coder) within(records []byte, v Value) {
	outer, rest := c.frame, c.buf
	c.frame, c.buf = frame{whole: records}, records
	v.Code(c)
	if c.searching {
		c.buf = c.whole
	}
	for len(c.buf) > 0 { // These are unknown, or else out of order.
		c.require(c.skip() > c.field || c.searching)
	}
	if !c.bad {
		c.frame, c.buf = outer, rest
	}
}

func (c *Coder) nested(v Value) {
	if c.reading {
		c.within(c.delimited(), v)
		return
	}
	before := len(c.buf)
	explicit := c.begin()
	c.writeNested(v)
	if !explicit && len(c.buf) == before+protowire.SizeTag(c.field)+1 {
		c.buf = c.buf[:before]
	}
}

// writeNested leaves one byte for the length, and makes more room afterwards if it needs to.
func (c *Coder) writeNested(v Value) {
	c.buf = append(c.appendTag(protowire.BytesType), 0)
	outer, start := c.frame, len(c.buf)
	c.frame = frame{}
	v.Code(c)
	c.frame = outer
	size := len(c.buf) - start
	if more := protowire.SizeVarint(uint64(size)) - 1; more > 0 {
		c.buf = append(c.buf, make([]byte, more)...)
		copy(c.buf[start+more:], c.buf[start:])
	}
	binary.PutUvarint(c.buf[start-1:], uint64(size))
}

// begin moves on to the next field, and reports whether it must be written even if it is zero.
func (c *Coder) begin() (explicit bool) {
	if c.item {
		c.item = false
		return true
	}
	c.field++
	if c.searching {
		c.buf = c.whole
	}
	explicit, c.explicit = c.explicit, false
	return explicit
}

func (c *Coder) appendTag(kind protowire.Type) []byte {
	return binary.AppendUvarint(c.buf, protowire.EncodeTag(c.field, kind))
}

func (c *Coder) varint(v *uint64) {
	if c.reading {
		*v = c.read(protowire.VarintType)
	} else if c.begin() || *v != 0 {
		c.buf = binary.AppendUvarint(c.appendTag(protowire.VarintType), *v)
	}
}

func (c *Coder) writeLength(n int) {
	if c.begin() || n != 0 {
		c.buf = binary.AppendUvarint(c.appendTag(protowire.BytesType), uint64(n))
	}
}

func (c *Coder) delimited() []byte {
	n := c.read(protowire.BytesType)
	if !c.require(n <= uint64(len(c.buf))) {
		return nil
	}
	return c.take(int(n))
}

// read returns the varint that follows the next field's tag, which is its value or its length, or 0 if it is absent.
func (c *Coder) read(kind protowire.Type) uint64 {
	item := c.begin()
	if c.searching && !item && !c.require(c.count() <= 1) || !c.find() {
		return 0
	}
	tag := c.consumeVarint()
	c.require(protowire.Type(tag&7) == kind)
	return c.consumeVarint()
}

func (c *Coder) consumeVarint() uint64 {
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		n := c.buf[0]
		c.buf = c.buf[1:]
		return uint64(n)
	}
	n, size := protowire.ConsumeVarint(c.buf)
	if !c.require(size > 0) {
		return 0
	}
	c.buf = c.buf[size:]
	return n
}

// find reports whether there is another record of the present field, and goes to it.
func (c *Coder) find() bool {
	for len(c.buf) > 0 {
		number := protowire.Number(c.buf[0] >> 3)
		if c.buf[0] >= 0x80 {
			number, _, _ = protowire.ConsumeTag(c.buf)
		}
		if number == c.field || !c.searching {
			return number == c.field
		}
		c.skip()
	}
	return false
}

// skip steps over a record, and returns its field. Groups, which proto3 lacks, could nest without end.
func (c *Coder) skip() protowire.Number {
	number, kind, tag := protowire.ConsumeTag(c.buf)
	if c.require(tag > 0 && number.IsValid() && kind != protowire.StartGroupType) && c.spend(0, stepWork) {
		size := protowire.ConsumeFieldValue(number, kind, c.buf[tag:])
		if c.require(size > 0) {
			c.buf = c.buf[tag+size:]
		}
	}
	return number
}

// count returns how many records the present field has.
func (c *Coder) count() (n int) {
	start := c.buf
	for ; c.find(); n++ {
		c.skip()
	}
	if c.bad {
		return 0
	}
	c.buf = start
	return n
}

// has is present for protobuf.
func (c *Coder) has(is bool) bool {
	c.begin()
	if c.reading {
		is = c.find()
	}
	if is {
		c.field-- // Its value begins the field again.
		c.explicit = !c.reading
	}
	return is
}

// repeated gives each item a record of its own. So the schema says that lists of numbers are not packed.
func repeated[T any](c *Coder, items *[]T, code func(*T)) {
	c.begin()
	if c.reading {
		n := c.count()
		if n == 0 || !c.spend(n, n*sizeOf[T]()) {
			return
		}
		*items = make([]T, n)
	}
	for i := 0; i < len(*items) && !c.bad; i++ {
		c.item = true
		code(&(*items)[i])
	}
}
