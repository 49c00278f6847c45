package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"reflect"
	"slices"
	"strings"
)

// This file is the two encodings in which a structure is just its fields in order. In the compact
// one, integers and lengths are shortest-form varints. In the canonical one, they take 8 bytes and 4.

// AppendCanonical adds the canonical encoding of some fields to buf.
func AppendCanonical(buf []byte, fields ...any) []byte {
	c := lend(Coder{buf: buf, encoding: canonical})
	c.Fields(fields...)
	return c.finish()
}

// ErrTooNew says that a later release wrote some data. The data is not damaged, and must not be discarded.
var ErrTooNew = errors.New("this program is too old for the data: upgrade it")

// A Format is a type that is stored, or kept in a replicated log.
type Format struct {
	Name    string
	Version uint8
	New     func() Value
}

var formats = map[reflect.Type]Format{}

// Stored declares a Format. Its compact encoding then begins with its version, and
// a golden vector pins it. Raise the version with any change. Call it from init.
func Stored[T any, P Pointer[T]](name string, version uint8) {
	if version == 0 || formats[reflect.TypeFor[P]()].Version != 0 {
		panic(fmt.Sprintf("wire: %s has no version, or two", name))
	}
	formats[reflect.TypeFor[P]()] = Format{name, version, func() Value { return P(new(T)) }}
}

// Formats returns all that have been declared, in order of name.
func Formats() []Format {
	return slices.SortedFunc(maps.Values(formats), func(a, b Format) int { return strings.Compare(a.Name, b.Name) })
}

// Append adds the compact encoding of v to buf.
func Append(buf []byte, v Value) []byte {
	c := lend(Coder{buf: buf})
	if f, stored := formats[reflect.TypeOf(v)]; stored {
		c.buf = append(c.buf, f.Version)
	}
	v.Code(c)
	return c.finish()
}

// Encode returns the compact encoding of v.
func Encode(v Value) []byte { return Append(make([]byte, 0, 128), v) }

// Decode fills the zero value v from all of data, which is its compact encoding, and keeps no reference to data.
func Decode(data []byte, v Value) error {
	if f, stored := formats[reflect.TypeOf(v)]; stored {
		switch {
		case len(data) > 0 && data[0] > f.Version:
			return fmt.Errorf("%w (a %s has version %d, and it knows only %d)", ErrTooNew, f.Name, data[0], f.Version)
		case len(data) == 0 || data[0] != f.Version:
			return ErrMalformed
		}
		data = data[1:]
	}
	c := Coder{buf: data, reading: true, left: budget{items: len(data), work: math.MaxInt}}
	v.Code(&c)
	if c.bad || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

func counted[T any](c *Coder, items *[]T, code func(*T)) {
	n := c.length(len(*items))
	if c.reading && n > 0 && c.spend(n, 0) {
		// The length is a stranger's claim: take room in proportion to the bytes, until items really decode.
		*items = make([]T, 0, min(n, 16+2*len(c.buf)/max(sizeOf[T](), 1)))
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
	switch {
	case c.encoding == protobuf:
		c.varint(v)
	case c.encoding == canonical:
		c.buf = binary.BigEndian.AppendUint64(c.buf, *v)
	case !c.reading:
		c.buf = binary.AppendUvarint(c.buf, *v)
	default:
		n, size := binary.Uvarint(c.buf)
		if c.require(size == (bits.Len64(n|1)+6)/7) {
			*v, c.buf = n, c.buf[size:]
		}
	}
}

func (c *Coder) length(have int) int {
	if c.encoding == canonical {
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(have))
		return have
	}
	n := uint64(have)
	c.uint(&n)
	if c.reading && !c.require(n <= uint64(len(c.buf))) {
		return 0
	}
	return int(n)
}

func writeBytes[T string | []byte](c *Coder, data T) {
	if c.encoding == protobuf {
		c.writeLength(len(data))
	} else {
		c.length(len(data))
	}
	c.buf = append(c.buf, data...)
}

// readBytes returns part of the input itself.
func (c *Coder) readBytes() []byte {
	if c.encoding == protobuf {
		return c.delimited()
	}
	return c.take(c.length(0))
}
