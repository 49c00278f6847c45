package book

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// Members and customers each take all that they can, in either order. The argument for reserved claims rests on the total.
func TestNoCrowdTakesTheCustomersPartOrPassesTheBound(t *testing.T) {
	const crowd = 400
	wallet, expiry := protocol.PublicKey{0xff, 0xff, 0xff}, protocol.Instant(0).Add(time.Minute)
	genesis := &config.LedgerSettings{Customers: crowd, CustomerBalance: MaxDue, CustomerOwner: wallet}
	var members, customers []string
	for i := range crowd {
		members, customers = append(members, fmt.Sprint("m", i)), append(customers, fmt.Sprint(i))
		genesis.Accounts = append(genesis.Accounts, config.Account{Name: members[i], Owner: protocol.PublicKey{1, byte(i), byte(i >> 8)}, Balance: MaxDue})
	}
	for _, membersFirst := range []bool{true, false} {
		s, err := store.Open(vfs.NewMem(), "state")
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		b, err := New("L", genesis, s)
		if err != nil {
			t.Fatal(err)
		}
		b.NameWallet(wallet)
		slots := 0
		fill := func(payers []string) (taken int) {
			for _, payer := range payers {
				for ; ; taken++ {
					slots++
					p := &protocol.Prepare{
						Slot: protocol.Slot{Payer: payer, Key: protocol.KeyOf(fmt.Sprint(slots))}, Payee: "m0", Amount: 1,
						Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: expiry,
					}
					if b.Apply(&Command{Caller: b.Holders(payer).Owner, Body: p}).Refusal != protocol.OK {
						break
					}
				}
			}
			return taken
		}
		byMembers := 0
		if membersFirst {
			byMembers = fill(members)
		}
		byCustomers := fill(customers)
		byMembers += fill(members)
		if byCustomers < keptForWallet || byMembers+byCustomers > 10_240 {
			t.Errorf("members hold %d, and customers %d", byMembers, byCustomers)
		}
	}
}
