package restore

import (
	"testing"

	"example.com/relay/protocol"
)

func TestOnlyABreakThatMayBeACustomersPaymentHidesAKey(t *testing.T) {
	for b, want := range map[protocol.Break]bool{
		{Kind: protocol.Unpaid, Payer: "ada", Payee: "fx"}:               true,
		{Kind: protocol.Untraced, Payee: "fx"}:                           true,
		{Kind: protocol.Unpaid, Payer: "ada", Payee: "fx", Closed: true}: false,
		{Kind: protocol.Unpaid, Payer: "fx", Payee: "other"}:             false,
		{Kind: protocol.Untraced, Payer: "fx"}:                           false,
		{Kind: protocol.Blocked, Payer: "ada", Payee: "fx"}:              false,
	} {
		if got := HidesKey(&b, func(b *protocol.Break) bool { return b.Payer != "fx" }); got != want {
			t.Errorf("%+v: %v", b, got)
		}
	}
}

func TestNoBreakOfAConnectorsIsVouched(t *testing.T) {
	for kind := range protocol.Blocked + 1 {
		if Vouched(&protocol.Break{Kind: kind, By: "fx"}, "A/wallet") {
			t.Errorf("a connector's %s break is vouched", kind)
		}
	}
	if !Vouched(&protocol.Break{Kind: protocol.Blocked, By: "A/wallet"}, "A/wallet") {
		t.Error("the wallet's own is not")
	}
}
