package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// newFarCounter has one connector with plenty of room, a committee, and ledgers that are slow enough to lock in parallel.
func newFarCounter(t *testing.T) *counter {
	c := newCounter(t)
	for name, pairs := range map[string][]protocol.Pair{"B/wallet": nil, "honest": {{From: "A", To: "B", Num: 1, Den: 1, Fee: 5}}} {
		l := &protocol.Listing{Trust: c.Config.Trust.Keys(), Pairs: pairs}
		l.Signature = wallettest.Key(name).Sign(l.Statement())
		c.Round(name, l)
	}
	c.Round("N", &protocol.Charters{Charters: []protocol.Charter{*wallettest.Charter(clock.Add(time.Hour))}})
	c.Round("honest", &protocol.Room{Ledger: "B", Room: 1024, Share: 1024})
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1, Charters: []protocol.Charter{*wallettest.Charter(clock.Add(time.Hour))}})
	return c
}

func (c *counter) order(key string, amount int64, within time.Duration) *payment {
	c.T.Helper()
	o := client.Order{Key: key, Sender: "A:0", Receiver: "B:0", Amount: amount, MaxCost: 2000, Mode: client.Atomic, Deadline: clock.Add(within).Time()}
	if refusal := c.PayFor(nil, o, nil); refusal != nil {
		c.T.Fatal(refusal)
	}
	c.Round("")
	return c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf(key)}]
}

// answerReads plays our ledger's part in the reads that come before Locks, and returns how many Locks then leave.
func (c *counter) answerReads(balance protocol.Amount, latest *protocol.Escrow) int {
	var replies []any
	for tag := range requests[*protocol.GetBalance](c) {
		replies = append(replies, &protocol.Reply{Tag: tag, Body: &protocol.Balance{Available: balance}})
	}
	for tag := range requests[*protocol.Find](c) {
		if latest != nil {
			replies = append(replies, &protocol.Reply{Tag: tag, Body: latest})
		} else {
			replies = append(replies, &protocol.Reply{Tag: tag, Refusal: protocol.NotFound})
		}
	}
	early := len(sent[*protocol.Lock](c))
	c.Round("A/0", replies...)
	return early + len(sent[*protocol.Lock](c))
}

func TestOnlyAYesInDoubtIsAskedFor(t *testing.T) {
	for name, row := range map[string]struct {
		before func(*counter)
		amount int64
		within time.Duration
		asks   bool
	}{
		"it fits":             {func(*counter) {}, 1024, brief, false},
		"it does not":         {func(*counter) {}, 1025, brief, true},
		"we have just sent":   {func(c *counter) { c.order("before", 1012, brief) }, 13, brief, true},
		"the deadline is far": {func(*counter) {}, 10, 2 * longestUnasked, true},
		"it has refused us":   {func(c *counter) { c.Market.Peer("honest").Doubt(clock) }, 10, brief, true},
		"the receiver screens": {func(c *counter) {
			l := &protocol.Listing{Trust: c.Config.Trust.Keys(), Invite: true}
			l.Signature = wallettest.Key("B/wallet").Sign(l.Statement())
			c.Round("B/wallet", l)
		}, 10, brief, true},
		"the sender is doubted": {func(c *counter) { c.shares.doubt(clock, "0") }, 10, brief, true},
	} {
		c := newFarCounter(t)
		row.before(c)
		if p := c.order("k", row.amount, row.within); (p.stage != preparing) != row.asks {
			t.Errorf("when %s, the payment is %v", name, p.stage)
		}
	}
}

func TestALockLeavesOnlyIfTheSendersEscrowWillFollow(t *testing.T) {
	const cost = 15
	restart := func(ago time.Duration) func(*counter) {
		return func(c *counter) { c.first, c.started = false, clock.Add(-ago) }
	}
	keyAt := func(d time.Duration) string { return client.KeyAt(clock.Add(d).Time(), [10]byte{}) }
	for name, row := range map[string]struct {
		before  func(*counter)
		key     string
		balance protocol.Amount
		latest  *protocol.Escrow
		locks   int
	}{
		"all is well":                        {nil, "k", cost, nil, 1},
		"the balance is short":               {nil, "k", cost - 1, nil, 0},
		"another payment counts on it":       {func(c *counter) { c.order("other", 10, brief) }, "k", 2*cost - 1, nil, 0},
		"the key has been used":              {nil, "k", cost, &protocol.Escrow{State: protocol.Executed}, 0},
		"the key's time is to come":          {nil, keyAt(time.Second), cost, nil, 0},
		"the key is older than the process":  {restart(time.Second), keyAt(-2 * time.Second), cost, nil, 0},
		"the key is younger":                 {restart(time.Second), keyAt(0), cost, nil, 1},
		"the last process may have had it":   {restart(time.Second), "k", cost, nil, 0},
		"its deadline shows that it did not": {restart(brief), "k", cost, nil, 1},
	} {
		c := newFarCounter(t)
		if row.before != nil {
			row.before(c)
		}
		c.order(row.key, 10, brief/2)
		if locks := c.answerReads(row.balance, row.latest); locks != row.locks {
			t.Errorf("when %s, %d Locks leave", name, locks)
		}
	}
}

// voidedAs returns what the customer is told once the Void of the last round has committed.
func (c *counter) voidedAs() client.State {
	_, voids := asked[*protocol.Void](c)
	view, _ := c.Slots.View(&protocol.Escrow{Prepare: protocol.Prepare{Slot: voids[0].Slot, Note: voids[0].Note}, State: protocol.Voided})
	return view.State
}

func TestAnOrderWhoseLockHasLeftIsWithdrawnAndNotRefused(t *testing.T) {
	for balance, want := range map[protocol.Amount]client.State{0: client.Refused, 100: client.Refunded} {
		c := newFarCounter(t)
		c.order("k", 10, brief)
		tags, _ := asked[*protocol.Prepare](c)
		locks := c.answerReads(balance, nil)
		c.Round("A/0", &protocol.Reply{Tag: tags[0], Refusal: protocol.InsufficientFunds})
		if withdrawals, got := len(sent[*protocol.Withdraw](c)), c.voidedAs(); withdrawals != locks || got != want {
			t.Errorf("after %d Locks it sends %d withdrawals, and calls the order %s", locks, withdrawals, got)
		}
	}
}

func TestAnOrderThatAnEarlierProcessMayHaveLockedIsNotRefused(t *testing.T) {
	for ago, want := range map[time.Duration]client.State{time.Second: client.Refunded, brief: client.Refused} {
		c := newFarCounter(t)
		c.first, c.started = false, clock.Add(-ago)
		if c.order("too dear", 5000, brief/2); c.voidedAs() != want {
			t.Errorf("%v after a restart, it is %s", ago, c.voidedAs())
		}
	}
}

// Otherwise a customer with money could have a quick ledger lock, while our slow one refuses its escrow as expired.
func TestNoLockLeavesForAnEscrowThatMayComeTooLate(t *testing.T) {
	c := newFarCounter(t)
	c.order("k", 10, c.Home.Ledger.Bounds().Commit)
	if locks := c.answerReads(100, nil); locks > 0 {
		t.Errorf("%d left", locks)
	}
}

func TestASenderWhoseLocksCameToNothingGoesFirst(t *testing.T) {
	c := newFarCounter(t)
	p := c.order("k", 10, brief)
	c.answerReads(100, nil)
	if c.retract(p); c.mayLockAtOnce(p) {
		t.Error("it may do the same again")
	}
}

// A trace works out the escrows' IDs from the note of the void.
func TestAVoidDescribesTheAttemptThatWasMade(t *testing.T) {
	c := newFarCounter(t)
	p := c.order("k", 10, brief)
	made := p.note
	p.Failure = failure{Refusal: protocol.Withdrawn}
	c.enter(p, refunded)
	c.nextSlot(p)
	p.obstacles.add(c.Market.Peer("honest"), lasting, failure{protocol.NoSuchPair, "honest"}) // So the next attempt finds no route.
	c.begin(p)
	c.Round("")
	_, voids := asked[*protocol.Void](c)
	if len(voids) != 1 {
		t.Fatalf("it sent %d voids", len(voids))
	}
	n := slots.Note(&protocol.Escrow{Prepare: protocol.Prepare{Slot: voids[0].Slot, Note: voids[0].Note}, State: protocol.Voided})
	if made.Early == 0 || n.Early != made.Early || n.Nonce != made.Nonce {
		t.Errorf("the attempt was %+v, and the void says %+v", made, n)
	}
}

func TestAFullQueueAtOneConnectorDoesNotEndTheWaitAtAnother(t *testing.T) {
	for _, key := range []string{"k", "l", "m", "n"} { // Where a payment waits first depends on its key.
		c := newFarCounter(t)
		c.Market.Peer("honest").Doubt(clock)
		l := &protocol.Listing{Trust: c.Config.Trust.Keys(), Pairs: []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1}}}
		l.Signature = wallettest.Key("cheap").Sign(l.Statement())
		c.Round("cheap", l)
		o := client.Order{Key: key, Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 2000, Mode: client.Atomic, Deadline: clock.Add(brief).Time()}
		if refusal := c.PayFor(nil, o, nil); refusal != nil {
			t.Fatal(refusal)
		}
		waits := false
		for now := clock; !waits && now < clock.Add(time.Second); now = now.Add(10 * time.Millisecond) {
			for _, e := range c.Ready(now).Send {
				switch m := e.Message.(type) {
				case *protocol.Request:
					if _, read := m.Body.(*protocol.GetBalance); read {
						c.Step(now, "A/0", &protocol.Reply{Tag: m.Tag, Body: &protocol.Balance{Available: 1000}})
					}
				case *protocol.Invite:
					c.Step(now, e.To, &protocol.Answer{Tag: m.Tag})
				case *protocol.Propose:
					answer := &protocol.Answer{Tag: m.Tag, Refusal: protocol.OverLimit, Passing: true, Room: 1024, Share: 1024}
					if m.Until != 0 {
						answer.Refusal = protocol.Busy
					}
					waits = m.Until != 0 && e.To == "honest"
					if !waits {
						c.Step(now, e.To, answer)
					}
				}
			}
		}
		if !waits {
			t.Errorf("%s has not waited at the connector that has room in its queue", key)
		}
	}
}

// The process has caught up long ago, but an earlier one could lock until this one had its term.
func TestAnOrderFromBeforeTheTermIsNotRefused(t *testing.T) {
	for again, want := range map[bool]client.State{false: client.Refused, true: client.Refunded} {
		c := newFarCounter(t)
		if again {
			c.shelf = newShelf(c.shelf.Rows) // Its term follows another process's,
			c.rows, c.shelf.session = c.shelf.store, c.Home.Session
			c.loads, c.takeovers = 0, 0 // and is its first.
			c.shelf.commit()
		}
		c.Serving(true)
		if c.order("too dear", 5000, brief/2); c.voidedAs() != want {
			t.Errorf("it has just taken its term: %v; the order is %s", again, c.voidedAs())
		}
	}
}

func TestNoLockLeavesOnReadsThatOutliveTheirLink(t *testing.T) {
	c := newFarCounter(t)
	c.order("k", 10, brief)
	c.Round("A/0", node.Down{}, &protocol.Leading{Term: 1}, &protocol.Changes{Stream: 2, Live: true, Cursor: 1})
	if reads, locks := len(requests[*protocol.Find](c)), c.answerReads(100, nil); reads != 1 || locks > 0 {
		t.Errorf("%d reads of the slot were repeated, and %d Locks left", reads, locks)
	}
}
