package openpayments_test

import (
	"slices"
	"testing"

	"example.com/relay/client"
)

func TestARestoreKeepsTheFeesThatWereConfirmedAfterAnOldTheft(t *testing.T) {
	c := newApp(t)
	local, abroad := client.Tariff{To: "A", Fixed: 2}, client.Tariff{Fixed: 50, BasisPoints: 100}
	if err := c.Wallet("A").SetTariffs(t.Context(), []client.Tariff{abroad, local}); err != nil {
		t.Fatal(err)
	}
	c.revokeKey(false)
	c.confirm("A", "fees")
	c.restore("A", c.Backup("A/0"), nil)
	if slices.Contains(c.suspended("A"), "fees") {
		t.Error("the fees wait for the provider's word again")
	}
	local.Fixed = 3
	if all, err := c.Wallet("A").SetTariff(t.Context(), local); err != nil || len(all) != 2 || !slices.Contains(all, abroad) || !slices.Contains(all, local) {
		t.Errorf("a repeat of one lost change leaves %+v, and gets %v", all, err)
	}
	c.revokeKey(false)
	if !slices.Contains(c.suspended("A"), "fees") {
		t.Error("the fees stand after a second theft")
	}
}
