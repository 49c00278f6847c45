package openpayments

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
)

// Two grants raced for one quote under an earlier release, which counted it against both.
func TestAnUpgradeDoesNotCountASharedPaymentAgain(t *testing.T) {
	store, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer store.close()
	s := &Server{store: store}
	loser := &grant{head: head{Kind: grants, ID: recordID("1", time.Now(), "loser")}, Acts: 2, Spent: spending{Used: true, Debit: 40}}
	won := &outgoing{head: head{Kind: outgoingPayments, ID: recordID("1", time.Now(), "quote")}, Grant: "winner", State: client.Paid}
	if err := store.do(func(t *tx) error { t.put(loser); t.put(won); return nil }); err != nil {
		t.Fatal(err)
	}
	inAct := &outgoing{head: won.head, price: price{Debit: amount{Value: 40}}, Grant: loser.ID, State: client.Paid}
	for _, inherited := range []bool{true, false} { // The upgrade, and then a restore.
		if err := s.recount(t.Context(), loser, inAct, inherited); err != nil {
			t.Fatal(err)
		}
		if g, _ := load[grant](store, grants, loser.ID); g.Spent.Debit != 40 {
			t.Fatalf("the grant has spent %d", g.Spent.Debit)
		}
	}
}

func TestAPaymentThatIsFoundLateCountsInItsOwnPeriod(t *testing.T) {
	store, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	defer store.close()
	g := &grant{head: head{Kind: grants, ID: recordID("1", time.Now(), "grant")}, Spent: spending{Period: 1, Used: true, Debit: 10}}
	p := &outgoing{head: head{Kind: outgoingPayments, ID: recordID("1", time.Now(), "quote")}, price: price{Debit: amount{Value: 80}}, Grant: g.ID}
	err = store.do(func(t *tx) error { t.count(g, p, &client.Payment{State: client.Paid, Cost: 80}); return nil })
	if err != nil || g.Spent.Debit != 10 {
		t.Errorf("the later period has %d: %v", g.Spent.Debit, err)
	}
}
