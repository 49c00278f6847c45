package era

import (
	"encoding/binary"
	"slices"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Stored[saved]("ledger eras", 1)
	wire.Stored[reign]("ledger reign", 1)
}

const backupsRow = "backups"

// saved is the row for all but the backups and the reigns. Each reign has its own, by the index before it.
type saved History

func (s *saved) Code(c *wire.Coder) { c.Fields(wire.List(&s.eras), &s.head, wire.Optional(&s.halt)) }

// Save returns what has changed since it was last called, under keys that begin with prefix.
func (h *History) Save(prefix byte) []store.Pair {
	key := func(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefix}, index) }
	pairs := []store.Pair{{Key: []byte{prefix}, Value: wire.Encode((*saved)(h))}}
	if len(h.backups) > 0 {
		pairs = append(pairs, store.Pair{Key: append([]byte{prefix}, backupsRow...), Value: wire.Encode(&h.backups)})
	}
	for _, index := range h.dropped {
		pairs = append(pairs, store.Pair{Key: key(index)})
	}
	for r := range slices.Values(h.reigns[h.savedReigns:]) {
		pairs = append(pairs, store.Pair{Key: key(r.Before.Index), Value: wire.Encode(&r)})
	}
	h.savedReigns, h.dropped = len(h.reigns), nil
	return pairs
}

// Load takes the rows that Save made, in order of key and without their prefix, and reports whether each is sound.
func (h *History) Load(s *store.Store, key, value []byte) bool {
	if len(key) == 0 {
		return s.Decode(value, (*saved)(h))
	}
	if string(key) == backupsRow {
		return s.Decode(value, &h.backups)
	}
	var r reign
	ok := s.Decode(value, &r)
	h.reigns = append(h.reigns, r)
	h.savedReigns = len(h.reigns)
	return ok
}
