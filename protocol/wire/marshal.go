package wire

import (
	"encoding/binary"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file writes protobuf. Each item of a list has a record of its own, so the schema says that lists of numbers are not packed.

// Marshal returns a structure in protobuf.
func Marshal(v Value) []byte { return AppendMarshalled(make([]byte, 0, 128), v) }

// AppendMarshalled adds that to buf.
func AppendMarshalled(buf []byte, v Value) []byte {
	return appendRecords(buf, planOf(v).fields, pointerIn(v), 1, false)
}

// appendRecords numbers the fields from first. It leaves out those that are zero, unless they are explicit.
func appendRecords(buf []byte, fields []field, base unsafe.Pointer, first uint64, explicit bool) []byte {
	for i := range fields {
		f, number := &fields[i], first+uint64(i)
		switch p := unsafe.Add(base, f.at); f.shape {
		case unsigned, signed, duration, small:
			if n := f.numberAt(p); n != 0 || explicit {
				buf = binary.AppendUvarint(binary.AppendUvarint(buf, number<<3), n)
			}
		case text:
			if s := *(*string)(p); s != "" || explicit {
				if !utf8.ValidString(s) {
					s = strings.ToValidUTF8(s, "?") // A customer's bad text must not cost us a link.
				}
				buf = appendCounted(appendTag(buf, number), s)
			}
		case blob:
			if b := *(*[]byte)(p); len(b) > 0 || explicit {
				buf = appendCounted(appendTag(buf, number), b)
			}
		case array, sized:
			if b := unlessZero(f.bytesAt(p)); b != nil || explicit {
				buf = appendCounted(appendTag(buf, number), b)
			}
		case publicKey:
			if key := unlessZero(f.bytesAt(p)); key != nil {
				buf = append(append(appendTag(buf, number), ed25519Prefix...), key...)
			} else if explicit {
				buf = append(appendTag(buf, number), 0)
			}
		case structure:
			buf = appendNested(buf, number, f.of, p, explicit)
		case list:
			item, n := itemsAt(p)
			for j := range uintptr(n) {
				buf = appendRecords(buf, f.of.use, unsafe.Add(item, j*f.of.size), number, true)
			}
		case optional:
			if p := *(*unsafe.Pointer)(p); p != nil {
				buf = appendRecords(buf, f.of.use, p, number, true)
			}
		case message:
			if m := *(*Value)(p); m != nil {
				width := planOf(m).width()
				buf = append(appendTag(buf, number), zeros[:width]...)
				start := len(buf)
				buf, _ = putLength(AppendMessage(buf, m), start, width)
			}
		case varying:
			panic("wire: " + f.of.of.String() + " varies, and so cannot be sent")
		}
	}
	return buf
}

// ed25519Prefix is all of an ed25519Key that comes before its value.
const ed25519Prefix = "\x24\x08\x01\x12\x20"

func (f *field) numberAt(p unsafe.Pointer) uint64 {
	switch f.shape {
	case small:
		return uint64(*(*uint8)(p))
	case duration:
		return uint64((*time.Duration)(p).Microseconds())
	}
	return *(*uint64)(p)
}

// appendTag begins a record that has a length.
func appendTag(buf []byte, number uint64) []byte {
	return binary.AppendUvarint(buf, number<<3|uint64(protowire.BytesType))
}

func appendNested(buf []byte, number uint64, of *plan, p unsafe.Pointer, explicit bool) []byte {
	before, width := len(buf), of.width()
	buf = append(appendTag(buf, number), zeros[:width]...)
	start := len(buf)
	if buf = appendRecords(buf, of.fields, p, 1, false); len(buf) == start && !explicit {
		return buf[:before]
	}
	buf, needed := putLength(buf, start, width)
	if needed > width {
		of.wider.Store(int32(needed - 1))
	}
	return buf
}

// width is how many bytes to leave for a length. It is the most that one of the type has needed, since a short structure is cheap to move.
func (p *plan) width() int { return 1 + int(p.wider.Load()) }

// putLength writes the length of buf[start:] in the bytes that were left before it, and moves it if they are too few or too many.
func putLength(buf []byte, start, width int) (_ []byte, needed int) {
	size := len(buf) - start
	if needed = protowire.SizeVarint(uint64(size)); needed != width {
		buf = append(buf, zeros[:max(needed-width, 0)]...)
		copy(buf[start-width+needed:], buf[start:start+size])
		buf = buf[:start-width+needed+size]
	}
	binary.PutUvarint(buf[start-width:], uint64(size))
	return buf, needed
}
