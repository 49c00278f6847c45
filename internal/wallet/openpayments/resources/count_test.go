package resources

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// reconciled is a wallet whose ledger has been restored, and has put payments back since.
type reconciled struct {
	Wallet
	eras    protocol.Lineage
	history []client.Event
	back    chan struct{} // If not nil, the volumes up to the cursor 1020 are away until it is closed.
}

var restoredTwice = protocol.Lineage{{}, {Kept: protocol.Head{Cursor: 7}, Began: 1, Cursor: 1000}, {Kept: protocol.Head{Cursor: 1020}, Began: 2, Cursor: 2000}}

func (*reconciled) Present(context.Context) (uint64, error)              { return 2050, nil }
func (r *reconciled) Eras(context.Context) (protocol.Lineage, error)     { return r.eras, nil }
func (*reconciled) Posted(context.Context, string, string) (bool, error) { return false, nil }

func (*reconciled) Arrears(context.Context) (customer.Arrears, error) {
	return customer.Arrears{Cursor: 2050}, nil
}

func (r *reconciled) FollowAround(ctx context.Context, after uint64, keep func(*client.Payment) bool, take outcomes.Take, around outcomes.Around) error {
	if r.back != nil && after < 1020 && around != nil {
		if err := around(after, 1020); err != nil {
			return err
		}
		after = 1020
	} else if r.back != nil && after < 1020 {
		select {
		case <-r.back:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var ended []client.Event
	for _, e := range r.history {
		if e.Cursor > after && keep(&e.Payment) {
			ended = append(ended, e)
		}
	}
	if err := take(ended, 2100); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// putBack adds a payment that the first restore lost, and returns its ID.
func (r *reconciled) putBack() string {
	id := records.NewHead(records.Payments, "1", "shop", time.Now().Add(-time.Hour)).ID
	paid := client.Payment{Key: MemoPrefix + id, Memo: MemoPrefix + "9.x", Sender: "B:1", Receiver: "C:9", State: client.Paid}
	r.history = append(r.history, client.Event{Cursor: 1010, Payment: paid})
	return id
}

// beginRestored restores the rows, and begins a server on them.
func (b *bench) beginRestored(r *reconciled) {
	b.ledger.Restore(b.ledger.Backup())
	synctest.Wait()
	b.restart()
	b.s.wallet = r
	if err := b.s.Begin(b.Context()); err != nil {
		b.Fatal(err)
	}
}

func TestPaymentsThatWerePutBackAreCountedThoughTheBackupIsOlderThanTheCount(t *testing.T) {
	for name, eras := range map[string]protocol.Lineage{"one restore": restoredTwice[:2], "two": restoredTwice} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				r := &reconciled{eras: eras}
				id := r.putBack()
				b.beginRestored(r)
				b.work(b.s, time.Second)
				if err := b.s.recall(b.Context(), id); err != nil || !paidUnrecorded(b.s.rows.Peek(), id) {
					t.Errorf("the payment is not known to be paid: %v", err)
				}
			})
		})
	}
}

func TestVolumesThatAreAwayHoldUpOnlyWhatIsOlderThanTheCount(t *testing.T) {
	onBench(t, func(b *bench) {
		r := &reconciled{eras: restoredTwice[:2], back: make(chan struct{})}
		old := r.putBack()
		b.beginRestored(r)
		time.Sleep(time.Second)
		bill, half := b.billOf200("half")
		half.State = client.Paid
		r.history = append(r.history, client.Event{Cursor: 2060, Payment: half})
		if b.work(b.s, time.Minute); b.bill(bill).Received != 100 {
			t.Errorf("a bill that was paid 100 shows %d", b.bill(bill).Received)
		}
		for range 2 { // A further restore changes nothing.
			if err := b.s.awaitArrears(b.Context(), payer, "1", bill); err != nil {
				t.Errorf("a later bill cannot be paid: %v", err)
			}
			if err := b.s.recall(b.Context(), old); !call.Refused(err, protocol.Unavailable) {
				t.Errorf("a payment that cannot be read is answered with %v", err)
			}
			b.beginRestored(r)
			b.work(b.s, time.Minute)
		}
		close(r.back)
		b.work(b.s, time.Second)
		if err := b.s.recall(b.Context(), old); err != nil || !paidUnrecorded(b.s.rows.Peek(), old) {
			t.Errorf("the volumes are back, and the payment is not known to be paid: %v", err)
		}
	})
}

// behindAGap has the count stand before volumes that are away, with a bill of 200 that is paid half at a cursor.
func (b *bench) behindAGap(cursor uint64) (r *reconciled, bill string) {
	bill, half := b.billOf200("half")
	if err := b.s.savePlace(b.Context(), 7); err != nil {
		b.Fatal(err)
	}
	half.State = client.Paid
	r = &reconciled{back: make(chan struct{}), history: []client.Event{{Cursor: cursor, Payment: half}}}
	b.s.wallet = r
	return r, bill
}

func TestABillIsCountedBeyondVolumesThatTheCountWaitsFor(t *testing.T) {
	onBench(t, func(b *bench) {
		r, bill := b.behindAGap(2060)
		earlier := r.history[0]
		earlier.Cursor, earlier.Payment.ID, earlier.Payment.Amount = 1010, "earlier", 30
		r.history = append(r.history, earlier)
		if b.work(b.s, time.Minute); b.bill(bill).Received != 100 {
			t.Errorf("a bill that was paid 100 since shows %d", b.bill(bill).Received)
		}
		time.AfterFunc(time.Second, func() { close(r.back) })
		if b.work(b.s, time.Minute); b.bill(bill).Received != 130 {
			t.Errorf("the volumes are back, and a bill that was paid 130 shows %d", b.bill(bill).Received)
		}
	})
}

func TestABillDoesNotShowTooLittleWhileItsPaymentIsInAVolumeThatIsAway(t *testing.T) {
	bugs.Open(t, 7139, bugs.Always)
	onBench(t, func(b *bench) {
		_, id := b.behindAGap(1010)
		bill := b.bill(id)
		bill.Accepted = map[string]int64{"half": 100}
		b.do(bill.Save)
		b.work(b.s, time.Minute)
		if bill, err := LoadBill(b.s.rows.Peek(), id); err == nil && !bill.inDoubt() && bill.Received != 100 {
			t.Errorf("a bill that was paid 100 shows %d, with no doubt", bill.Received)
		}
	})
}
