package book

import (
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

func TestCustomersWhoFillTheirRoomLeaveSomeForTheRest(t *testing.T) {
	s, err := store.Open(vfs.Default, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	wallet := protocol.PublicKey{1}
	b, err := New("L", &config.LedgerSettings{Customers: 100, CustomerBalance: 1 << 20, CustomerOwner: wallet}, s)
	if err != nil {
		t.Fatal(err)
	}
	route := protocol.Route{Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)}
	for customer := range 100 {
		held := 0
		for refusal := protocol.OK; refusal != protocol.OverLimit; held++ {
			slot := protocol.Slot{Payer: strconv.Itoa(customer), Key: protocol.KeyOf(strconv.Itoa(held))}
			p := &protocol.Prepare{Slot: slot, Payee: "9", Amount: 1, Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 1, Route: route}
			if refusal = b.Apply(&Command{Caller: wallet, Body: p}).Refusal; refusal != protocol.OK && refusal != protocol.OverLimit {
				t.Fatal(refusal)
			}
		}
		if least := max(35_000>>customer, 64); held < least || held > 2*least+64 {
			t.Errorf("customer %d could hold %d escrows, and should about %d", customer, held, least)
		}
	}
}
