package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

func TestASpellOfSlowDisksKeepsNoOrderAtTheDoor(t *testing.T) {
	slow.Test(t)
	const perSecond, seconds, sync = 500, 12, 200 * ms
	s := newStory(t, lines(t, "crowded\nledger A\nledger B\nconnector K on=(A,B) unlimited"))
	defer s.close()
	var longest time.Duration
	sent, refused := map[*order]protocol.Instant{}, 0
	for i := range perSecond * seconds {
		s.after(time.Duration(i)*time.Second/perSecond, func() {
			key := fmt.Sprint("p", i)
			o := &order{action: workload.Accept, Order: client.Order{
				Key: key, Memo: key, Sender: fmt.Sprint("A:", i%s.spec.crowd), Receiver: "B:0", Amount: 1, MaxCost: 5, Mode: client.Atomic, Deadline: s.now.Add(10 * time.Second).Time(),
			}}
			s.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
				o.asked, s.byKey[key], s.bySlot[protocol.KeyOf(key)], sent[o] = []client.Order{o.Order}, o, o, s.now
				core.Take(nil, readBatch("A", o.asked), func(why map[int]*client.Error) { refused += len(why) })
			})
		})
	}
	s.after(4*time.Second, func() { s.slowDisks(sync, s.machines...) })
	for _, l := range lines(t, "wait 25s") {
		s.step(l)
	}
	for o, at := range sent {
		if len(o.slots) > 0 {
			longest = max(longest, o.slots[0].PreparedAt.Sub(at))
		}
	}
	if t.Logf("%d were refused, and one waited %v for its first lock", refused, longest); refused > 0 || longest > 2*sync { // It may wait for one under way, and for the beat.
		t.Fail()
	}
}
