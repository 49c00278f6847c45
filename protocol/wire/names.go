package wire

import "encoding/binary"

// Names makes strings, and returns the same one for a short name that has lately come. Most text is the few names of
// members and ledgers, which then take no memory, and are at hand to compare. The zero value is ready.
type Names [1 << nameBits]struct {
	head, tail uint64
	name       string
}

const nameBits = 7

// Of returns a string with the same bytes.
func (names *Names) Of(data []byte) string {
	var head, tail uint64 // With the length, they are all of it.
	switch n := len(data); {
	case n < 2 || n > 16:
		return string(data)
	case n < 4:
		head, tail = uint64(binary.LittleEndian.Uint16(data)), uint64(data[n-1])
	case n < 8:
		head, tail = uint64(binary.LittleEndian.Uint32(data)), uint64(binary.LittleEndian.Uint32(data[n-4:]))
	default:
		head, tail = binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[n-8:])
	}
	known := &names[(head+3*tail)*0x9e3779b97f4a7c15>>(64-nameBits)]
	if known.head != head || known.tail != tail || len(known.name) != len(data) {
		known.head, known.tail, known.name = head, tail, string(data)
	}
	return known.name
}
