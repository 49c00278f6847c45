package flow

// A Recent is a map that keeps at least the last Size keys that were put in it, and at most twice as many.
type Recent[K comparable, V any] struct {
	Size int

	young, old map[K]V
}

// Put sets a key's value.
func (r *Recent[K, V]) Put(key K, value V) {
	if r.young == nil || len(r.young) >= r.Size {
		r.young, r.old = map[K]V{}, r.young
	}
	r.young[key] = value
}

// Get returns a key's value, which is zero if it has none.
func (r *Recent[K, V]) Get(key K) V {
	if value, ok := r.young[key]; ok {
		return value
	}
	return r.old[key]
}

// Delete forgets a key.
func (r *Recent[K, V]) Delete(key K) {
	delete(r.young, key)
	delete(r.old, key)
}
