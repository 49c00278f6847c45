package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Each order is sent once, so nothing but the wallet can bring it to an end.
func TestInOverloadEveryOrderThatIsTakenEndsAndNoOtherBegins(t *testing.T) {
	slow.Test(t)
	for _, fault := range []string{"kill A/wallet disk=empty\nwait 1s\nstart A/wallet", "kill B/wallet\nwait 9s\nstart B/wallet"} {
		t.Run(fault, func(t *testing.T) {
			s := newStory(t, lines(t, "crowded\nledger A\nledger B\nconnector K on=(A,B) unlimited"))
			defer s.close()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			var taken, busy []*order
			send := func(i int) {
				key := fmt.Sprint("p", i)
				o := &order{action: workload.Accept, Order: client.Order{
					Key: key, Memo: key, Sender: fmt.Sprint("A:", i%s.spec.crowd), Receiver: "B:0", Amount: 1, MaxCost: 5, Mode: client.Atomic, Deadline: s.now.Add(8 * time.Second).Time(),
				}}
				s.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
					o.asked, s.byKey[key], s.bySlot[protocol.KeyOf(key)] = []client.Order{o.Order}, o, o
					core.Take(nil, readBatch("A", o.asked), func(refused map[int]*client.Error) {
						if refused[0] == nil {
							taken = append(taken, o)
						} else {
							busy = append(busy, o)
						}
					})
				})
			}
			for i := range 8000 { // Twenty a second, and from 5 s on two thousand.
				s.after(min(time.Duration(i)*50*ms, 5*time.Second+time.Duration(i)*ms/2), func() { send(i) })
			}
			play("wait 5s\nslow B 300ms\nwait 3s\n" + fault + "\nheal\nwait 30s")
			paid := 0
			for _, o := range taken {
				if len(o.slots) == 0 {
					t.Fatalf("%s was taken, and has no slot", o.Key)
				}
				switch last := o.slots[len(o.slots)-1]; last.State {
				case protocol.Executed:
					paid++
				case protocol.Voided:
				default:
					t.Fatalf("%s was taken, and is left as %s", o.Key, describe(&last.Escrow))
				}
			}
			for _, o := range busy {
				if o.answer != nil || len(o.slots) > 0 {
					t.Fatalf("%s was turned away, and is %+v", o.Key, o.answer)
				}
			}
			if t.Logf("%d taken, %d paid, %d turned away", len(taken), paid, len(busy)); len(busy) == 0 || paid == 0 {
				t.Error("set-up: that is no overload")
			}
		})
	}
}

func readBatch(ledger string, batch []client.Order) []orders.Request {
	return orders.ReadAll(ledger, batch, func(string) *client.Error { return nil })
}
