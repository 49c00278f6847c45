package send

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/send/blame"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// refuseVoid has the ledger refuse the one Void that the last round sent.
func (c *counter) refuseVoid() {
	c.T.Helper()
	voids := requests[*protocol.Void](c)
	if len(voids) != 1 {
		c.T.Fatalf("it sent %d voids", len(voids))
	}
	for tag := range voids {
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	}
}

func (c *counter) refuseForSpace() {
	c.T.Helper()
	tag, _ := c.agree()
	c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	c.refuseVoid()
}

var spaceOrder = client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 100, MaxCost: 200, Mode: client.Universal}

func TestAnOrderThatTheLedgerHasNoSpaceForGetsAnErrorAndIsForgotten(t *testing.T) {
	c := newCounter(t)
	var told *client.Error
	check := func() {
		t.Helper()
		c.Round("")
		c.refuseForSpace()
		if told == nil || customer.RefusalOf(told) != protocol.DiskFull || len(c.payments) != 0 {
			t.Fatalf("it is told %v, and the wallet keeps %d payments", told, len(c.payments))
		}
	}
	c.PayFor(nil, spaceOrder, func(_ client.Payment, refusal *client.Error) { told = refusal })
	check()

	// Nor is a batch told that such an order was taken.
	inBatch := spaceOrder
	inBatch.Sender, told = "A:1", nil
	c.home.Learn("1")
	c.Take(nil, read(inBatch), func(refused map[int]*client.Error) { told = refused[0] })
	check()
}

func TestAnOrderThatWasTakenEndsOnceThereIsSpace(t *testing.T) {
	c := newCounter(t)
	c.PayFor(nil, spaceOrder, nil)
	c.Round("")
	c.refuseForSpace()
	c.At(voidAgain)
	c.refuseVoid()
	c.At(2 * voidAgain)
	for _, void := range requests[*protocol.Void](c) {
		c.Show(protocol.Escrow{ID: void.On("A"), Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided, Cursor: 1})
		if len(c.payments) == 0 {
			return
		}
	}
	t.Error("it has not ended")
}

// A connector that cannot void its slot must keep the sender's escrow until it expires.
func TestAConnectorIsNotBlamedForALedgerThatHasNoSpace(t *testing.T) {
	for name, test := range map[string]struct {
		excuse            protocol.Refusal
		crowded, unvoided bool
		want              failure
	}{
		"its escrow was refused":      {protocol.DiskFull, true, true, failure{protocol.DiskFull, "B"}},
		"its word is lost":            {protocol.OK, true, true, failure{protocol.DiskFull, "B"}},
		"it had a reason of its own":  {protocol.NoLiquidity, false, true, failure{protocol.DiskFull, "B"}},
		"the ledger does not back it": {protocol.DiskFull, true, false, failure{protocol.Stalled, "honest"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounter(t)
			c.PayFor(nil, spaceOrder, nil)
			c.Round("")
			tag, prepare := c.agree()
			c.Round("A/0", &protocol.Reply{Tag: tag, Body: &protocol.Escrow{Prepare: *prepare, PreparedAt: clock}})
			p := c.attempts[prepare.Terms.ID()]
			if test.excuse != protocol.OK {
				p.pursue()
				p.Quit("honest", test.excuse)
			}
			see := func(out protocol.Sighting) {
				l := &blame.Look{Asked: clock, Sightings: []*protocol.Sighting{{Found: true, PreparedAt: clock}, nil}}
				c.sighted(p, l, 1, &protocol.Reply{Body: &out})
				c.Round("B/0", &protocol.Leading{Term: 1})
				for tag := range requests[*protocol.GetBalance](c) {
					c.Round("B/0", &protocol.Reply{Tag: tag, Body: &protocol.Balance{}})
				}
			}
			see(protocol.Sighting{Now: clock, Crowded: test.crowded, Unvoided: test.unvoided, Payee: "0", Expiry: p.Hops[1].Expiry})
			see(protocol.Sighting{Now: clock.Add(10 * time.Second)}) // A new leader remembers nothing.
			if got := p.cause(); got != test.want || c.Market.Peer("honest").Shunned(clock) != (got.By == "honest") {
				t.Errorf("the payment fails by %+v", got)
			}
		})
	}
}

func TestAnOrderThatGetsAnErrorForSpaceDoesNotUseUpItsKey(t *testing.T) {
	for name, restarted := range map[string]bool{"an earlier process may have locked it": true, "its Lock has left": false} {
		t.Run(name, func(t *testing.T) {
			c := newFarCounter(t)
			if restarted {
				c.first, c.started = false, clock.Add(-time.Second)
			}
			var told []string
			o := client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 2000, Mode: client.Atomic, Deadline: clock.Add(brief / 2).Time()}
			order := func() {
				c.PayFor(nil, o, func(p client.Payment, refusal *client.Error) {
					if refusal != nil {
						told = append(told, refusal.Code)
					} else {
						told = append(told, string(p.State))
					}
				})
				c.Round("")
			}
			order()
			tags, _ := asked[*protocol.Prepare](c)
			if locks := c.answerReads(100, nil); restarted != (locks == 0) {
				t.Fatalf("%d Locks left", locks)
			}
			c.Round("A/0", &protocol.Reply{Tag: tags[0], Refusal: protocol.DiskFull})
			c.refuseVoid()
			c.At(voidAgain)
			want := []string{"refunded"}
			if restarted {
				if len(requests[*protocol.Void](c)) > 0 {
					t.Fatalf("it is told %v, and the wallet goes on voiding its slot", told)
				}
				order()
				for range 2 { // The repeat finds no funds, by a stale read and a fresh one. It must still not be called refused.
					c.answerReads(0, nil)
				}
				want = []string{"disk_full", "refunded"}
			}
			for _, void := range requests[*protocol.Void](c) {
				c.Show(protocol.Escrow{ID: void.On("A"), Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided, Cursor: 2})
			}
			if !slices.Equal(told, want) {
				t.Errorf("it is told %v", told)
			}
		})
	}
}

// A ledger that is short of space takes only a Void with a deadline. The order's key has no time to give for one.
func TestOnlyTheVoidOfAnOrderThatWasTakenHasADeadline(t *testing.T) {
	for _, taken := range []bool{true, false} {
		c := newCounter(t)
		if taken {
			c.PayFor(nil, spaceOrder, nil)
		} else {
			c.PayFor(nil, spaceOrder, func(client.Payment, *client.Error) {})
		}
		c.Round("")
		tag, _ := c.agree()
		c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
		if _, voids := asked[*protocol.Void](c); len(voids) != 1 || (voids[0].Deadline != 0) != taken {
			t.Errorf("taken %v: it sends %+v", taken, voids)
		}
	}
}

// onlyVoid returns the one Void that the last round sent.
func (c *counter) onlyVoid() *protocol.Void {
	c.T.Helper()
	_, voids := asked[*protocol.Void](c)
	if len(voids) != 1 {
		c.T.Fatalf("it sent %d voids", len(voids))
	}
	return voids[0]
}

func TestAnOrderWhoseRowIsOnItsWayDoesNotPassForConfirmed(t *testing.T) {
	for _, level := range []space.Level{space.Ample, space.AtFloor} {
		c := newCounter(t)
		c.Round("B/wallet", node.Down{})
		answer := c.batch(spaceOrder)
		c.At(keepBatchAfter)
		c.find(keepBatchAfter)
		c.shelf.Disk = level
		c.close(c.payments[slots.Key{Sender: "0", Digest: protocol.KeyOf("k")}], failure{Refusal: protocol.NoRoute})
		if c.At(keepBatchAfter); c.onlyVoid().Deadline != 0 {
			t.Fatal("its Void has a deadline before its row is saved")
		}
		c.refuseVoid()
		c.shelf.commit()
		saved := level == space.Ample
		if c.At(2 * voidAgain); (c.onlyVoid().Deadline != 0) != saved {
			t.Fatalf("with its row saved %v, it sends %+v", saved, c.onlyVoid())
		}
		if c.refuseVoid(); *answer == nil || (len(*answer) == 0) != saved || (len(c.payments) == 1) != saved {
			t.Errorf("with its row saved %v, the answer is %v, and the wallet keeps %d payments", saved, *answer, len(c.payments))
		}
	}
}

func TestAnOrderWhoseLocksHaveLeftEndsOnAShortDiskAndNoOtherLocksAtOnce(t *testing.T) {
	c := newFarCounter(t)
	// order returns the tag of a new order's Prepare, and whether its Locks have left without waiting for that.
	order := func(key string) (uint64, bool) {
		o := client.Order{Key: key, Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 2000, Mode: client.Atomic, Deadline: c.now.Add(brief / 2).Time()}
		c.PayFor(nil, o, func(client.Payment, *client.Error) {})
		c.Round("")
		tags, _ := asked[*protocol.Prepare](c)
		return tags[0], c.answerReads(100, nil) > 0
	}
	tag, locked := order("first")
	c.Round("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.DiskFull})
	if void := c.onlyVoid(); !locked || void.Deadline == 0 {
		t.Fatalf("locked %v, it sends %+v", locked, void)
	}

	// Each order that locked at once would be written below the floor, so time alone must not bring that back.
	c.diskFull = c.now.Add(-2 * shortFor)
	if !c.shortOfSpace() {
		t.Error("it would lock at once, with no sign of space")
	}
	(&preparation{sender: c.Sender, ticket: ticket{payment: &payment{visits: 1, attempts: 1}}}).Replied(&protocol.Reply{})
	if c.shortOfSpace() {
		t.Error("it is still short of space after the ledger has made an escrow")
	}
}
