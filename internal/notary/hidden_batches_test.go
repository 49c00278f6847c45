package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
)

// A gathered seal is no roll, so a ledger that was shown only these votes would list n0 as missing.
func TestBatchesThatOneWalletHidesFromAMemberAreNotShownToTheLedgers(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	m.network.Members = append(m.network.Members, config.Member{Name: "crook", Role: config.Wallet, Ledger: "X", Key: keyOf("crook").Public()})
	m.addLedger("X", 1)
	for round := range 80 {
		if m.gather(); round%5 == 0 {
			hidden := m.submit(m.terms(m.now.Add(time.Minute)), true)
			hidden.Gather, hidden.Carrier = true, 1
			for _, name := range m.names[1:] {
				m.send("crook", name, hidden)
			}
		}
		if _, votes, _ := m.senders(100 * time.Millisecond); votes != nil {
			t.Fatalf("in round %d, %v vote to the ledger", round, votes)
		}
	}
}
