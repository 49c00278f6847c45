package sim

import (
	"fmt"
	"runtime/debug"
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A probeBaiter is a connector that holds no money and touches no ledger. It only talks to the sender's wallet.
type probeBaiter struct {
	*machine
	out    node.Outbox
	pair   protocol.Pair
	grumps bool // It follows each yes with a Progress.
}

func (b *probeBaiter) list(now protocol.Instant) {
	l := &protocol.Listing{Issued: now, Trust: b.config.Trust.Keys(), Pairs: []protocol.Pair{b.pair}}
	l.Signature = b.config.Signer(now).Sign(l.Statement())
	b.out.Send("A/wallet", l)
	b.out.Send("A/wallet", &protocol.Room{Ledger: "B", Room: 1 << 30, Share: 1 << 30, Prompt: 1 << 30})
}

func (b *probeBaiter) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.WatchListing:
		b.list(now)
	case *protocol.Propose:
		b.out.Send(from, &protocol.Answer{Tag: m.Tag, Room: 1 << 30, Share: 1 << 30})
		if b.grumps {
			b.out.Send(from, &protocol.Progress{Payment: m.Terms.ID(), Refusal: protocol.PriceTooLow})
		}
	}
}

func (b *probeBaiter) Ready(protocol.Instant) node.Effects { return b.out.Take() }

// One connector, with no account on the sender's ledger, lists C to B, and turns the first attempt away. It then lists
// A to B, agrees to the second attempt, and sends a Progress while the wallet's Prepare is on its way.
func TestAConnectorsProgressCannotCrashTheSendersWallet(t *testing.T) {
	bugs.Open(t, 40, bugs.Always)
	for _, grumps := range []bool{false, true} {
		t.Run(fmt.Sprint("progress=", grumps), func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector honest on=(A,C)\nconnector evil on=(C,B)"))
			defer s.close()
			defer func() {
				if r := recover(); r != nil {
					t.Fatalf("a node has crashed: %v\n%s", r, debug.Stack())
				}
			}()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			play("pay warm-up to=B:1\nsettle\nwait 15s")

			evil, wallet := s.named["evil"], s.named["A/wallet"]
			baiter := &probeBaiter{machine: evil, pair: protocol.Pair{From: "C", To: "B", Num: 1, Den: 1, Fee: 1}}
			evil.process.core = baiter
			first := true
			s.listener = func(from *machine, e node.Envelope) {
				r, _ := e.Message.(*protocol.Request)
				if r == nil || from != wallet || !first {
					return
				}
				if m, ok := r.Body.(*protocol.Prepare); ok { // It would read the ID from its own incoming escrow.
					first = false
					s.after(100*ms, func() {
						baiter.pair.From, baiter.grumps = "A", grumps
						baiter.list(s.now)
						baiter.out.Send(wallet.Name, &protocol.Progress{Payment: m.Terms.ID(), Refusal: protocol.NoLiquidity})
						evil.process.roundBy(s.now)
					})
				}
			}
			// The receiver's ledger is further from the sender's wallet than its own.
			play("delay A/wallet B 30ms\npay victim to=B:1\nwait 15s")

			o := s.byKey["victim"]
			t.Log(s.tell(o))
			if o.answer == nil || !o.answer.State.Final() {
				t.Error("the payment has not ended")
			}
		})
	}
}
