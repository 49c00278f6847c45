package treasury_test

import (
	"testing"

	"example.com/relay/client"
)

func TestAProvidersNumbersDoNotDecideWhatIsBrought(t *testing.T) {
	f := newFirms(t)
	f.answer("A:K-treasury", client.Account{Available: -990_000, Standing: "active"})
	f.pay(client.Payout{Key: "capped", Amount: 1000, MaxCost: 1100}, "paid")
	f.gone(1100)

	f.answer("quotes", client.Quote{Amount: 1000, Cost: 900_000})
	f.pay(client.Payout{Key: "open", Amount: 1000}, "too_expensive")
	f.pay(client.Payout{Key: "unpriced", To: "C:1", Amount: 1000}, "malformed")
	f.gone(1100)

	f.answer("quotes", nil)
	f.pay(client.Payout{Key: "open", Amount: 1000}, "paid")
	f.pay(client.Payout{Key: "at home", To: "A:1", Amount: 1000}, "paid")
	f.gone(1100 + 1010 + 1010)
}

func TestRepeatsGiveAProviderNoMoreThanTheLimits(t *testing.T) {
	for _, says := range []string{"not_found", "unavailable"} {
		f := newFirms(t)
		f.restore()
		f.answer("repeats", no(says))
		f.answer("payments", no("unavailable"))
		for round := range 6 {
			f.pay(client.Payout{Key: "one", Amount: 1000, MaxCost: 1100}, "unavailable")
			f.pay(client.Payout{Key: client.KeyAt(f.history[0].SettledAt.Time(), [10]byte{}), Amount: 1000, MaxCost: 1100}, "unavailable")
			f.gone(2200)
			if f.waiting = 0; round%2 == 0 { // It gives back what might pass for either one's money.
				f.waiting = 1100
				f.honestly("sweeps", client.Order{})
			}
		}
	}
}

func TestAPayoutWhoseMoneyWasSweptBackBringsItAgain(t *testing.T) {
	f := newFirms(t)
	both := []client.Payout{{Key: "one", Amount: 1000}, {Key: "other", Amount: 5000, MaxCost: 5000}}
	f.answer("payments", no("busy"))
	for range 3 {
		for _, p := range append(both, both...) {
			f.pay(p, "unavailable")
		}
		f.gone(6010)
		f.sweepNow()
		f.gone(0)
	}
	f.answer("payments", nil)
	f.pay(both[1], "paid")
	f.pay(both[0], "paid")
	f.sweepNow()
	f.gone(6000)
}

func TestAPayoutLeavesAnothersMoney(t *testing.T) {
	f := newFirms(t)
	f.answer("payments", no("unavailable"))
	f.pay(client.Payout{Key: "first", Amount: 5000, MaxCost: 5000}, "unavailable")
	f.answer("payments", nil)
	f.pay(client.Payout{Key: "second", Amount: 1000, MaxCost: 1000}, "paid")
	if f.waiting != 5000 {
		t.Errorf("%d is left of the first one's 5000", f.waiting)
	}
}

func TestAKeyThatMayHavePaidIsNeverRefused(t *testing.T) {
	f, p := newFirms(t), client.Payout{Key: "k", Amount: 1000}
	f.pay(p, "paid")
	f.answer("quotes", no("no_liquidity"))
	// After not_found, the first order may still be on its way to the wallet.
	for _, code := range []string{"unavailable", "busy", "disk_full", "unauthenticated", "unknown_account", "archived", "malformed", "not_found"} {
		f.answer("repeats", no(code))
		f.pay(p, "unavailable")
	}
	f.pay(client.Payout{Key: "new", Amount: 1000}, "no_liquidity")
	delete(f.settings.Connector.Treasury, "A")
	f.pay(p, "unavailable")
	f.gone(1010)
}

func TestALostPayoutIsPutBackWhateverItsPriceIsNow(t *testing.T) {
	for _, percent := range []int64{50, 98, 102, 200} {
		f, p := newFirms(t), client.Payout{Key: "k", Amount: 1000}
		f.pay(p, "paid")
		f.restore()
		f.percent = percent
		f.pay(p, "paid")
		f.sweepNow()
		f.gone(1000)
	}
}

func TestLostPayoutsArePutBackThoughOneTakesAnothersMoney(t *testing.T) {
	f := newFirms(t)
	small, large := client.Payout{Key: "a", Amount: 300, MaxCost: 300}, client.Payout{Key: "b", Amount: 1000, MaxCost: 1000}
	f.pay(small, "paid")
	f.pay(large, "paid")
	f.restore()
	f.pay(large, "unavailable")
	f.sweepNow()
	f.pay(small, "paid")
	f.sweepNow()
	f.pay(large, "paid")
	f.gone(1300)
}

func TestNoMoneyIsBroughtToAFrozenTreasuryAccount(t *testing.T) {
	f := newFirms(t)
	f.answer("A:K-treasury", client.Account{Standing: "frozen"})
	f.pay(client.Payout{Key: "k", Amount: 5}, "frozen")
	f.gone(0)
}

func TestAFreezeInMidCallHoldsOnePayoutsMoneyUntilItIsLifted(t *testing.T) {
	f, p := newFirms(t), client.Payout{Key: "k", Amount: 1000, MaxCost: 1000}
	f.moved = func() {
		f.answers["A:K-treasury"], f.answers["payments"] = client.Account{Standing: "frozen"}, no("unavailable")
	}
	f.pay(p, "unavailable")
	f.pay(p, "unavailable")
	f.pay(client.Payout{Key: "next", Amount: 1000}, "frozen")
	f.gone(1000)
	clear(f.answers)
	f.sweepNow()
	f.gone(0)
}

func TestARebalanceGoesOnlyToAnAccountThatCanBeSwept(t *testing.T) {
	f := newFirms(t)
	for _, to := range []string{"B:K", "B:K-treasury"} {
		f.answer("B:K-treasury", client.Account{Standing: "frozen"})
		f.pay(client.Payout{Key: "k", To: to, Amount: 1000}, "frozen")
		f.answer("B:K-treasury", no("unauthenticated")) // It was closed, and may have another holder.
		f.pay(client.Payout{Key: "k", To: to, Amount: 1000}, "unsupported")
	}
	f.gone(0)
	f.answer("B:K-treasury", nil)
	f.pay(client.Payout{Key: "k", To: "B:K", Amount: 1000}, "paid")
	f.answer("B:K-treasury", no("unauthenticated"))
	f.pay(client.Payout{Key: "k", To: "B:K", Amount: 1000}, "paid")
}
