package resources

import (
	"context"
	"testing"
	"testing/synctest"

	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/protocol"
)

// reconciled is a wallet whose ledger was restored to cursor 7, and has put payments back since.
type reconciled struct{ Wallet }

func (reconciled) Present(context.Context) (uint64, error) { return 1050, nil }

func (reconciled) Eras(context.Context) (protocol.Lineage, error) {
	return protocol.Lineage{{}, {Kept: protocol.Head{Cursor: 7}, Began: 1, Cursor: 1000}}, nil
}

func TestPaymentsThatWerePutBackAreCountedThoughTheBackupIsOlderThanTheCount(t *testing.T) {
	onBench(t, func(b *bench) {
		b.Wallet = reconciled{}
		b.ledger.Restore(b.ledger.Backup())
		synctest.Wait()
		b.restart()
		if err := b.s.Begin(b.Context()); err != nil {
			t.Fatal(err)
		}
		var place Place
		if records.Get(b.s.rows.Peek(), PlaceKey, &place); place.Cursor != 7 {
			t.Errorf("counting starts at %d, and the restore kept only 7", place.Cursor)
		}
	})
}
