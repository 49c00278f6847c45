package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/cheats"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// An order leaves its deadline and its max_lock_ms to the wallet, which makes 30 s and 2 minutes. It arrives in the
// one second in which the wallet's clock is ahead. Ten minutes later none of the sender's money may still be locked.
func TestAWalletsClockThatIsAheadForASecondLocksNoMoneyForLong(t *testing.T) {
	slow.Test(t)
	const year = 365 * 24 * time.Hour
	for _, c := range []struct {
		name     string
		step     time.Duration
		mode     client.Mode
		receiver string
		stalls   bool
		dated    bool // The order has a deadline, 30 s off by the same clock, as `relay pay` sets it.
	}{
		{"atomic, and everybody is honest", 80 * time.Minute, client.Auto, "B:1", false, false},
		{"atomic, by less than the longest deadline", 40 * time.Minute, client.Auto, "B:1", false, false},
		{"universal, to a neighbour who does not answer", year, client.Universal, "A:1", false, false},
		{"universal, and the connector stalls", year, client.Universal, "B:1", true, false},
		{"universal, with a deadline from that clock", 40 * time.Minute, client.Universal, "B:1", true, true},
	} {
		for _, step := range []time.Duration{0, c.step} {
			t.Run(fmt.Sprint(c.name, ", ", step), func(t *testing.T) {
				s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
				defer s.close()
				for _, l := range lines(t, "pay first\nsettle\nwait 5s") {
					s.step(l)
				}
				if c.stalls {
					s.misbehave(s.named["c"], cheats.Stall)
				}
				sender, o := s.named["A/wallet"], &order{action: workload.Never}
				o.Order = client.Order{Key: "k", Memo: "k", Sender: "A:0", Receiver: c.receiver, Amount: 100, MaxCost: 200, Mode: c.mode}
				if c.dated {
					o.Deadline = s.now.Add(step + 30*time.Second).Time()
				}
				request := o.Order
				mend := s.skewClock(step, sender)
				// The audit expects each escrow to have the deadline that its order has.
				s.listener = func(from *machine, e node.Envelope) {
					if r, ok := e.Message.(*protocol.Request); ok && from == sender {
						if m, ok := r.Body.(*protocol.Prepare); ok {
							o.Deadline = m.Terms.Deadline.Time()
						}
					}
				}
				s.place(o, request)
				s.runUntil(s.now.Add(time.Second))
				mend()

				s.runUntil(s.now.Add(10 * time.Minute))
				for _, e := range o.slots {
					if e.State == protocol.Prepared {
						left := max(e.Terms.Deadline, e.Expiry).Sub(s.now).Round(time.Minute)
						t.Errorf("ten minutes later %d is still locked, and will be for %v more: %s", e.Amount, left, s.tell(o))
					}
				}
			})
		}
	}
}
