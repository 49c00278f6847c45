package send

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestOnlySoManyPaymentsWaitForAPeerToComeBack(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", node.Down{})
	refused, closed := 0, 0
	c.shares.stuck.Size = 2048                                  // So that one sender can fill it.
	for i := range maxHesitating/2 + c.shares.stuck.Size + 10 { // One sender has half the room of those that look again soon.
		if refusal := c.pay("A:0", fmt.Sprint(i), "B:0"); refusal != nil && refusal.Code == string(protocol.Busy) {
			refused++
		}
		c.Round("")
		closed += len(sent[*protocol.Request](c))
	}
	if refused != 10 || closed != 0 {
		t.Errorf("%d were not taken, and %d keys were used up; want only the 10 too many, and none", refused, closed)
	}
	if elsewhere, anothers := c.pay("A:0", "local", "A:1"), c.pay("A:1", "k", "B:0"); elsewhere != nil || anothers != nil {
		t.Errorf("an order to another ledger gets %v, and another sender's %v", elsewhere, anothers)
	}
}

// play answers every question for some time, and returns the first command that the wallet gives its ledger, and when.
func (c *counter) play(d time.Duration, answer func(to string, at time.Duration) protocol.Refusal) (wire.Value, time.Duration) {
	for at := time.Duration(0); at < d; at += 50 * time.Millisecond {
		for _, tag := range slices.Sorted(maps.Keys(c.questions)) {
			if q, open := c.questions[tag]; open {
				c.Step(clock.Add(at), q.to.Name, &protocol.Answer{Tag: tag, Refusal: answer(q.to.Name, at), Room: 1000, Share: 1000})
			}
		}
		c.At(at)
		for _, r := range sent[*protocol.Request](c) {
			if _, read := r.Body.(*protocol.GetBalance); !read {
				return r.Body, at
			}
			c.Step(clock.Add(at), "A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Balance{Available: 1000}})
		}
	}
	return nil, d
}

func TestAnOrderOutlastsAPassingCondition(t *testing.T) {
	for _, party := range []string{"B/wallet", "honest"} {
		for _, why := range []protocol.Refusal{protocol.Busy, protocol.LedgerSlow, protocol.Unavailable, protocol.NoCharter} {
			for _, lasts := range []time.Duration{time.Second, 25 * time.Second, time.Minute} {
				c := newCounter(t)
				c.Market.Peer("B/wallet").Doubt(clock.Add(time.Hour)) // So that it is asked.
				c.pay("A:0", "k", "B:0")                              // It has 30 s.
				command, at := c.play(time.Minute, func(to string, at time.Duration) protocol.Refusal {
					if to == party && at < lasts {
						return why
					}
					return protocol.OK
				})
				void, refused := command.(*protocol.Void)
				if want := min(lasts, defaultDeadline-reserve); refused != (lasts > defaultDeadline) || at < want || at > want+2*time.Second {
					t.Fatalf("%s says %s for %v: after %v the wallet sends %T", party, why, lasts, at, command)
				}
				if refused {
					view, _ := c.Slots.View(&protocol.Escrow{Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided})
					if f := view.Failure; f.By != party || strings.Contains(f.Message, "shortly") || !strings.Contains(f.Message, "new key") {
						t.Errorf("%s says %s for good: the sender is told %+v", party, why, f)
					}
				}
			}
		}
	}
}

func TestAPartyThatFindsALedgerSlowIsSparedTheNextQuestions(t *testing.T) {
	for _, party := range []string{"B/wallet", "honest"} {
		c := newCounter(t)
		c.Market.Peer("B/wallet").Doubt(clock.Add(time.Hour)) // So that it is asked.
		asked := 0
		for i := range 10 {
			c.pay("A:0", fmt.Sprint(i), "B:0")
			for range 3 {
				c.play(time.Millisecond, func(to string, _ time.Duration) protocol.Refusal {
					if to != party {
						return protocol.OK
					}
					asked++
					return protocol.LedgerSlow
				})
			}
		}
		if asked != 1 || len(c.payments) != 10 {
			t.Errorf("%s was asked %d times, and %d payments wait", party, asked, len(c.payments))
		}
	}
}

func TestAnOrderWaitsForAPlaceWhileItsDeadlineAllows(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	p := c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("k")}]
	c.enter(p, pausing)
	c.enter(p, queued)
	c.gate.Park(&p.place)
	c.narrow(0, 0)
	c.admit(p)
	for at := time.Duration(0); p.stage == queued; at += time.Second {
		c.narrow(0, 0)
		if c.At(at); p.stage != queued && (at < defaultDeadline-reserve || p.Failure != failure{protocol.Busy, "A/wallet"}) {
			t.Fatalf("after %v it is %v, for %+v", at, p.stage, p.Failure)
		}
	}
}

func TestAWalletThatComesBackStartsSlowly(t *testing.T) {
	c := newCounter(t)
	c.CaughtUp(1)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1})
	for i := range 2 * admission.Spare {
		c.pay(fmt.Sprint("A:", i%10), fmt.Sprint(i), "B:0")
	}
	if c.Round(""); len(sent[*protocol.Propose](c)) != admission.Spare {
		t.Errorf("it began %d payments at once", len(sent[*protocol.Propose](c)))
	}
}

// A follower that could not resume would send all its orders again, and so keep the wallet full.
func TestAWalletThatIsFullOfOrdersStillReads(t *testing.T) {
	c := newCounter(t)
	for range admission.MaxStarting + 1 {
		c.home.Do(clock, &protocol.Void{}, nil)
	}
	refused := 0
	for range customer.MaxReading/2 + 1 { // One account has half the room.
		c.balance("", func(*client.Error) { refused++ })
	}
	if refused != 1 {
		t.Errorf("%d reads were refused; want only the one too many", refused)
	}
}
