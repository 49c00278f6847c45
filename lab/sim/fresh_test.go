package sim

import (
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

// The griefer would lock eight times what a connector has, as in the workload fresh. No merchant has been paid before.
func TestAGriefersNewAccountsDoNotHaveMerchantsPaymentsRefusedAsASurge(t *testing.T) {
	slow.Heavy(t)
	siegeOfNewAccounts(t, 1, 50)
}

func TestASiegeThatBeginsCostsOtherCorridorsNothing(t *testing.T) {
	slow.Heavy(t)
	for seed := range uint64(5) {
		siegeOfNewAccounts(t, 1+seed, 100)
	}
}

func siegeOfNewAccounts(t *testing.T, seed uint64, percentPaidElsewhere int) {
	const merchants, perSecond = 400, 2800
	for name, c := range map[string]struct {
		latency, perByte time.Duration
		nodes            []string
	}{
		"money runs out":         {5 * ms, 0, nil},
		"over a longer way":      {20 * ms, 0, nil},
		"the hub runs out first": {ms, 600, []string{"B/0", "B/1", "B/2"}},
		"the connector does":     {ms, 2000, []string{"c1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := meteredSpec()
			s.latency, s.connectors[0].money = c.latency, perSecond*10*11/8
			r := newSeededRush(t, seed, s, c.perByte, c.nodes...)
			r.named["C/wallet"].call(func(_ *process, w *wallet.Wallet) {
				for i := range merchants {
					w.Choose(strconv.Itoa(customers+i), true, func(struct{}, *client.Error) {})
				}
			})
			r.offer(2 * time.Second)
			last := customers - 1
			before := &traffic{from: "A", to: "C", perSecond: 50, action: workload.Unasked, receiver: func() int { return customers }}
			honest := &traffic{from: "A", to: "C", perSecond: 50, action: workload.Unasked, receiver: func() int { last++; return last }}
			griefer := &traffic{from: "A", to: "C", perSecond: perSecond, action: workload.Never, receiver: func() int { return customers + merchants + r.rand.IntN(s.crowd-merchants) }}
			elsewhere := &traffic{from: "A", to: "D", perSecond: 50}
			r.offer(4*time.Second, before)
			r.offer(6*time.Second, griefer, honest, elsewhere)
			r.offer(11 * time.Second)
			if t.Log(griefer, "; ", honest, "; ", elsewhere); honest.paid != honest.ordered || honest.prompt < honest.ordered*3/4 || elsewhere.paid < elsewhere.ordered*percentPaidElsewhere/100 {
				t.Fail()
			}
		})
	}
}

func TestASurgeOfPromptPaymentsIsCarriedPromptlyAndStarvesNoOthers(t *testing.T) {
	slow.Heavy(t)
	const top = 950
	r := newRush(t, 700, "c1")
	r.named["C/wallet"].call(func(_ *process, w *wallet.Wallet) {
		w.Choose(strconv.Itoa(customers), true, func(struct{}, *client.Error) {})
	})
	asked, unasked := flowOf(2*top), flowOf(2*top)
	unasked.action, unasked.receiver = workload.Unasked, func() int { return customers }
	r.offer(4*time.Second, flowOf(top/2))
	r.offer(6*time.Second, asked, unasked)
	r.offer(11 * time.Second)
	if t.Log(asked, "; ", unasked); asked.prompt+unasked.prompt < 6*top*85/100 || asked.prompt < 6*top/5 {
		t.Errorf("it can carry %d a second, for 6 s", top)
	}
}

func TestAPromptPaymentWaitsItsTurnThoughTheCheapestConnectorBeyondHasRunDry(t *testing.T) {
	s, play := besieged(t, "roomless\nledger A\nledger B\nledger C\nconnector full on=(A,B) money=1000\nconnector dry on=(B,C) fee=1 money=10\nconnector other on=(B,C) fee=5")
	play("auto-accept account=C:1\nwait 1s\npay learn amount=1 deadline=90s receiver=unasked\nsettle\nwait 3s")
	play("pay grief from=A:2 to=B:2 amount=440 deadline=3s receiver=never\nwait 200ms")
	play("pay prompt from=A:1 amount=340 deadline=10s receiver=unasked\nsettle")
	if o := s.byKey["prompt"]; o.answer.State != client.Paid {
		t.Error(s.tell(o))
	}
}
