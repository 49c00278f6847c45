// Package warm asks the processor for memory before it is needed. A payment's state has left the cache by each of its steps,
// and a miss costs as much as a digest. But a round has many payments, and their misses can all be waited for at once.
// Nothing here changes a result. See journal/waiting-for-memory.md.
package warm

import "unsafe"

// Group is how many items to warm before using them: enough to keep memory busy, and too few to push each other out of the cache.
const Group = 16

// Value warms all of a value, unless that is nil.
func Value[T any](v *T) {
	if v != nil {
		prefetch(unsafe.Pointer(v), unsafe.Sizeof(*v))
	}
}

// Slice warms a slice's items.
func Slice[T any](s []T) {
	if len(s) > 0 {
		prefetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Text warms the bytes of a string.
func Text(s string) {
	if s != "" {
		prefetch(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s)))
	}
}

// Next returns the group that begins at the i-th of some items, or nil if none begins there.
func Next[T any](items []T, i int) []T {
	if i%Group != 0 {
		return nil
	}
	return items[i:min(i+Group, len(items))]
}
