package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A wallet is cut off from its ledger while a payment is paid, and others' payments cross that ledger. As it catches
// up, the sender reads the payment. Once told that it is paid, the sender sends the same order again.
func TestAPaymentThatWasReadAsPaidIsNeverPendingAgain(t *testing.T) {
	bugs.Open(t, 49, bugs.Always)
	for _, others := range []int{0, 6000} {
		t.Run(fmt.Sprint(others, " other changes"), func(t *testing.T) {
			s := newStory(t, lines(t, `ledger A replicas=1
				ledger B replicas=1
				ledger C replicas=1
				connector c on=(A,B) unlimited money=10000000
				connector d on=(A,C) unlimited money=10000000`))
			defer s.close()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			play("pay k to=B:1 after=20s deadline=1m\nwait 1s\ncut A A/wallet\ncut A/wallet A")
			for i := range others {
				play("pay d%d from=B:%d to=C:1 amount=1 mode=universal\nwait 2ms", i, i%3)
			}
			o, sender := s.byKey["k"], s.named["A/wallet"]
			if !s.await(30*time.Second, func() bool { return o.slots[0].State == protocol.Executed }) {
				t.Fatal("set-up: it was not paid")
			}
			for _, c := range sender.process.conns() {
				if c.peer.Ledger == "A" {
					c.reset()
				}
			}
			play("heal")

			var read, repeated *client.Payment
			sender.call(func(p *process, core *wallet.Wallet) {
				core.Payment(o.Sender, o.Key, false, func(first client.Payment, _ *client.Error) {
					read = &first
					s.after(2*ms, func() { // The answer goes to the customer, whose next call comes back.
						sender.call(func(_ *process, core *wallet.Wallet) {
							core.Pay(o.Order, func(second client.Payment, _ *client.Error) { repeated = &second })
						})
					})
				})
			})
			if !s.await(20*time.Second, func() bool { return repeated != nil }) || read.State != client.Paid {
				t.Fatalf("set-up: %+v", read)
			}
			if repeated.State != client.Paid {
				t.Errorf("the payment was read as %s, and a later call says %s", read.State, repeated.State)
			}
		})
	}
}
