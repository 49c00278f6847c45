package book

import (
	"fmt"
	"slices"
	"time"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A log must replay as it was first applied. So a rule that changes a result holds only from the entry that raises the ledger's revision.

// Revise takes the revision in a record of the roster, at that record's place in the log.
func (b *Book) Revise(revision uint64) {
	if !b.strict() && revision >= roster.StrictBook && b.Floor().Cursor > 0 {
		b.setRecovery(recovery{owed: true})
	}
	b.rules = max(b.rules, revision)
}

// strict reports whether the rules of roster.StrictBook hold.
func (b *Book) strict() bool { return b.rules >= roster.StrictBook }

// byProof reports whether the rules of roster.ByProof hold.
func (b *Book) byProof() bool { return b.rules >= roster.ByProof }

// lapse is how a log from before roster.ByProof ends a freeze: with a refund, once every connector has finished or the ledger has been open for 10 s.
func (b *Book) lapse() {
	if !b.window.Finished && b.now.Sub(b.window.Opened).Abs() < 10*time.Second {
		return
	}
	frozen := slices.Collect(b.frozen())
	b.window.Lapsed = true
	for _, e := range frozen {
		b.settle(b.Holding(e.ID), protocol.Refunded, nil, nil)
	}
}

// A basis is the row that says what the rest of the live state rests on. The history and the digests of keys
// are stored and copied apart from that state, and a book that lacked some of them would let a key pay twice.
type basis struct {
	Rules       uint64
	Record, Key uint64 // The cursors of the last settled escrow, and of the last whose key has a digest.
}

func (s *basis) Code(c *wire.Coder) { c.Fields(&s.Rules, &s.Record, &s.Key) }

func (b *Book) saveBasis() store.Pair {
	record, key := b.store.Lasts()
	return store.Pair{Key: []byte{basisKey}, Value: wire.Encode(&basis{b.rules, record, key})}
}

func (b *Book) loadBasis(value []byte) bool {
	var saved basis
	if !b.store.Decode(value, &saved) {
		return false
	}
	b.rules = saved.Rules
	if record, key := b.store.Lasts(); record != saved.Record || key < saved.Key {
		b.store.Corrupt(fmt.Sprintf("the history ends at %d and its keys at %d, but the balances rest on %d and %d", record, key, saved.Record, saved.Key))
	}
	return true
}
