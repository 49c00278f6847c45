package resources

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/protocol"
)

// heldBack is a wallet that has seen the cursor 9, and passes on nothing beyond 5 for a while.
type heldBack struct {
	Wallet
	hold  time.Duration
	ended []client.Event
}

func (heldBack) Furthest(context.Context) (uint64, error) { return 9, nil }

func (h heldBack) FollowAround(_ context.Context, _ uint64, _ func(*client.Payment) bool, take outcomes.Take, _ outcomes.Around) error {
	if err := take(nil, 5); err != nil {
		return err
	}
	time.Sleep(h.hold)
	return take(h.ended, 9)
}

// publish gives the server a public URL, which it needs to show a bill.
func (b *bench) publish() {
	network := &config.Directory{
		Ledgers: []config.Ledger{{ID: "B"}},
		Members: []config.Member{
			{Name: "B/0", Role: config.Replica, Ledger: "B", Key: protocol.PublicKey{1}},
			{Name: "B/wallet", Role: config.Wallet, Ledger: "B", Key: protocol.PublicKey{2}, API: "https://b.example"},
		},
	}
	err := network.Index()
	if err == nil {
		b.s.site, err = site.New(&config.Node{File: config.File{Name: "B/wallet", Wallet: new(config.WalletSettings)}, Network: network}, time.Now, nil)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func TestABillDoesNotShowTooLittleWhileTheCountIsHeldBack(t *testing.T) {
	for name, c := range map[string]struct {
		hold              time.Duration
		accepted, refused bool
		received          int64
	}{
		"it is paid":                     {hold: time.Second, accepted: true, received: 100},
		"it is paid, and the hold lasts": {hold: time.Minute, accepted: true, received: 100, refused: true},
		"its offer is under way":         {hold: time.Second, accepted: true},
		"it has no offer":                {hold: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.publish()
				id, half := b.billOf200("half")
				if bill := b.bill(id); c.accepted {
					bill.Accepted = map[string]int64{half.ID: half.Amount}
					b.do(bill.Save)
				}
				w := heldBack{hold: c.hold}
				if half.State = client.Paid; c.received > 0 {
					w.ended = []client.Event{{Cursor: 8, Payment: half}}
				}
				b.s.wallet = w
				followed := make(chan error)
				go func() {
					followed <- b.s.countPicked(b.Context(), 0, paysABill, func(through uint64) error { b.s.counted.Store(through); return nil }, nil)
				}()

				r := &call.Request{Request: httptest.NewRequestWithContext(b.Context(), "GET", "/", nil)}
				r.SetPathValue("id", id)
				shown, err := b.s.Routes()["GET /op/incoming-payments/{id}"](r)
				if c.refused {
					if !call.Refused(err, protocol.Unavailable) {
						t.Errorf("the bill is answered with %v and %v, want unavailable", shown, err)
					}
				} else if err != nil || shown.(call.Object)["receivedAmount"].(records.Amount).Value != c.received {
					t.Errorf("the bill is answered with %v and %v, want %d received", shown, err, c.received)
				}
				if err := <-followed; err != nil {
					t.Error(err)
				}
			})
		})
	}
}
