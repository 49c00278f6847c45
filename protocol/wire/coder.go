// Package wire encodes everything that relay signs, sends or stores. A structure
// lists its fields once, in a Code method, and that list drives three encodings.
//
//   - The canonical encoding is for what is hashed or signed. It has fixed widths, and is never parsed.
//   - Protobuf is for messages. A field's place in the list is its number. Many
//     byte strings decode to one value, so nothing may depend on the bytes that came.
//   - The compact encoding is for logs and rows. A value has exactly one, and the decoder refuses every other.
//
// docs/formats.md describes them, and says how to change a structure.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"time"
	"unicode/utf8"
)

// ErrMalformed is the answer to bytes that encode no value of the wanted type.
var ErrMalformed = errors.New("malformed message")

// A Value lists its fields to a Coder. The one list serves both encoding and
// decoding, so the two cannot drift apart. A pointer to a struct is a nested
// structure. Any other Value, such as an amount or a hash, codes one field.
type Value interface{ Code(*Coder) }

type encoding uint8

const (
	compact encoding = iota
	canonical
	protobuf
	listing // It only notes where the fields are.
)

// A Coder is either writing a value to buf or reading one from it.
type Coder struct {
	buf      []byte
	encoding encoding
	reading  bool
	bad      bool
	depth    int // Of messages within messages.
	left     budget
	frame
	searching bool
	listed    []any
}

// A budget is what a decoder may still spend. Very many tiny items take far more time and memory to decode than to send.
type budget struct {
	items int // Of lists.
	work  int // Bytes allocated for structures, and the equivalent for records stepped over.
}

// coders saves allocating one for each hash and message.
var coders = sync.Pool{New: func() any { return new(Coder) }}

func lend(start Coder) *Coder {
	c := coders.Get().(*Coder)
	*c = start
	return c
}

// finish gives back a Coder that was lent, and returns its buffer.
func (c *Coder) finish() []byte {
	buf := c.buf
	*c = Coder{}
	coders.Put(c)
	return buf
}

// FieldsOf returns a pointer to each of the fields that v lists, in order.
func FieldsOf(v Value) []any {
	c := Coder{encoding: listing}
	v.Code(&c)
	return c.listed
}

func (c *Coder) lists(field any) bool {
	if c.encoding == listing {
		c.listed = append(c.listed, field)
	}
	return c.encoding == listing
}

// Fields codes each field in turn, given a pointer to it.
func (c *Coder) Fields(fields ...any) {
	for _, field := range fields {
		if c.encoding == listing && reflect.TypeOf(field).Kind() == reflect.Pointer {
			c.lists(field)
			continue
		}
		switch f := field.(type) {
		case *uint64:
			c.uint(f)
		case *int64:
			Int(c, f)
		case *int:
			Int(c, f)
		case *time.Duration:
			c.duration(f)
		case *bool:
			c.bool(f)
		case *string:
			String(c, f)
		case *[]byte:
			c.bytes(f)
		case *[]uint64:
			each(c, f, c.uint)
		case *[]string:
			each(c, f, func(s *string) { String(c, s) })
		case *[][]byte:
			each(c, f, c.bytes)
		case Value:
			c.value(f)
		default:
			panic(fmt.Sprintf("wire: cannot code a %T", field))
		}
	}
}

func (c *Coder) value(v Value) {
	if c.encoding == protobuf && isStructure(reflect.TypeOf(v)) {
		c.nested(v)
	} else {
		v.Code(c)
	}
}

func isStructure(t reflect.Type) bool {
	return t.Kind() == reflect.Pointer && t.Elem().Kind() == reflect.Struct
}

// Array codes bytes whose number is fixed by their type, such as a hash.
func (c *Coder) Array(b []byte) {
	switch {
	case c.encoding == protobuf && c.reading:
		c.fill(b)
	case c.encoding == protobuf:
		writeBytes(c, unlessZero(b))
	case c.reading:
		copy(b, c.take(len(b)))
	default:
		c.buf = append(c.buf, b...)
	}
}

// Sized is Array for what the protocol allows in other lengths too, such as a
// signature. So it is hashed with its length, and as empty if it is all zero.
func (c *Coder) Sized(b []byte) {
	switch {
	case c.encoding == canonical:
		writeBytes(c, unlessZero(b))
	case c.encoding == protobuf && c.reading:
		given := c.fill(b)
		c.require(!given || unlessZero(b) != nil) // Another reader would hash those zeros.
	default:
		c.Array(b)
	}
}

// fill reads a protobuf field that is as long as b, or else empty.
func (c *Coder) fill(b []byte) (given bool) {
	data := c.delimited()
	c.require(len(data) == 0 || len(data) == len(b))
	return copy(b, data) > 0
}

// Ed25519 codes a public key that can be of no other kind, as the protocol's Key of kind 1.
func (c *Coder) Ed25519(key *[32]byte) {
	switch c.encoding {
	case compact:
		c.Array(key[:])
	case protobuf:
		c.nested((*ed25519Key)(key))
	default:
		(*ed25519Key)(key).Code(c)
	}
}

type ed25519Key [32]byte

func (k *ed25519Key) Code(c *Coder) {
	given := *k != ed25519Key{}
	c.bool(&given) // The kind is 1, or 0 if there is no key.
	c.Sized(k[:])
	c.require(given == (*k != ed25519Key{}))
}

func unlessZero(b []byte) []byte {
	for _, x := range b {
		if x != 0 {
			return b
		}
	}
	return nil
}

// Enum codes a small number, and refuses one above last.
func Enum[T ~uint8](c *Coder, v *T, last T) {
	if c.lists(v) {
		return
	}
	n := uint64(*v)
	c.small(&n, uint64(last))
	if c.reading {
		*v = T(n)
	}
}

func (c *Coder) bool(v *bool) {
	var n uint64
	if *v {
		n = 1
	}
	c.small(&n, 1)
	if c.reading {
		*v = n == 1
	}
}

func (c *Coder) small(n *uint64, last uint64) {
	if c.encoding == canonical {
		c.buf = append(c.buf, byte(*n))
		return
	}
	c.uint(n)
	if c.reading && !c.require(*n <= last) {
		*n = 0
	}
}

// Int codes a signed integer. Firms agree only on unsigned ones, so one of
// theirs that is 2^63 or more is negative here, and the reader must check for that.
func Int[T ~int | ~int64](c *Coder, v *T) {
	if !c.lists(v) {
		signed(c, v)
	}
}

func signed[T ~int | ~int64](c *Coder, v *T) {
	n := uint64(*v)
	if c.encoding == compact {
		n = n<<1 ^ uint64(int64(n)>>63)
	}
	c.uint(&n)
	if c.reading && c.encoding == compact {
		n = n>>1 ^ -(n & 1)
	}
	if c.reading {
		*v = T(n)
	}
}

// duration codes whole microseconds, except on our own disk.
func (c *Coder) duration(v *time.Duration) {
	if c.encoding == compact {
		Int(c, v)
		return
	}
	const longest = math.MaxInt64 / int64(time.Microsecond)
	n := v.Microseconds()
	signed(c, &n)
	if c.reading && c.require(-longest <= n && n <= longest) {
		*v = time.Duration(n) * time.Microsecond
	}
}

// String codes text. In protobuf that must be UTF-8, or other parsers would refuse what we passed on.
func String[T ~string](c *Coder, v *T) {
	switch {
	case c.lists(v):
	case c.reading:
		*v = T(c.readBytes())
		c.require(c.encoding != protobuf || utf8.ValidString(string(*v)))
	case c.encoding == protobuf && !utf8.ValidString(string(*v)):
		writeBytes(c, bytes.ToValidUTF8([]byte(*v), []byte("?"))) // A customer's bad text must not cost us a link.
	default:
		writeBytes(c, string(*v))
	}
}

func (c *Coder) bytes(v *[]byte) {
	if !c.reading {
		writeBytes(c, *v)
	} else if data := c.readBytes(); len(data) > 0 {
		*v = bytes.Clone(data)
	}
}

// Pointer is satisfied by *T when *T is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List adapts a slice of values to Fields.
func List[T any, P Pointer[T]](items *[]T) Value { return list[T, P]{items} }

type list[T any, P Pointer[T]] struct{ items *[]T }

func (l list[T, P]) Code(c *Coder) { each(c, l.items, func(item *T) { c.value(P(item)) }) }

func each[T any](c *Coder, items *[]T, code func(*T)) {
	switch {
	case c.lists(items):
	case c.encoding == protobuf:
		repeated(c, items, code)
	default:
		counted(c, items, code)
	}
}

// Optional adapts a pointer that may be nil to Fields.
func Optional[T any, P Pointer[T]](v **T) Value { return optional[T, P]{v} }

type optional[T any, P Pointer[T]] struct{ v **T }

func (o optional[T, P]) Code(c *Coder) {
	if c.lists(o.v) || !c.present(*o.v != nil) {
		return
	}
	if c.reading {
		c.spend(0, sizeOf[T]())
		*o.v = new(T)
	}
	c.value(P(*o.v))
}

// present codes whether an optional field is there. If it is, its value must come next.
func (c *Coder) present(is bool) bool {
	if c.encoding == protobuf {
		return c.has(is)
	}
	c.bool(&is)
	return is
}

func sizeOf[T any]() int { return int(reflect.TypeFor[T]().Size()) }

func (c *Coder) spend(items, work int) bool {
	c.left.items -= items
	c.left.work -= work
	return c.require(c.left.items >= 0 && c.left.work >= 0)
}

func (c *Coder) take(n int) (b []byte) {
	if c.require(n <= len(c.buf)) {
		b, c.buf = c.buf[:n], c.buf[n:]
	}
	return b
}

func (c *Coder) require(ok bool) bool {
	if !ok {
		c.bad, c.buf, c.whole = true, nil, nil
	}
	return ok
}
