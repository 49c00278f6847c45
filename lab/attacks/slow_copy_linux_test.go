package attacks_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/shaped"
	"example.com/relay/lab/testkit/slow"
)

// A replica misses payments that come one by one, and then a batch, which makes one large entry. It comes back by a slow line.
func TestAReplicaCatchesUpOverAShapedLine(t *testing.T) {
	slow.Timed(t)
	for _, test := range []struct{ kbits, singles, batch int }{{150, 200, 80}, {300, 0, 600}, {1000, 300, 300}} {
		t.Run(fmt.Sprint(test.kbits, "kbit"), func(t *testing.T) {
			shaped.Run(t, []string{"A/2"}, []string{"A/0", "A/1"}, func(line *shaped.Line) {
				n := create(t, spec, local.Options{AutoAccept: true, Host: line.Host, OpenAdmin: true})
				n.Launch = line.Launch
				run(t, n, "H")
				n.Stop("A/2")
				wallet, batch := must(n.Client("A")), client.Batch{}
				for i := range test.singles + test.batch {
					order := client.Order{Key: fmt.Sprint(i), Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 3, Mode: client.Atomic}
					if i < test.singles {
						must(wallet.Pay(t.Context(), order))
					} else {
						batch.Orders = append(batch.Orders, order)
					}
				}
				must(wallet.Batch(t.Context(), batch))
				for _, order := range batch.Orders {
					must(wallet.Wait(t.Context(), order.Sender, order.Key))
				}

				line.Rate(test.kbits)
				// A payment leaves under 4 KB in the log.
				began, limit := time.Now(), 5*time.Second+time.Duration((test.singles+test.batch)*4*8/test.kbits)*time.Second
				must(0, n.Start("A/2"))
				url := "http://" + line.Host(local.Node{Name: "A/2"}) + must(n.Config("A/2")).Admin.Listen + "/readyz"
				for ready := false; !ready; time.Sleep(100 * time.Millisecond) {
					if answer, err := http.Get(url); err == nil {
						ready = answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
					}
					if time.Since(began) > limit {
						t.Fatalf("it was not ready within %v", limit)
					}
				}
				t.Logf("it was ready after %v", time.Since(began).Round(100*time.Millisecond))
				n.Kill("A/0") // Nothing commits without it now.
				must(wallet.Pay(t.Context(), client.Order{Key: "last", Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 3}))
				if p := must(wallet.Wait(t.Context(), "A:1", "last")); p.State != client.Paid {
					t.Errorf("the next payment is %s", p.State)
				}
			})
		})
	}
}
