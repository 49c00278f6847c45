package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// restartUnread is the next process, whose stream has begun before its rows have come.
func (c *counter) restartUnread() *counter {
	next, shelf := wallettest.New(c.T), &shelf{Rows: c.shelf.Rows}
	shelf.session, shelf.store = next.Home.Session, state.New(statetest.Settings, shelf, new(node.Outbox))
	shelf.store.SetTime(clock)
	s := New(next.Config, &next.Out, next.Home, next.Ledgers, next.Market, shelf.store)
	s.SetTime(clock)
	s.CaughtUp(0)
	next.Part, next.Lost, next.Followed = s, s.Lost, s.Followed
	next.Round("")
	return &counter{next, s, shelf}
}

// handBack refunds an attempt, with its receiver's word and the last ledger's that another is safe.
func (c *counter) handBack(attempt *protocol.Prepare) {
	c.Changed(&protocol.Escrow{Prepare: *attempt, State: protocol.Refunded, PreparedAt: clock, SettledAt: clock})
	p := c.attempts[attempt.Terms.ID()]
	p.outcome, p.unpaid = protocol.Withdrawn, true
	c.reconsider(p)
}

// nextAttempt has everybody say yes for a while, and returns the first hop that the wallet asks for, or nil.
func (c *counter) nextAttempt() *protocol.Prepare {
	for range 40 {
		now := c.now.Add(50 * time.Millisecond)
		for tag, q := range c.questions {
			c.Step(now, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
		}
		c.At(now.Sub(clock))
		for _, r := range sent[*protocol.Request](c) {
			switch m := r.Body.(type) {
			case *protocol.Prepare:
				return m
			case *protocol.GetBalance:
				c.Step(now, "A/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Balance{Available: 1000}})
			}
		}
	}
	return nil
}

func TestARetryDuringAStartWaitsForTheListsAndBearsItsHoldersMark(t *testing.T) {
	c := newCounter(t)
	c.write(func(t *state.Tx) { holders.Begin(t, "0", 0, 2) })
	c.chooseConnectors(client.List{Refuse: []string{"cheap"}})
	c.pay("A:0", "rent", "B:0")
	_, first := c.agree()

	c = c.restartUnread()
	c.List("cheap", free)
	c.handBack(first)
	if early := c.nextAttempt(); early != nil {
		t.Fatalf("before it has read its rows, it pays %s", early.Payee)
	}
	c.shelf.commit()
	second := c.nextAttempt()
	if second == nil || second.Payee != "honest" || second.Attempt != 1 {
		t.Fatalf("once it has, its attempt is %+v", second)
	}
	for _, p := range c.payments {
		if !holders.HasMark(p.Nonce) || !holders.Marked(c.rows.Peek(), "0", p.Nonce) || second.Terms == first.Terms {
			t.Errorf("the attempt is not marked as its holder's, or is not fresh: %v", p.Nonce)
		}
	}
}
