package send

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/send/blame"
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
