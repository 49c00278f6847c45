package resources

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/lab/bugs"
)

func TestRecordsOfOldPaymentsLeaveRoomForNewOnes(t *testing.T) {
	onBench(t, func(b *bench) {
		b.ledger.Change(func(r *statetest.Rows) { r.Quota = 64 << 10 })
		for month := range 200 {
			p := &Payment{Head: records.NewHead(records.Payments, "1", "app", time.Now()), State: client.Paid}
			if err := b.s.rows.Do(b.Context(), func(t *state.Tx) error { p.Save(t); return nil }); err != nil {
				b.Fatalf("at one payment a month, that of month %d gets %v", month, err)
			}
			time.Sleep(maxLifetime)
			if err := b.s.shelve(b.Context()); err != nil { // As a wallet does each hour.
				b.Fatal(err)
			}
		}
	})
}

func (b *bench) rowCount() int {
	rows, _ := b.s.rows.Usage()
	return rows
}

func TestAPaidBillLeavesNoRowAndIsNotCountedOrOpenedAgain(t *testing.T) {
	onBench(t, func(b *bench) {
		id, p := b.billOf200("paid")
		p.State, p.Amount, p.Incoming = client.Paid, 200, true
		open, waiting := b.billOf200("waiting")
		b.do(func(t *state.Tx) { b.s.count(t, &p) })
		b.do(func(t *state.Tx) { b.s.rule(t, &offer{Payment: waiting, willing: true}) })
		time.Sleep(2 * maxLifetime)
		if err := b.s.shelve(b.Context()); err != nil || b.rowCount() != 2 || b.bill(open) == nil { // That one, and its index.
			b.Fatalf("%d rows are left: %v", b.rowCount(), err)
		}
		for _, restored := range []bool{false, true} {
			if restored {
				b.ledger.Restore(b.ledger.Backup())
			}
			b.restart()
			b.do(func(t *state.Tx) { b.s.count(t, &p) })
			ctx, err := b.s.recallOld(b.Context(), records.Bills, id)
			bill, unread := LoadBill(b.s.rows.PeekFor(ctx), id)
			if err != nil || unread != nil || bill.Received != 200 || !bill.Completed || bill.Doubted != restored || b.rowCount() != 2 {
				b.Errorf("the bill is %+v, beside %d rows: %v, %v", bill, b.rowCount(), err, unread)
			}
		}
	})
}

func TestAShelvedPaymentIsNotTakenForOneThatARestoreHasLost(t *testing.T) {
	onBench(t, func(b *bench) {
		p := &Payment{Head: records.NewHead(records.Payments, "1", "app", time.Now()), State: client.Paid}
		b.do(p.Save)
		time.Sleep(2 * shelveAfter)
		if err := b.s.shelve(b.Context()); err != nil {
			b.Fatal(err)
		}
		b.ledger.Restore(b.ledger.Backup())
		b.restart()
		b.ended = []client.Event{{Payment: client.Payment{Key: MemoPrefix + p.ID, Memo: MemoPrefix + "2.x", Sender: "B:1", State: client.Paid}}}
		if err := b.s.catchUp(b.Context(), 0, 1); err != nil || paidUnrecorded(b.s.rows.Peek(), p.ID) {
			b.Errorf("it was counted against its grants again: %v", err)
		}
	})
}

func TestOldRecordsOfOpenPaymentsLeaveTheLedgersDisk(t *testing.T) {
	bugs.Open(t, 4201, bugs.Always)
	onBench(t, func(b *bench) {
		for range 100 {
			b.do((&Payment{Head: records.NewHead(records.Payments, "1", "app", time.Now()), State: client.Paid}).Save)
		}
		time.Sleep(12 * maxLifetime)
		if err, left := b.s.shelve(b.Context()), len(b.ledger.Backup()); err != nil || left >= 100 {
			b.Errorf("after a year the ledger has %d rows: %v", left, err)
		}
	})
}
