package send

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
)

// newSlowCounter has a cheap connector with a long gap, and a dearer one with a short gap. B's bounds add 100 ms.
func newSlowCounter(t *testing.T, gap time.Duration) *counter {
	c := newCounter(t)
	c.List("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 1, Gap: gap})
	c.List("honest", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 5, Gap: 5 * time.Second})
	return c
}

func TestALockIsQuotedAndCapped(t *testing.T) {
	for _, row := range []struct {
		maxLock, maxCost, lock int64
		answer                 string
	}{
		{0, 20, 5100, "honest"},
		{240_100, 20, 240_100, "cheap"},
		{240_099, 20, 5100, "honest"},
		{5099, 20, 0, "lock_too_long"},
		{0, 11, 0, "lock_too_long"},
		{0, 10, 0, "too_expensive"},
		{-1, 20, 0, "malformed"},
		{1 << 62, 20, 0, "malformed"},
	} {
		c := newSlowCounter(t, 4*time.Minute)
		o := client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: row.maxCost, MaxLockMS: row.maxLock, Mode: client.Universal}
		q, refusal := c.Quote(o)
		if refusal != nil {
			if refusal.Code != row.answer {
				t.Errorf("%+v: refused as %s", row, refusal.Code)
			}
			continue
		}
		c.PayFor(nil, o, nil)
		_, prepare := c.agree()
		lock := prepare.Expiry.Sub(prepare.Terms.Deadline).Milliseconds()
		if prepare.Payee != row.answer || lock != row.lock || q.LockMS != lock || q.MaxLockMS < lock {
			t.Errorf("%+v: it quotes %+v, and pays %s with a lock of %d ms", row, q, prepare.Payee, lock)
		}
		o.MaxLockMS++
		if refusal := c.PayFor(nil, o, nil); refusal == nil || refusal.Code != string(protocol.KeyReused) {
			t.Errorf("%+v: the same key with another limit gets %v", row, refusal)
		}
	}
}

func TestTheCapOnALockOutlivesAnAttemptAndARestart(t *testing.T) {
	for _, byOrder := range []bool{false, true} {
		before, o := newSlowCounter(t, time.Minute), client.Order{Key: "k", Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Mode: client.Universal}
		if byOrder {
			o.MaxLockMS = 10_000
		} else {
			before.config.Wallet.MaxLock.Duration = 10 * time.Second
		}
		before.PayFor(nil, o, nil)
		_, first := before.agree()

		c := newSlowCounter(t, time.Minute) // Its own limit would allow the cheap connector.
		c.Show(protocol.Escrow{Prepare: *first})
		if refusal := c.PayFor(nil, o, nil); refusal != nil {
			t.Errorf("the repeated order gets %v", refusal)
		}
		p := c.attempts[first.Terms.ID()]
		c.enter(p, refunded)
		c.nextSlot(p)
		c.begin(p)
		_, second := c.agree()
		if n, err := notes.Read(second.Note); err != nil || second.Attempt != 1 || second.Payee != "honest" || n.MaxLock != 10*time.Second {
			t.Errorf("attempt %d pays %s, with a limit of %v (%v)", second.Attempt, second.Payee, n.MaxLock, err)
		}
	}
}
