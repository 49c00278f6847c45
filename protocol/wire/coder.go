// Package wire is the one encoding of everything that relay signs, sends or
// stores. It is canonical: a value has exactly one encoding, and the decoder
// refuses every other, so the bytes that travel are the bytes that are signed.
//
// A value is its fields in order. Integers are shortest-form varints (zigzag
// if signed), arrays are raw, and strings and lists start with their length.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"time"
)

// ErrMalformed is the answer to bytes that encode no value of the wanted type.
var ErrMalformed = errors.New("malformed message")

// A Value lists its fields to a Coder. The one list serves both encoding and
// decoding, so the two cannot drift apart.
type Value interface{ Code(*Coder) }

// A Coder is either writing a value to buf or reading one from it.
type Coder struct {
	buf     []byte
	reading bool
	bad     bool
	depth   int
	items   int // How many more items of lists it may read.
}

// Append adds the encoding of v to buf.
func Append(buf []byte, v Value) []byte {
	c := Coder{buf: buf}
	v.Code(&c)
	return c.buf
}

// Encode returns the encoding of v.
func Encode(v Value) []byte { return Append(make([]byte, 0, 128), v) }

// Decode fills the zero value v from all of data, and keeps no reference to data.
func Decode(data []byte, v Value) error {
	_, err := decode(data, v, len(data))
	return err
}

// untrustedItems bounds the items of lists in what another party sent. Very many
// tiny ones take far more time and memory to decode than to send.
func untrustedItems(data []byte) int { return 1<<16 + len(data)/16 }

// decode returns how many items of lists it read.
func decode(data []byte, v Value, items int) (int, error) {
	c := Coder{buf: data, reading: true, items: items}
	v.Code(&c)
	if c.bad || len(c.buf) > 0 {
		return 0, ErrMalformed
	}
	return items - c.items, nil
}

// Fields codes each field in turn, given a pointer to it.
func (c *Coder) Fields(fields ...any) {
	for _, field := range fields {
		switch f := field.(type) {
		case *uint64:
			c.uint(f)
		case *int64:
			Int(c, f)
		case *int:
			Int(c, f)
		case *time.Duration:
			Int(c, f)
		case *bool:
			c.bool(f)
		case *string:
			String(c, f)
		case *[]byte:
			c.bytes(f)
		case *[]string:
			each(c, f, func(s *string) { String(c, s) })
		case *[][]byte:
			each(c, f, c.bytes)
		case Value:
			f.Code(c)
		default:
			panic(fmt.Sprintf("wire: cannot code a %T", field))
		}
	}
}

// Array codes bytes whose number is fixed by their type.
func (c *Coder) Array(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Enum codes a small number, and refuses one above last.
func Enum[T ~uint8](c *Coder, v *T, last T) {
	n := uint64(*v)
	c.uint(&n)
	if c.reading {
		c.require(n <= uint64(last))
		*v = T(n)
	}
}

// Int codes a signed integer.
func Int[T ~int | ~int64](c *Coder, v *T) {
	n := uint64(*v)<<1 ^ uint64(int64(*v)>>63)
	c.uint(&n)
	if c.reading {
		*v = T(int64(n>>1) ^ -int64(n&1))
	}
}

// String codes text.
func String[T ~string](c *Coder, v *T) {
	if n := c.length(len(*v)); c.reading {
		*v = T(c.take(n))
	} else {
		c.buf = append(c.buf, *v...)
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

func (l list[T, P]) Code(c *Coder) { each(c, l.items, func(item *T) { P(item).Code(c) }) }

// Optional adapts a pointer that may be nil to Fields.
func Optional[T any, P Pointer[T]](v **T) Value { return optional[T, P]{v} }

type optional[T any, P Pointer[T]] struct{ v **T }

func (o optional[T, P]) Code(c *Coder) {
	present := *o.v != nil
	c.bool(&present)
	if !present {
		return
	}
	if c.reading {
		*o.v = new(T)
	}
	P(*o.v).Code(c)
}

func each[T any](c *Coder, items *[]T, code func(*T)) {
	n := c.length(len(*items))
	if c.reading && n > 0 && c.require(n <= c.items) {
		c.items -= n
		// The length is a stranger's claim: take room in proportion to the bytes, until items really decode.
		size := int(reflect.TypeFor[T]().Size())
		*items = make([]T, 0, min(n, 16+2*len(c.buf)/max(size, 1)))
	}
	for i := 0; i < n && !c.bad; i++ {
		if c.reading {
			var zero T
			*items = append(*items, zero)
		}
		code(&(*items)[i])
	}
}

func (c *Coder) uint(v *uint64) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, *v)
		return
	}
	n, size := binary.Uvarint(c.buf)
	if c.require(size == (bits.Len64(n|1)+6)/7) {
		*v, c.buf = n, c.buf[size:]
	}
}

func (c *Coder) bool(v *bool) {
	var n uint8
	if *v {
		n = 1
	}
	Enum(c, &n, 1)
	if c.reading {
		*v = n == 1
	}
}

func (c *Coder) bytes(v *[]byte) {
	if n := c.length(len(*v)); !c.reading {
		c.buf = append(c.buf, *v...)
	} else if n > 0 {
		*v = bytes.Clone(c.take(n))
	}
}

func (c *Coder) length(have int) int {
	n := uint64(have)
	c.uint(&n)
	if c.reading && !c.require(n <= uint64(len(c.buf))) {
		return 0
	}
	return int(n)
}

func (c *Coder) take(n int) (b []byte) {
	if c.require(n <= len(c.buf)) {
		b, c.buf = c.buf[:n], c.buf[n:]
	}
	return b
}

func (c *Coder) require(ok bool) bool {
	if !ok {
		c.bad, c.buf = true, nil
	}
	return ok
}
