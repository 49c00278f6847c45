package send

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// orderWith gives an order that has some time left, and returns the name of its refusal, if it is not taken.
func (c *counter) orderWith(left time.Duration, sender, key int) string {
	o := client.Order{Key: fmt.Sprint(key), Sender: fmt.Sprint("A:", sender), Receiver: "B:0", Amount: 1, MaxCost: 9, Deadline: clock.Add(left).Time()}
	if refusal := c.PayFor(nil, o, func(client.Payment, *client.Error) {}); refusal != nil {
		return refusal.Code
	}
	return ""
}

// The ledger answers nothing, so none of them ends.
func TestABacklogOfLateOrdersIsRefusedWithItsKeysFree(t *testing.T) {
	c, taken := newCounter(t), 0
	for sender := range 4 * lateSenders {
		switch refusal := c.orderWith(-time.Second, sender, 0); refusal {
		case "":
			taken++
		case string(protocol.Busy):
		default:
			t.Fatalf("order %d is refused as %s", sender, refusal)
		}
	}
	if taken != lateSenders {
		t.Errorf("it has taken %d late orders, each of which costs a write", taken)
	}
	if refusal := c.orderWith(time.Second, 0, 1); refusal != string(protocol.Busy) {
		t.Errorf("one that would soon be late too is told %q", refusal)
	}
	if refusal := c.orderWith(time.Minute, 0, 2); refusal != "" {
		t.Errorf("one that has ample time is refused as %s", refusal)
	}
	for _, p := range c.payments {
		c.drop(p, protocol.DiskFull)
	}
	if refusal := c.orderWith(-time.Second, 0, 3); refusal != "" {
		t.Errorf("once those have ended, a late one is refused as %s", refusal)
	}
}

func TestOneSendersLateOrdersKeepOutOnlyItsOwn(t *testing.T) {
	c := newCounter(t)
	for key := range 2 * client.MaxBatch {
		if refusal := c.orderWith(-time.Second, 0, key); (refusal == "") != (key < client.MaxBatch) {
			t.Fatalf("its order %d is told %q", key, refusal)
		}
	}
	if refusal := c.orderWith(time.Second, 1, 0); refusal != "" {
		t.Errorf("another's is refused as %s", refusal)
	}
}

// The wallet has nothing else to do, and has yet to ask its ledger anything, so it is not behind.
func TestOneBatchOfExpiredOrdersKeepsNoTimelyOneOutOfAnIdleWallet(t *testing.T) {
	bugs.Open(t, 8062, bugs.Always)
	const timely = 20
	for _, expired := range []int{0, 300} {
		var batch []client.Order
		for sender := range expired + timely {
			left := 1900 * time.Millisecond
			if sender < expired {
				left = -time.Second
			}
			batch = append(batch, client.Order{Key: "k", Sender: fmt.Sprint("A:", sender), Receiver: "B:0", Amount: 1, MaxCost: 9, Deadline: clock.Add(left).Time()})
		}
		c, taken := newCounter(t), 0
		c.batch(batch...)
		for _, p := range c.payments {
			if p.Deadline > clock {
				taken++
			}
		}
		if taken != timely {
			t.Errorf("behind %d expired orders, %d of %d timely ones are taken, and %d senders count as late", expired, taken, timely, len(c.late))
		}
	}
}
