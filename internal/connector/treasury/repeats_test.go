package treasury_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/relay/client"
)

func TestAPayoutOfNearlyAllTheMoneyIsPutBack(t *testing.T) {
	for _, atFirst := range []int64{capital, 10, 0} {
		f, p := newFirms(t), client.Payout{Key: "k", Amount: 920_000}
		f.pay(p, "paid")
		f.restore()
		if atFirst < capital {
			f.money = atFirst
			f.pay(p, "unavailable")
			f.money += capital - atFirst
		}
		f.pay(p, "paid")
		f.sweepNow()
		f.gone(920_000)
	}
}

func TestANewPayoutWaitsForTheMoneyThatALostOneHasTaken(t *testing.T) {
	f := newFirms(t)
	lost, fresh := client.Payout{Key: "lost", Amount: 50_000}, client.Payout{Key: "new", Amount: 100_000}
	f.pay(lost, "paid")
	f.restore()
	for range 2 {
		f.pay(fresh, "unavailable")
		f.sweepNow()
		f.gone(101_000)
	}
	f.pay(lost, "paid")
	f.pay(fresh, "paid")
	f.sweepNow()
	f.gone(150_000)
}

func TestMoneyThatWasBroughtOnlyForARestoreLeavesNoDoubt(t *testing.T) {
	f, p := newFirms(t), client.Payout{Key: "k", Amount: 1000}
	f.restore()
	f.answer("repeats", no("unavailable"))
	f.pay(p, "unavailable")
	f.answer("repeats", nil)
	f.answer("quotes", no("unknown_account"))
	f.pay(p, "unknown_account")

	// An order that spends the same money makes no transfer, and may be on its way all the same.
	f.answer("quotes", nil)
	f.answer("payments", no("unavailable"))
	f.pay(p, "unavailable")
	f.gone(1100)
	f.answer("quotes", no("unknown_account"))
	f.pay(p, "unavailable")
	f.sweepNow()
	f.gone(0)
}

func TestAPayoutWithAPlainKeyIsPaidThoughItsSweepIsBeyondTheHorizon(t *testing.T) {
	f, p := newFirms(t), client.Payout{Key: "k", Amount: 1000}
	f.answer("payments", no("unavailable"))
	f.pay(p, "unavailable")
	f.sweepNow()
	f.floor = f.history[1].SettledAt + 1e9
	f.answer("payments", nil)
	f.pay(p, "paid")
}

func TestAQuoteIsRefusedAsItsPayoutWouldBe(t *testing.T) {
	f := newFirms(t)
	f.percent = 111
	for p, want := range map[client.Payout]string{
		{From: "A", To: "B:1", Amount: 1000}:                "too_expensive",
		{From: "A", To: "C:1", Amount: 1000}:                "malformed",
		{From: "A", To: "C:1", Amount: 1000, MaxCost: 1200}: "",
	} {
		_, err := f.Quote(t.Context(), p, f)
		got := ""
		if refusal, refused := errors.AsType[*client.Error](err); refused {
			got = refusal.Code
		}
		if got != want {
			t.Errorf("%+v gets %v, and not %q", p, err, want)
		}
	}
}

// The provider changes its answers, keeps or gives back any part of the money, and the connector is short at times.
func TestNoMixOfAnswersGivesAProviderMoreThanTheLimits(t *testing.T) {
	f, r := newFirms(t), rand.New(rand.NewPCG(1, 2))
	payouts := []client.Payout{{Key: "open", Amount: 1000}, {Key: "capped", Amount: 500, MaxCost: 700}}
	f.answer("payments", no("unavailable"))
	for range 10 {
		f.restore()
		for range 25 {
			f.answer("repeats", no([]string{"not_found", "unavailable"}[r.IntN(2)]))
			f.percent = 50 + r.Int64N(70)
			busy := r.Int64N(2) * (f.money - r.Int64N(600))
			f.money -= busy
			p := payouts[r.IntN(2)]
			p.From, p.To = "A", "B:1"
			_, _ = f.Pay(t.Context(), p, f) // Any refusal will do.
			if f.money += busy; capital-f.money > 1100+700 {
				t.Fatalf("the provider has %d", capital-f.money)
			}
			if f.waiting = r.Int64N(capital - f.money + 1); r.IntN(2) == 0 {
				f.honestly("sweeps", client.Order{})
			}
		}
	}
}
