package wire

import (
	"sync"
	"unsafe"
)

// A reader is the state of one decoding. Once it has met something bad, it reads nothing more.
type reader struct {
	decoding
	names Names // They outlast it.
}

type decoding struct {
	buf     []byte
	bad     bool
	inPlace bool // A []byte may be part of the input.
	depth   int  // Of messages within messages.
	left    budget
	spare   []byte     // Room for the items of a list of bytes.
	key     ed25519Key // A public key is read into this first.
}

// A budget is what a decoder may still spend. Very many tiny items take far more time and memory to decode than to send.
type budget struct {
	items int // Of lists.
	work  int // Bytes allocated for structures, and the equivalent for records stepped over.
}

var readers = sync.Pool{New: func() any { return new(reader) }}

func lendReader(data []byte, left budget) *reader {
	r := readers.Get().(*reader)
	r.buf, r.left = data, left
	return r
}

// finish gives back a reader, and returns what it had left.
func (r *reader) finish() (left budget, err error) {
	if left = r.left; r.bad || len(r.buf) > 0 {
		err = ErrMalformed
	}
	r.decoding = decoding{}
	readers.Put(r)
	return left, err
}

func (r *reader) require(ok bool) bool {
	if !ok {
		r.bad, r.buf = true, nil
	}
	return ok
}

func (r *reader) spend(items, work int) bool {
	r.left.items -= items
	r.left.work -= work
	return r.require(r.left.items >= 0 && r.left.work >= 0)
}

// take returns part of the input itself.
func (r *reader) take(n uint64) (b []byte) {
	if r.require(n <= uint64(len(r.buf))) {
		b, r.buf = r.buf[:n:n], r.buf[n:]
	}
	return b
}

func (r *reader) setText(f *field, p unsafe.Pointer, data []byte) {
	if f.n != 0 && len(data) > int(f.n) {
		*(*string)(p) = f.instead
	} else if len(data) > 0 {
		*(*string)(p) = r.names.Of(data)
	}
}

func (r *reader) setBlob(p unsafe.Pointer, data []byte) {
	switch {
	case len(data) == 0:
	case r.inPlace:
		*(*[]byte)(p) = data
	case len(data) <= len(r.spare):
		n := copy(r.spare, data)
		*(*[]byte)(p), r.spare = r.spare[:n:n], r.spare[n:]
	default:
		own := make([]byte, len(data))
		copy(own, data)
		*(*[]byte)(p) = own
	}
}
