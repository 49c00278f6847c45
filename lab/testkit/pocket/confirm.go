package pocket

// LiftHalt is the provider's word, after a restore, that money may leave its accounts again. It waits for the wallet to ask for that.
func (n *Network) LiftHalt(ledger string) {
	n.Helper()
	n.Eventually("the halt", func() bool {
		list, _ := n.Wallet(ledger).Suspended(n.Context(), "")
		return len(list) > 0 && list[0].ID == "freezes"
	})
	_, err := n.Wallet(ledger).Confirm(n.Context(), "freezes")
	n.Check(err)
}
