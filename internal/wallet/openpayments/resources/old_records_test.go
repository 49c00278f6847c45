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
	bugs.Open(t, 1100, bugs.Always)
	onBench(t, func(b *bench) {
		b.ledger.Change(func(r *statetest.Rows) { r.Quota = 64 << 10 })
		for month := range 200 {
			p := &Payment{Head: records.NewHead(records.Payments, "1", "app", time.Now()), State: client.Paid}
			if err := b.s.rows.Do(b.Context(), func(t *state.Tx) error { p.Save(t); return nil }); err != nil {
				b.Fatalf("at one payment a month, that of month %d gets %v", month, err)
			}
			time.Sleep(maxLifetime)
		}
	})
}
