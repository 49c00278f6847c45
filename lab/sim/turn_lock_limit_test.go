package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
)

// The receiver's ledger and a connector are in league. The connector has the order wait its turn, the ledger
// publishes a longer bound meanwhile, and the connector then says yes, takes the escrow and stalls.
func TestMaxLockHoldsForAnOrderThatWaitedItsTurn(t *testing.T) {
	bugs.Open(t, 38, bugs.Always)
	for _, row := range []struct {
		name    string
		waits   bool
		loosens time.Duration
	}{
		{"control: it waits, and the bounds stay", true, 0},
		{"control: the bounds change before it is ordered", false, 23 * time.Hour},
		{"the bounds change while it waits", true, 23 * time.Hour},
	} {
		t.Run(row.name, func(t *testing.T) {
			s := newStory(t, lines(t, "roomless\nledger A\nledger B\nconnector c on=(A,B)"))
			defer s.close()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			loosen := func() { play("loosen B %v\nwait 50ms", row.loosens) }

			// The connector's answers are scripted here, and its own never reach the wallet.
			c, wallet, full := s.named["c"], s.named["A/wallet"], row.waits
			c.cheats = []cheats.How{cheats.Stall}
			s.listener = func(from *machine, e node.Envelope) {
				switch m := e.Message.(type) {
				case *protocol.Answer:
					if from == c {
						m.Tag = 0
					}
				case *protocol.Propose:
					answer, after := &protocol.Answer{Tag: m.Tag, Room: 1 << 30, Share: 1 << 30}, 5*ms
					if m.Until != 0 {
						full, after = false, 200*ms
					} else if full {
						answer.Refusal, answer.Passing = protocol.OverLimit, true
					}
					s.after(after, func() { c.inject(wallet, answer) })
				}
			}

			if !row.waits {
				loosen()
			}
			const maxLock = 10 * time.Second
			o := &order{action: "accept", Order: client.Order{
				Key: "k", Memo: "k", Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 200,
				Mode: client.Universal, Deadline: s.now.Add(10 * time.Second).Time(), MaxLockMS: maxLock.Milliseconds(),
			}}
			s.place(o, o.Order)
			if row.waits {
				if !s.await(time.Second, func() bool { return !full }) {
					t.Fatal("set-up: the order never waited its turn")
				}
				loosen()
			}
			play("wait 2m")

			t.Log(s.tell(o))
			for _, e := range o.slots {
				if lock := e.Expiry.Sub(e.Terms.Deadline); e.State != protocol.Voided && lock > maxLock {
					t.Errorf("max_lock_ms allows %v, and the sender's escrow expires %v after the deadline. Two minutes on it is %v", maxLock, lock, e.State)
				}
			}
		})
	}
}
