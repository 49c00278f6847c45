package treasury_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/connector/treasury"
	"example.com/relay/lab/bugs"
)

func TestALostPayoutsRepeatFreesTheNewOneAfterARestart(t *testing.T) {
	bugs.Open(t, 7720, bugs.Always)
	f := newFirms(t)
	lost, fresh := client.Payout{Key: "lost", Amount: 50_000}, client.Payout{Key: "new", Amount: 100_000}
	f.pay(lost, "paid")
	f.restore()
	f.pay(fresh, "unavailable")
	f.Keeper = &treasury.Keeper{Config: f.Config}
	f.pay(lost, "paid")
	f.pay(fresh, "paid")
}
