package send

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A spell is a time for which a party is unwell in some way. It gives that as its refusal, unless it is one of those below.
type spell struct {
	how      protocol.Refusal
	from, to time.Duration
}

const (
	isFull   protocol.Refusal = "full"
	isPaused protocol.Refusal = "paused"
	isDown   protocol.Refusal = "down"
	forEver                   = time.Hour
)

func (s spell) at(t time.Duration) protocol.Refusal {
	if s.from <= t && t < s.to {
		return s.how
	}
	return protocol.OK
}

// spells has each way of being unwell at three times, so that any two spells can begin and end in either order, or together.
func spells(ways ...protocol.Refusal) []spell {
	all := []spell{{}}
	for _, how := range ways {
		all = append(all, spell{how, 0, 3 * time.Second}, spell{how, 0, 6 * time.Second}, spell{how, time.Second, 5 * time.Second})
	}
	return all
}

// endure plays an order whose best route is by "honest" and then "1", with "cheap" as a dearer rival if that has a spell.
// It returns the first command that the wallet gives its ledger, and when.
func endure(t *testing.T, unwell map[string]spell, lastAnswersFirst bool) (*payment, wire.Value, time.Duration) {
	c := newCounter(t)
	c.Counter.Reload(func(d *config.Directory) {
		d.Ledgers = append(d.Ledgers, config.Ledger{ID: "M", CommitMS: 100})
		d.Members = append(d.Members, config.Member{Name: "M/0", Role: config.Replica, Key: wallettest.Key("M/0").Public(), Ledger: "M"})
	})
	c.List("honest", protocol.Pair{From: "A", To: "M", Num: 1, Den: 1, Fee: 1})
	c.List("1", protocol.Pair{From: "M", To: "B", Num: 1, Den: 1, Fee: 1})
	if c.List("cheap"); unwell["cheap"].how != protocol.OK {
		c.List("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 5})
	}
	c.Market.Peer("B/wallet").Doubt(clock.Add(time.Hour)) // So that it is asked.
	c.pay("A:0", "k", "B:0")
	p, parties := c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("k")}], slices.Sorted(maps.Keys(unwell))
	const tick = 50 * time.Millisecond
	waitsUntil := map[uint64]protocol.Instant{}
	for at := time.Duration(0); at < time.Minute; at += tick {
		now := clock.Add(at)
		for _, name := range parties {
			if s := unwell[name]; s.how == isDown && at == s.from {
				c.Step(now, name, node.Down{})
			} else if (s.how == isDown || s.how == isPaused) && at == s.to {
				c.Step(now, name, c.Market.Peer(name).Listing())
			}
		}
		tags := slices.Sorted(maps.Keys(c.questions))
		if lastAnswersFirst {
			slices.Reverse(tags)
		}
		for _, tag := range tags {
			q, open := c.questions[tag]
			if !open {
				continue
			}
			answer := &protocol.Answer{Tag: tag, Refusal: unwell[q.to.Name].at(at), Room: 1000, Share: 1000}
			if answer.Refusal == isPaused || answer.Refusal == isDown || answer.Refusal == isFull && now < waitsUntil[tag] {
				continue
			} else if answer.Refusal == isFull {
				answer.Refusal, answer.Passing = protocol.OverLimit, true
			}
			c.Step(now, q.to.Name, answer)
		}
		c.At(at)
		for _, m := range sent[*protocol.Propose](c) {
			waitsUntil[m.Tag] = m.Until
		}
		for _, r := range sent[*protocol.Request](c) {
			if _, read := r.Body.(*protocol.GetBalance); !read {
				return p, r.Body, at
			}
			c.Step(now, "A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Balance{Available: 1000}})
		}
	}
	return p, nil, time.Minute
}

// mixes calls a test with each mix of passing spells at a route's two connectors and its receiver's wallet. It takes all, or a sample.
func mixes(all bool, test func(first, second, receiver spell, lastAnswersFirst bool)) {
	n, connectors := 0, spells(isFull, isPaused, isDown, protocol.LedgerSlow, protocol.Busy)
	for _, first := range connectors {
		for _, second := range connectors {
			for _, receiver := range spells(isPaused, isDown, protocol.LedgerSlow, protocol.Busy) {
				for _, lastAnswersFirst := range []bool{false, true} {
					if n++; n%67 == 0 || all {
						test(first, second, receiver, lastAnswersFirst)
					}
				}
			}
		}
	}
}

func TestAWaitingOrderGoesOnWhenItsCausesHavePassedInAnyMixAndOrder(t *testing.T) {
	slow.Medium(t)
	for _, rival := range []protocol.Refusal{protocol.OK, protocol.OverLimit, isDown, isFull} {
		t.Run(fmt.Sprintf("its rival is %q for ever", rival), func(t *testing.T) {
			t.Parallel()
			soon := waitTime/4 + answerTime // A pause,
			if rival == isFull {
				soon += longestTurn // or a turn at the rival.
			}
			mixes(slow.Wanted(), func(first, second, receiver spell, lastAnswersFirst bool) {
				unwell := map[string]spell{"honest": first, "1": second, "B/wallet": receiver, "cheap": {rival, 0, forEver}}
				p, command, at := endure(t, unwell, lastAnswersFirst)
				if _, locks := command.(*protocol.Prepare); !locks || at > max(first.to, second.to, receiver.to)+soon {
					t.Errorf("with %v (the last answers first: %v), it sends %T after %v: %+v", unwell, lastAnswersFirst, command, at, p.Failure)
				}
			})
		})
	}
}

func TestAnOrderThatIsRefusedForGoodSaysSoWhateverElseHasPassed(t *testing.T) {
	mixes(slow.Wanted(), func(first, second, receiver spell, lastAnswersFirst bool) {
		if first.how != protocol.OK && second.how != protocol.OK {
			return
		}
		unwell, refuser := map[string]spell{"honest": first, "1": second, "B/wallet": receiver}, "1"
		if first.how == protocol.OK {
			refuser = "honest"
		}
		unwell[refuser] = spell{protocol.NoSuchPair, 0, forEver}
		p, command, at := endure(t, unwell, lastAnswersFirst)
		if _, ends := command.(*protocol.Void); !ends || p.Failure != (failure{protocol.NoSuchPair, refuser}) || at > max(first.to, second.to, receiver.to)+waitTime/2 {
			t.Errorf("with %v (the last answers first: %v), it sends %T after %v: %+v", unwell, lastAnswersFirst, command, at, p.Failure)
		}
	})
}
