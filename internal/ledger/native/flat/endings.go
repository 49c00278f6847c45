package flat

import (
	"encoding/binary"
	"slices"

	"example.com/relay/protocol"
)

// A stub ends with the signature of its receiver's grant, and a sender's note with the whole grant. So in a short Prepare each is twice the
// length of its head, plus one if it has a tail, and then the head. A tail is the end of a text that has a number: its length, and then twice
// that number, plus one if this text takes the next. A text with no tail takes the next if it is as long as a signature.

const leastEnding = len(protocol.Signature{})

const (
	aStub = iota
	aNote
)

// endings are a Writer's texts that have numbers.
type endings struct {
	texts [][]byte
	// last has the numbers, from 1, of the last stub and the last note whose ends have each hash.
	last [1 << 10][2]uint32
}

func (e *endings) forget() {
	if len(e.texts) > 0 {
		clear(e.texts)
		*e = endings{texts: e.texts[:0]}
	}
}

// tail returns how much of a text's end is that of one with some number.
func (e *endings) tail(text []byte, number uint32) int {
	if number == 0 {
		return 0
	}
	return SharedTail(text, e.texts[number-1])
}

// granted writes a text of one of those kinds, which must not change until Take. The first of its kind may still end as one of the other does.
func (w *Writer) granted(text []byte, kind int) {
	e, tail, from, first := &w.endings, 0, uint32(0), false
	if len(text) >= leastEnding {
		last := &e.last[binary.LittleEndian.Uint32(text[len(text)-4:])*0x9e3779b1>>22]
		from = last[kind]
		if tail = e.tail(text, from); tail < LeastTail {
			from, first = last[1-kind], true
			tail = e.tail(text, from)
			e.texts = append(e.texts, text)
			last[kind] = uint32(len(e.texts))
		}
	}
	if tail < LeastTail {
		w.commands = append(binary.AppendUvarint(w.commands, 2*uint64(len(text))), text...)
		return
	}
	head := text[:len(text)-tail]
	w.commands = append(binary.AppendUvarint(w.commands, 2*uint64(len(head))+1), head...)
	w.uint(uint64(tail))
	w.uint(2*uint64(from-1) + uint64(flag(first, 1)))
}

func (r *Reader) granted() []byte {
	n := r.uint()
	text := r.bytes(n / 2)
	if n%2 == 0 {
		if len(text) >= leastEnding {
			r.endings = append(r.endings, text)
		}
		return text
	}
	tail, number := r.uint(), r.uint()
	if !r.require(number/2 < uint64(len(r.endings)) && tail <= uint64(len(r.endings[number/2]))) {
		return nil
	}
	from := r.endings[number/2]
	if from = from[len(from)-int(tail):]; number%2 == 0 {
		return r.join(text, from)
	}
	text = slices.Clip(slices.Concat(text, from)) // An Index keeps it, and must not keep the room of others with it.
	r.endings = append(r.endings, text)
	return text
}
