package openpayments_test

import (
	"bytes"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// Both nodes restart, so the second has only its disk.
func TestARotationStaysIfTheWalletsOtherNodeServesAfterARestore(t *testing.T) {
	slow.Medium(t)
	n := pocket.NewPaired(t, local.Options{AutoAccept: true, OpenPayments: true})
	serves := func(ledger string) {
		n.Eventually("a wallet to serve", func() bool { _, err := n.Wallet(ledger).Suspended(t.Context(), ""); return err == nil })
	}
	for _, ledger := range []string{"A", "B"} { // The URLs of Open Payments are the first node's.
		n.Stop(ledger + "/wallet/2")
		serves(ledger)
	}
	api := func(wallet string) string { return n.Local.Directory.Member(wallet).API + "/op" }
	c := app{Network: n, a: api("A/wallet"), b: api("B/wallet")}.as("B:8")
	first := c.spender(nil)
	backup := c.Backup("A/0")
	second := c.manage("POST", first).want(200)
	c.spent(second).want(200)

	c.Start("A/wallet/2")
	latest := func(name string) (record []byte) {
		config := c.Nodes[name].Config
		all, err := auth.OpenRotations(c.Backup(name), config.Resolve(config.Data)).Read(t.Context(), func([]byte) bool { return true })
		if c.Check(err); len(all) > 0 {
			record = all[len(all)-1]
		}
		return record
	}
	c.Eventually("the standby to have the rotation on its disk", func() bool { return bytes.Equal(latest("A/wallet/2"), latest("A/wallet")) })
	c.Stop("A/wallet/2")
	c.Stop("A/wallet")
	c.Stop("A/0")
	c.Restore("A/0", backup)
	c.Start("A/0")
	c.Start("A/wallet/2")
	serves("A")
	c.confirmAll("A")
	c.Stop("A/wallet/2")
	c.Start("A/wallet")
	serves("A")
	c.spent(first).want(401)
	c.spent(second).want(200)
}
