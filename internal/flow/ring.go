package flow

// keptSlots is the most that a Ring keeps of the space that it no longer needs.
const keptSlots = 1 << 10

// A Ring is a plain queue that uses its space again, and so allocates only while it grows. The zero value is empty.
type Ring[T any] struct {
	slots     []T // A power of two.
	head, len int
}

// Len is the number of items.
func (r *Ring[T]) Len() int { return r.len }

// At points to the item that has i before it. The pointer is good until the ring next changes.
func (r *Ring[T]) At(i int) *T {
	if uint(i) >= uint(r.len) {
		panic("flow: a ring has no such item")
	}
	return &r.slots[(r.head+i)&(len(r.slots)-1)]
}

// Push adds an item at the back.
func (r *Ring[T]) Push(item T) {
	r.grow()
	*r.At(r.len - 1) = item
}

// PushFront adds an item at the front.
func (r *Ring[T]) PushFront(item T) {
	r.grow()
	r.head = (r.head - 1) & (len(r.slots) - 1)
	r.slots[r.head] = item
}

// Pop takes the first item. There must be one.
func (r *Ring[T]) Pop() (item T) {
	first := r.At(0)
	item, *first = *first, item
	r.head, r.len = (r.head+1)&(len(r.slots)-1), r.len-1
	if len(r.slots) > keptSlots && r.len < len(r.slots)/16 {
		r.resize(len(r.slots) / 4)
	}
	return item
}

func (r *Ring[T]) grow() {
	if r.len == len(r.slots) {
		r.resize(max(2*r.len, 1))
	}
	r.len++
}

func (r *Ring[T]) resize(size int) {
	slots := make([]T, size)
	n := copy(slots[:r.len], r.slots[r.head:])
	copy(slots[n:r.len], r.slots)
	r.slots, r.head = slots, 0
}
