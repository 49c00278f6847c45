package store

// Most rows are an order's, and live for seconds under a key that is new. To find that Pebble lacks such a key takes a look at each
// of its newest files, on every replica. So while there are few rows, a store has all their keys in memory.

const (
	// The core waits while they are listed, so that stops at mostListed rows, or mostListedBytes.
	mostListed, mostListedBytes = 1 << 10, 1 << 20
	// mostKnown is how many there may come to be, before it gives them up.
	mostKnown = 1 << 14
	// listEvery is how many checkpoints pass before it tries again.
	listEvery = 16
)

type rowKeySet struct {
	all    map[string]struct{} // Nil unless they are known.
	listAt int                 // The count of checkpoints from which it may list them.
}

// mayHaveRow is false only if there is no such row.
func (s *Store) mayHaveRow(key []byte) bool {
	k := &s.rows.keys
	if k.all == nil && s.rows.checkpoints >= k.listAt {
		k.all, k.listAt = s.listRowKeys(), s.rows.checkpoints+listEvery
	}
	_, has := k.all[string(key)]
	return has || k.all == nil || len(key) == 0
}

// listRowKeys returns nil if there are too many. It leaves out the empty key.
func (s *Store) listRowKeys() map[string]struct{} {
	all, size := map[string]struct{}{}, 0
	for key, value := range s.RowsBeyond(nil) {
		if all[string(key)], size = struct{}{}, size+len(value); len(all) > mostListed || size > mostListedBytes {
			return nil
		}
	}
	return all
}

func (k *rowKeySet) set(key []byte, present bool) {
	switch {
	case k.all == nil:
	case !present:
		delete(k.all, string(key))
	case len(k.all) >= mostKnown:
		k.all = nil
	default:
		k.all[string(key)] = struct{}{}
	}
}
