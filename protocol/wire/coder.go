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
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unsafe"
)

// ErrMalformed is the answer to bytes that encode no value of the wanted type.
var ErrMalformed = errors.New("malformed message")

// A Value lists its fields to a Coder. The one list serves both encoding and
// decoding, so the two cannot drift apart. A pointer to a struct is a nested
// structure. Any other Value, such as an amount or a hash, codes one field.
//
// Code is called once for each type, on a zero value. It may list only that value's own fields, and decide nothing.
type Value interface{ Code(*Coder) }

// Varying is the exception: its Code is called each time, and so may look at the fields that it has listed.
// It is several times as slow, and has only the compact encoding.
type Varying interface {
	Value
	Varies()
}

// A Coder takes a list of fields. It makes a plan of them, or names them, or else codes them at once for a Varying.
type Coder struct {
	plan   *plan
	base   unsafe.Pointer // Of the zero value that is being planned.
	listed *[]any
	reader *reader
	buf    []byte
}

// FieldsOf returns a pointer to each of the fields that v lists, in order.
func FieldsOf(v Value) (pointers []any) {
	v.Code(&Coder{listed: &pointers})
	return pointers
}

// Fields codes each field in turn, given a pointer to it.
func (c *Coder) Fields(fields ...any) {
	for _, v := range fields {
		switch a, adapts := v.(adapter); {
		case c.listed != nil && adapts:
			*c.listed = append(*c.listed, a.target())
		case c.listed != nil:
			*c.listed = append(*c.listed, v)
		case c.plan != nil:
			c.take(compile(reflect.TypeOf(v)).use, pointerIn(v))
		default:
			c.take(planOf(v).use, pointerIn(v))
		}
	}
}

// one takes a field that v points to.
func (c *Coder) one(f field, v any) {
	if c.listed != nil {
		*c.listed = append(*c.listed, v)
		return
	}
	c.take([]field{f}, pointerIn(v))
}

func (c *Coder) take(fields []field, p unsafe.Pointer) {
	switch {
	case c.reader != nil:
		c.reader.compact(fields, p)
	case c.plan == nil:
		c.buf = appendCompact(c.buf, fields, p)
	case uintptr(p)-uintptr(c.base) >= max(c.plan.size, 1):
		panic(fmt.Sprintf("wire: %v lists a field that is not its own", c.plan.of))
	default:
		for _, f := range fields {
			f.at += uintptr(p) - uintptr(c.base)
			c.plan.fields = append(c.plan.fields, f)
		}
	}
}

// Array codes bytes whose number is fixed by their type, such as a hash.
func (c *Coder) Array(b []byte) { c.one(field{shape: array, n: int32(len(b))}, &b[0]) }

// Sized is Array for what the protocol allows in other lengths too, such as a
// signature. So it is hashed with its length, and as empty if it is all zero.
func (c *Coder) Sized(b []byte) { c.one(field{shape: sized, n: int32(len(b))}, &b[0]) }

// Kinded codes a kind, and then as Sized as much of b as that kind has. In the structure, b must directly follow the kind.
func Kinded[T ~uint8](c *Coder, kind *T, b []byte, sizes []int) {
	if unsafe.Add(unsafe.Pointer(kind), 1) != unsafe.Pointer(&b[0]) || slices.Max(sizes) > len(b) {
		panic(fmt.Sprintf("wire: the bytes of a %T are misplaced, or too few", *kind))
	}
	Enum(c, kind, T(len(sizes)-1))
	c.one(field{shape: sized, kinded: true, extras: &extras{sizes: sizes}}, &b[0])
}

// Ed25519 codes a public key that can be of no other kind, as the protocol's Key of kind 1.
func (c *Coder) Ed25519(key *[32]byte) { c.one(field{shape: publicKey, n: int32(len(key))}, key) }

// Enum codes a small number, and refuses one above last.
func Enum[T ~uint8](c *Coder, v *T, last T) { c.one(field{shape: small, n: int32(last)}, v) }

// Int codes a signed integer. Firms agree only on unsigned ones, so one of
// theirs that is 2^63 or more is negative here, and the reader must check for that.
func Int[T ~int | ~int64](c *Coder, v *T) { c.one(field{shape: signed}, v) }

// String codes text. In protobuf that must be UTF-8, or other parsers would refuse what we passed on.
func String[T ~string](c *Coder, v *T) { c.one(field{shape: text}, v) }

// Short is String, but reads any text of more than limit bytes as another.
func Short[T ~string](c *Coder, v *T, limit int, instead T) {
	c.one(field{shape: text, n: int32(limit), extras: &extras{instead: string(instead)}}, v)
}

// Pointer is satisfied by *T when *T is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// An adapter is a struct of one pointer, so an interface holds it just as it would that pointer.
type adapter interface {
	Value
	target() any
	field() field
}

// List adapts a slice of values to Fields.
func List[T any, P Pointer[T]](items *[]T) Value { return listOf[T]{items} }

type listOf[T any] struct{ items *[]T }

func (l listOf[T]) Code(c *Coder) { c.Fields(l) }
func (l listOf[T]) target() any   { return l.items }

func (listOf[T]) field() field {
	return field{shape: list, of: compile(reflect.TypeFor[*T]()), extras: &extras{grow: func(p unsafe.Pointer, n int) {
		items := make([]T, n)
		copy(items, *(*[]T)(p))
		*(*[]T)(p) = items
	}}}
}

// Optional adapts a pointer that may be nil to Fields.
func Optional[T any, P Pointer[T]](v **T) Value { return optionalOf[T]{v} }

type optionalOf[T any] struct{ v **T }

func (o optionalOf[T]) Code(c *Coder) { c.Fields(o) }
func (o optionalOf[T]) target() any   { return o.v }

func (optionalOf[T]) field() field {
	return field{shape: optional, of: compile(reflect.TypeFor[*T]()), extras: &extras{grow: func(p unsafe.Pointer, _ int) { *(**T)(p) = new(T) }}}
}
