package openpayments

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A farLedger is 50 ms away, and now and then too busy. It has not heard of any payment yet.
type farLedger struct {
	slate
	reads atomic.Int64
}

func (w *farLedger) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	if w.reads.Add(1)%150 == 0 {
		return nil, wallet.Refuse(protocol.Unavailable, "busy")
	}
	return w.slate.Inscribe(ctx, address, name, text)
}

func (w *farLedger) Payment(context.Context, string, string, bool) (client.Payment, error) {
	time.Sleep(100 * time.Millisecond)
	return client.Payment{}, wallet.Refuse(protocol.NotFound, "there is no such payment")
}

func TestALostDiskReadsHundredsOfActsInSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payments = 400
		w := &farLedger{slate: slate{texts: map[string][]byte{}}}
		s := bareServer(t, w)
		g := &grant{head: s.newHead(grants, "1", "shop"), State: issued}
		var last string
		for i := range payments + 10 {
			p := &outgoing{head: s.newHead(outgoingPayments, "1", "shop"), Grant: g.ID, State: client.Pending}
			p.Debit.Value = 1
			text := act{Payment: p, After: last}.text()
			w.texts[actName(g, i)], last = text, actDigest(text)
		}
		delete(w.texts, actName(g, payments)) // Those beyond a gap do not count.
		if err := s.store.do(func(t *tx) error { t.put(g); return nil }); err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		insist(t.Context(), func() (err error) {
			if g, err = load[grant](s.store, grants, g.ID); err == nil {
				_, err = s.catchUp(t.Context(), g)
			}
			return err
		})
		g, err := load[grant](s.store, grants, g.ID)
		if took := time.Since(start); err != nil || g.Acts != payments || g.Spent.Debit != payments || took > 20*time.Second {
			t.Errorf("after %v the grant has %d acts, and has spent %d: %v", took, g.Acts, g.Spent.Debit, err)
		}
	})
}
