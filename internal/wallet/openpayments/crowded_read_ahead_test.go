package openpayments

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// A crowdedLedger is 50 ms away, and notes whether one account's reads have filled their half of the wallet's room.
type crowdedLedger struct {
	farLedger
	reading atomic.Int64
	filled  atomic.Bool
}

func (w *crowdedLedger) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	defer w.reading.Add(-1)
	if w.reading.Add(1) > customer.MaxReading/2 {
		w.filled.Store(true)
		return nil, wallet.Refuse(protocol.Busy, "busy")
	}
	time.Sleep(100 * time.Millisecond)
	return w.slate.Inscribe(ctx, address, name, text)
}

func TestManyRequestsUnderALostGrantLeaveRoomForOtherReads(t *testing.T) {
	w := &crowdedLedger{farLedger: farLedger{slate: slate{texts: map[string][]byte{}}}}
	synctest.Test(t, func(t *testing.T) {
		s := bareServer(t, w)
		g := &grant{head: s.newHead(grants, "1", "shop"), State: issued}
		var last string
		for i := range 100 {
			p := &outgoing{head: s.newHead(outgoingPayments, "1", "shop"), Grant: g.ID, State: client.Pending}
			text := act{Payment: p, After: last}.text()
			w.texts[actName(g, i)], last = text, actDigest(text)
		}
		if err := s.store.do(func(t *tx) error { t.put(g); return nil }); err != nil {
			t.Fatal(err)
		}
		var requests sync.WaitGroup
		for range 120 {
			requests.Go(func() { _, _ = s.catchUp(t.Context(), g) }) // Some may be told that the wallet is busy.
		}
		requests.Wait()
	})
	if w.filled.Load() {
		t.Error("the requests filled the account's room for reads")
	}
}
