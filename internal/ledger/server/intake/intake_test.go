package intake

import (
	"fmt"
	"testing"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// Seventy connectors have more escrows for a hub than it can log, and its notaries have as many verdicts.
func TestAFullLedgerSettlesAsFastAsItPrepares(t *testing.T) {
	const chunk, leaves = 512 << 10, 10
	q := &Queue{chunk: chunk, whole: chunk}
	prepare := &protocol.Prepare{Route: protocol.Route{Stub: make([]byte, 500)}}
	leaf := protocol.Leaf{Path: make([]protocol.Hash, 7), Acceptance: &protocol.Proof{Path: make([]protocol.Hash, 7)}}
	verdicts := new(protocol.Verdicts)
	for range leaves {
		verdicts.Leaves = append(verdicts.Leaves, leaf)
	}
	for i := range 10_000 {
		size := book.Size(prepare)
		q.wait(&Command{Command: book.Command{Body: prepare}, Member: fmt.Sprint("connector ", i%70), Asker: true, lane: Ordinary, size: size, cost: size})
		if i%leaves == 0 {
			own := book.Size(verdicts)
			q.wait(&Command{Command: book.Command{Body: verdicts}, Member: fmt.Sprint("notary ", i%7), lane: Releases, size: own, cost: own + leaves*size})
		}
	}
	prepared, settled := 0, 0
	for range 10 {
		for _, m := range q.Take() {
			if m.bare() {
				settled += leaves
			} else {
				prepared++
			}
		}
	}
	if settled < prepared || prepared < settled/2 {
		t.Errorf("ten entries prepare %d escrows, and settle %d", prepared, settled)
	}
}
