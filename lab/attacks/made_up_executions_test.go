package attacks_test

// X, on which C has one cent, makes up executions without pause. Their signatures are good, so C claims each on A and on B.
// Meanwhile a customer of A pays one of B, through C.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestALedgersMadeUpExecutionsCloseNoOtherPair(t *testing.T) {
	bugs.Open(t, 95, bugs.Always)
	network := strings.NewReplacer(
		`"ledgers": [`, `"ledgers": [{"id": "X", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`,
		`100000000}, "pairs": [`, `100000000, "X": 1}, "pairs": [{"from": "A", "to": "X", "rate": [1, 1], "fee": 2}, `,
	).Replace(spec)
	h := thiefIn(t, start(t, network, "H", "X/0", "X/wallet"))
	x := newLiar(t, must(h.network.Config("X/0")))
	h.until(x.watched.Load)
	a, b := must(h.network.Client("A")), must(h.network.Client("B"))
	must(0, b.SetAutoAccept(t.Context(), "B:1", true))
	payTen := func(when string) (failed int) {
		for i := range 10 {
			o := client.Order{Key: fmt.Sprint(when, i), Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Atomic}
			p, err := a.Pay(t.Context(), o)
			if err == nil {
				p, err = a.Wait(t.Context(), o.Sender, o.Key)
			}
			if p.State != client.Paid {
				t.Logf("%s: %s, %v, %v", when, p.State, p.Failure, err)
				failed++
			}
			time.Sleep(500 * time.Millisecond)
		}
		return failed
	}
	if payTen("before") > 0 {
		t.Fatal("the control failed")
	}

	// The executions name a cent of H's own on A, which has expired. So A must check each signature before it says so.
	p := &protocol.Prepare{Slot: h.slot(), Payee: "H", Amount: 1, Expiry: now().Add(200 * time.Millisecond)}
	lie := signed(paidOut(p.On("A")))
	lie.Terms.Deadline = p.Expiry
	lie = signed(lie)
	p.Terms = lie.Terms
	if r := h.do("A", p); r.Refusal != protocol.OK {
		t.Fatal(r.Refusal)
	}
	time.Sleep(time.Second)
	go func() {
		for t.Context().Err() == nil {
			x.tell(1, lie, 2000) // Every 30 ms.
			time.Sleep(30 * time.Millisecond)
		}
	}()
	time.Sleep(10 * time.Second)
	if failed := payTen("while X lies"); failed > 0 {
		t.Errorf("%d of 10 payments from A to B failed", failed)
	}
}
