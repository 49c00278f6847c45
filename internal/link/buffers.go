package link

import (
	"slices"
	"sync"
)

// Most links are idle, so a link has a buffer only while it has bytes in it. The collector takes those that nobody has borrowed lately.
var (
	buffers sync.Pool // Of *[]byte.
	holders sync.Pool // The same, while their buffers are out. A new one would be an allocation.
)

// largestBuffer is the most that is kept for another use.
const largestBuffer = MaxMessage / 2

// borrow returns an empty buffer.
func borrow() (buf []byte) {
	if holder, ok := buffers.Get().(*[]byte); ok {
		buf, *holder = *holder, nil
		holders.Put(holder)
	}
	return buf
}

// giveBack takes a buffer that nothing refers to any longer, and returns nil to put in its place.
func giveBack(buf []byte) []byte {
	if cap(buf) > 0 && cap(buf) <= largestBuffer {
		holder, ok := holders.Get().(*[]byte)
		if !ok {
			holder = new([]byte)
		}
		*holder = buf[:0]
		buffers.Put(holder)
	}
	return nil
}

// extend is append, but doubles even a large buffer.
func extend(buf, more []byte) []byte {
	if len(more) > cap(buf)-len(buf) {
		buf = slices.Grow(buf, max(len(more), len(buf)))
	}
	return append(buf, more...)
}
