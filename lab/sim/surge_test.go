package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A rush is a line of four ledgers, on machines of their own, of which some take time over each step.
type rush struct{ *world }

// A traffic is what became of some orders.
type traffic struct {
	from, to  string
	perSecond int
	sender    string          // Empty for any of the crowd.
	receiver  func() int      // Nil for any of the usual customers.
	action    workload.Action // Theirs, if it is not to accept.

	mode     client.Mode   // If it is not atomic.
	deadline time.Duration // If it is not 10 s.

	ordered, notTaken, paid, prompt int
}

func (f *traffic) String() string {
	return fmt.Sprintf("of %d orders from %s to %s, %d were not taken, %d were paid, and %d within a second", f.ordered, f.from, f.to, f.notTaken, f.paid, f.prompt)
}

func newRush(t *testing.T, perByte time.Duration, slowNodes ...string) *rush {
	return newRushOn(t, meteredSpec(), perByte, slowNodes...)
}

func newRushOn(t *testing.T, s *spec, perByte time.Duration, slowNodes ...string) *rush {
	return newSeededRush(t, 1, s, perByte, slowNodes...)
}

func newSeededRush(t *testing.T, seed uint64, s *spec, perByte time.Duration, slowNodes ...string) *rush {
	r := &rush{world: newWorld(rand.New(rand.NewPCG(seed, 0)), nil)}
	s.crowd, s.powered, s.pace = 5000, false, 5*ms
	r.unwatched = true
	r.open(s)
	t.Cleanup(r.close)
	r.runUntil(r.now.Add(warmUp))
	for _, name := range slowNodes {
		r.named[name].slowByte = perByte
	}
	return r
}

// offer plays some flows, in batches. Their counts go on changing until their payments have ended.
func (r *rush) offer(d time.Duration, flows ...*traffic) {
	const gap = 20 * ms
	for end := r.now.Add(d); r.now < end; r.runUntil(r.now.Add(gap)) {
		for _, f := range flows {
			r.batch(f, f.perSecond/int(time.Second/gap))
		}
	}
}

func (r *rush) batch(f *traffic, size int) {
	var orders []client.Order
	for range size {
		key := fmt.Sprint("p", len(r.orders))
		o := &order{action: cmp.Or(f.action, workload.Accept), dust: true, Order: client.Order{
			Key: key, Memo: key, Sender: f.sender, Receiver: fmt.Sprintf("%s:%d", f.to, r.rand.IntN(customers)),
			Amount: 10, MaxCost: 100, Mode: cmp.Or(f.mode, client.Atomic), Deadline: r.now.Add(cmp.Or(f.deadline, 10*time.Second)).Time(),
		}}
		if o.Sender == "" {
			o.Sender = fmt.Sprintf("%s:%d", f.from, customers+r.rand.IntN(r.spec.crowd))
		}
		if f.receiver != nil {
			o.Receiver = fmt.Sprintf("%s:%d", f.to, f.receiver())
		}
		o.asked, orders = []client.Order{o.Order}, append(orders, o.Order)
		r.orders, r.byKey[key], r.bySlot[protocol.KeyOf(key)] = append(r.orders, o), o, o
	}
	count := func(n *int) func() {
		return func() {
			for _, o := range orders {
				if answer := r.byKey[o.Key].answer; answer != nil && answer.State == client.Paid {
					*n++
				}
			}
		}
	}
	f.ordered += size
	r.after(time.Second, count(&f.prompt))
	r.after(11*time.Second, count(&f.paid))
	r.named[walletOf(f.from)].call(func(_ *process, core *wallet.Wallet) {
		core.Take(nil, readBatch(f.from, orders), func(refused map[int]*client.Error) { f.notTaken += len(refused) })
	})
}

func flowOf(perSecond int) *traffic { return &traffic{from: "A", to: "C", perSecond: perSecond} }

// No machine here is short of CPU, and no node says that it is behind.
func TestASurgeIsCarriedAtCapacityWhereverTheBottleneckIs(t *testing.T) {
	slow.Heavy(t)
	surgeAt(t, map[string]bottleneck{
		"sender":    {1000, []string{"A/wallet"}, 600},
		"connector": {700, []string{"c1"}, 950},
		"hub":       {300, []string{"B/0", "B/1", "B/2"}, 1000},
	})
}

func TestASurgeIsCarriedAtTheReceiversCapacity(t *testing.T) {
	slow.Heavy(t)
	surgeAt(t, map[string]bottleneck{"receiver": {1200, []string{"C/wallet"}, 750}})
}

func TestASurgeIsCarriedAtTheNotariesCapacity(t *testing.T) {
	bugs.Open(t, 1660, bugs.Always)
	surgeAt(t, map[string]bottleneck{"notaries": {1200, []string{"N0", "N1", "N2", "N3"}, 1000}})
}

type bottleneck struct {
	perByte time.Duration
	nodes   []string
	top     int // What it can carry in a second, beside the inward payments.
}

func surgeAt(t *testing.T, cases map[string]bottleneck) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRush(t, c.perByte, c.nodes...)
			surge, after, inward := flowOf(4*c.top), flowOf(c.top/2), &traffic{from: "B", to: "A", perSecond: 50}
			r.offer(4*time.Second, flowOf(c.top/2))
			r.offer(10*time.Second, surge, inward)
			r.offer(time.Second, flowOf(c.top/2))
			r.offer(2*time.Second, after)
			r.offer(11 * time.Second)
			t.Log(surge, inward)
			if surge.prompt < 10*c.top*85/100 || surge.notTaken+surge.paid != surge.ordered {
				t.Errorf("it can carry %d a second, and in 10 s, %v", c.top, surge)
			}
			if inward.paid != inward.ordered || inward.prompt < inward.ordered*9/10 {
				t.Errorf("meanwhile, %v", inward)
			}
			if after.prompt != after.ordered {
				t.Errorf("from a second afterwards, %v", after)
			}
		})
	}
}

func TestOneCustomersSurgeSlowsNobodyElse(t *testing.T) {
	slow.Heavy(t)
	r := newRush(t, 250, "A/wallet")
	loud, others, inward := flowOf(5000), flowOf(200), &traffic{from: "C", to: "A", perSecond: 100}
	loud.sender = "A:0"
	r.offer(4*time.Second, flowOf(200))
	r.offer(8*time.Second, loud, others, inward)
	r.offer(11 * time.Second)
	t.Log(loud)
	for _, f := range []*traffic{others, inward} {
		if f.paid != f.ordered || f.prompt < f.ordered*95/100 {
			t.Error(f)
		}
	}
}

func TestAFailoverAtTwoThirdsOfCapacityOnlyDelaysOrders(t *testing.T) {
	slow.Heavy(t)
	for name, nodes := range map[string][]string{
		"its own ledger": {"A/0", "A/1", "A/2"}, "the hub": {"B/0", "B/1", "B/2"}, "the receiver": {"C/wallet"}, "the committee": {"N0", "N1"}, "itself": {"A/wallet"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, steady, after := newRush(t, 700, "c1"), flowOf(650), flowOf(650)
			r.named["A/wallet"].process.post(2 * admission.OverStrain) // So that lateness counts.
			r.offer(4*time.Second, flowOf(650))
			for _, name := range nodes {
				r.named[name].pause()
				r.after(1500*ms, r.named[name].resume)
			}
			r.offer(10*time.Second, steady)
			r.offer(time.Second, after)
			r.offer(11 * time.Second)
			if t.Log(steady); steady.paid != steady.ordered || after.prompt != after.ordered {
				t.Errorf("%v; and then, %v", steady, after)
			}
		})
	}
}

func TestOrdersThatWaitOutAPauseOfTheirReceiverAreAllPaid(t *testing.T) {
	slow.Heavy(t)
	r, steady, other := newRush(t, 0), flowOf(300), &traffic{from: "A", to: "B", perSecond: 50}
	r.offer(4*time.Second, flowOf(300), other)
	r.named["C/wallet"].pause()
	r.after(7*time.Second, r.named["C/wallet"].resume)
	r.offer(7*time.Second, steady, other)
	r.offer(4*time.Second, flowOf(300), other)
	if r.offer(11 * time.Second); steady.paid != steady.ordered {
		t.Error(steady)
	}
}

func TestAllIsPromptThreeSecondsAfterAHubHasStalledBeyondItsBounds(t *testing.T) {
	slow.Heavy(t)
	r, during, after := newRush(t, 700, "c1"), flowOf(800), flowOf(800)
	r.named["A/wallet"].process.post(2 * admission.OverStrain)
	r.offer(5*time.Second, flowOf(800))
	for _, name := range []string{"B/0", "B/1", "B/2"} {
		r.named[name].pause()
		r.after(2*time.Second, r.named[name].resume)
	}
	r.offer(5*time.Second, during)
	r.offer(4*time.Second, after)
	if r.offer(11 * time.Second); during.paid != during.ordered || after.prompt < after.ordered*99/100 {
		t.Errorf("%v; and then, %v", during, after)
	}
}
