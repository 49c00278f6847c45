package wire

import (
	"encoding/binary"
	"time"
	"unsafe"
)

// AppendCanonical adds the canonical encoding of some fields to buf: each in order, with 8 bytes for an integer and 4 for a length.
// It moves none of them to the heap.
func AppendCanonical(buf []byte, fields ...any) []byte {
	for _, v := range fields {
		buf = appendCanonical(buf, planOf(v).fields, pointerIn(v))
	}
	return buf
}

func appendCanonical(buf []byte, fields []field, base unsafe.Pointer) []byte {
	for i := range fields {
		f := &fields[i]
		switch p := unsafe.Add(base, f.at); f.shape {
		case unsigned, signed:
			buf = binary.BigEndian.AppendUint64(buf, *(*uint64)(p))
		case duration:
			buf = binary.BigEndian.AppendUint64(buf, uint64((*time.Duration)(p).Microseconds()))
		case small:
			buf = append(buf, *(*uint8)(p))
		case text:
			buf = appendMeasured(buf, *(*string)(p))
		case blob:
			buf = appendMeasured(buf, *(*[]byte)(p))
		case array:
			buf = append(buf, f.bytesAt(p)...)
		case sized:
			buf = appendMeasured(buf, unlessZero(f.bytesAt(p)))
		case publicKey:
			key := unlessZero(f.bytesAt(p))
			buf = appendMeasured(append(buf, byte(min(len(key), 1))), key)
		case structure:
			buf = appendCanonical(buf, f.of.fields, p)
		case list:
			first, n := itemsAt(p)
			buf = binary.BigEndian.AppendUint32(buf, uint32(n))
			for j := range uintptr(n) {
				buf = appendCanonical(buf, f.of.fields, unsafe.Add(first, j*f.of.size))
			}
		case optional:
			if p := *(*unsafe.Pointer)(p); p != nil {
				buf = appendCanonical(append(buf, 1), f.of.fields, p)
			} else {
				buf = append(buf, 0)
			}
		case message:
			kind, fields, p := unpack(*(*Value)(p))
			buf = appendCanonical(binary.BigEndian.AppendUint64(buf, kind), fields, p)
		case varying:
			panic("wire: " + f.of.of.String() + " varies, and so cannot be hashed")
		}
	}
	return buf
}

func appendMeasured[T string | []byte](buf []byte, data T) []byte {
	return append(binary.BigEndian.AppendUint32(buf, uint32(len(data))), data...)
}
