package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"reflect"
	"unsafe"
)

// This file is the compact encoding: a structure's fields in order, with integers and lengths as shortest-form varints.

// Append adds the compact encoding of v to buf.
func Append(buf []byte, v Value) []byte {
	p := planOf(v)
	if p.version != 0 {
		buf = append(buf, p.version)
	}
	return appendCompact(buf, p.fields, pointerIn(v))
}

// Encode returns the compact encoding of v.
func Encode(v Value) []byte { return Append(make([]byte, 0, 128), v) }

// Decode fills the zero value v from all of data, which is its compact encoding, and keeps no reference to data.
func Decode(data []byte, v Value) error { return decode(data, v, false) }

// DecodeInPlace is Decode, but each []byte in v is part of data, which must not change afterwards.
func DecodeInPlace(data []byte, v Value) error { return decode(data, v, true) }

func decode(data []byte, v Value, inPlace bool) error {
	p := planOf(v)
	if p.version != 0 {
		switch {
		case len(data) > 0 && data[0] > p.version:
			return fmt.Errorf("%w (a %s has version %d, and it knows only %d)", ErrTooNew, formats[p.of].Name, data[0], p.version)
		case len(data) == 0 || data[0] != p.version:
			return ErrMalformed
		}
		data = data[1:]
	}
	r := lendReader(data, budget{items: len(data), work: math.MaxInt})
	r.inPlace = inPlace
	r.compact(p.fields, pointerIn(v))
	_, err := r.finish()
	return err
}

func appendCompact(buf []byte, fields []field, base unsafe.Pointer) []byte {
	for i := range fields {
		f := &fields[i]
		switch p := unsafe.Add(base, f.at); f.shape {
		case unsigned:
			buf = binary.AppendUvarint(buf, *(*uint64)(p))
		case signed, duration:
			buf = binary.AppendVarint(buf, *(*int64)(p))
		case small:
			buf = binary.AppendUvarint(buf, uint64(*(*uint8)(p)))
		case text:
			buf = appendCounted(buf, *(*string)(p))
		case blob:
			buf = appendCounted(buf, *(*[]byte)(p))
		case array, sized, publicKey:
			buf = append(buf, f.bytesAt(p)...)
		case structure:
			buf = appendCompact(buf, f.of.fields, p)
		case list:
			first, n := itemsAt(p)
			buf = binary.AppendUvarint(buf, uint64(n))
			for j := range uintptr(n) {
				buf = appendCompact(buf, f.of.fields, unsafe.Add(first, j*f.of.size))
			}
		case optional:
			if p := *(*unsafe.Pointer)(p); p != nil {
				buf = appendCompact(append(buf, 1), f.of.fields, p)
			} else {
				buf = append(buf, 0)
			}
		case message:
			kind, fields, p := unpack(*(*Value)(p))
			buf = appendCompact(binary.AppendUvarint(buf, kind), fields, p)
		case varying:
			c := Coder{buf: buf}
			f.of.valueAt(p).Code(&c)
			buf = c.buf
		}
	}
	return buf
}

func (p *plan) valueAt(at unsafe.Pointer) Value {
	return reflect.NewAt(p.of.Elem(), at).Interface().(Value)
}

func appendCounted[T string | []byte](buf []byte, data T) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(data))), data...)
}

func (r *reader) compact(fields []field, base unsafe.Pointer) {
	for i := 0; i < len(fields) && !r.bad; i++ {
		f := &fields[i]
		switch p := unsafe.Add(base, f.at); f.shape {
		case unsigned:
			*(*uint64)(p) = r.shortest()
		case signed, duration:
			n := r.shortest()
			*(*uint64)(p) = n>>1 ^ -(n & 1)
		case small:
			if n := r.shortest(); r.require(n <= uint64(f.n)) {
				*(*uint8)(p) = uint8(n)
			}
		case text:
			r.setText(f, p, r.take(r.shortest()))
		case blob:
			r.setBlob(p, r.take(r.shortest()))
		case array, sized, publicKey:
			b := f.bytesAt(p)
			copy(b, r.take(uint64(len(b))))
		case structure:
			r.compact(f.of.fields, p)
		case list:
			r.compactList(f, p)
		case optional:
			if n := r.shortest(); r.require(n <= 1) && n == 1 {
				f.grow(p, 1)
				r.compact(f.of.fields, *(*unsafe.Pointer)(p))
			}
		case message:
			if kind := r.shortest(); kind != 0 && r.require(registered(kind)) {
				r.compact(r.enter(kind, (*Value)(p)))
				r.depth--
			}
		case varying:
			f.of.valueAt(p).Code(&Coder{reader: r})
		}
	}
}

// compactList takes room in proportion to the bytes, until items really decode: the length is a stranger's claim.
func (r *reader) compactList(f *field, p unsafe.Pointer) {
	claimed := r.shortest()
	if !r.require(claimed <= uint64(len(r.buf))) || !r.spend(int(claimed), 0) {
		return
	}
	for n, room, i := int(claimed), 0, 0; i < n && !r.bad; i++ {
		if i == room {
			room = min(n, 2*room+16+2*len(r.buf)/max(int(f.of.size), 1))
			f.grow(p, room)
		}
		first, _ := itemsAt(p)
		r.compact(f.of.fields, unsafe.Add(first, uintptr(i)*f.of.size))
	}
}

// shortest reads a varint, and refuses one that could be shorter.
func (r *reader) shortest() uint64 {
	n, size := binary.Uvarint(r.buf)
	if !r.require(size == 1 || size == (bits.Len64(n|1)+6)/7) {
		return 0
	}
	r.buf = r.buf[size:]
	return n
}
