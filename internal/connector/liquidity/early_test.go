package liquidity

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestUnbackedEscrowsHaveShares(t *testing.T) {
	const money, now = 1 << 20, 1e15
	var e Early
	free := protocol.Amount(money)
	fill := func(origin string, amount protocol.Amount) (advances []*Advance) {
		for a := e.Advance(now, origin, amount, time.Second, free, money); a != nil; a = e.Advance(now, origin, amount, time.Second, free, money) {
			advances, free = append(advances, a), free-amount
		}
		return advances
	}
	first := fill("first", money/16)
	for i := range 10 {
		fill(fmt.Sprint(i), money/16)
	}
	if len(first) != 4 || free != money/2 {
		t.Errorf("one origin got %d sixteenths, and all together left %d", len(first), free)
	}
	e, free = Early{}, money
	if n := len(fill("dust", 1)); n > 6000 {
		t.Errorf("one origin got %d escrows of dust", n)
	}
}

// A customer can have its payments declined, and must not be able to spend its wallet's allowance so.
func TestASlowLedgersAbortsCostItsWalletNothing(t *testing.T) {
	const money, commit = 1000, 400 * time.Millisecond
	var e Early
	now := protocol.Instant(1e15)
	for i := range 1000 {
		a := e.Advance(now, "wallet", money/4, time.Second, money, money)
		if a == nil {
			t.Fatalf("the allowance ran out after %d", i)
		}
		a.Back(now.Add(commit), now.Add(10*time.Millisecond))
		now = now.Add(commit + 20*time.Millisecond)
		a.End(now, false)
	}
}

func TestAnOutageEmptiesNoAllowance(t *testing.T) {
	var e Early
	now := protocol.Instant(1e15)
	a := e.Advance(now, "W", 200, time.Second, 1000, 1000)
	a.Until(now.Add(10 * time.Second))
	now = now.Add(3 * time.Hour)
	if a.End(now, false); e.Advance(now, "W", 200, time.Second, 1000, 1000) == nil {
		t.Error("the wallet pays for the hours in which its committee could not abort")
	}
}
