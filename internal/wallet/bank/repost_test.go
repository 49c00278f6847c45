package bank_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestACoreThatHasLostItsBooksIsToldOfEveryPaymentAgain(t *testing.T) {
	slow.Medium(t)
	w := newWorld(t)
	w.pay("paid", "A:2541", "B:811", 100, "paid")
	w.pay("unpaid", "A:2541", "B:nobody", 100, "refused unknown_account")
	var mirror int64
	var ids int
	note := func(r *books.Round) { mirror, ids = r.Accounts[books.Mirror].Balance, len(r.Reservations) }
	repost := func(after uint64) (done client.Repost) {
		for done = (client.Repost{After: after, More: true}); done.More; {
			var err error
			done, err = w.Wallet("A").Repost(t.Context(), done.After)
			w.Check(err)
		}
		return done
	}
	end := repost(0)
	w.a.With(note)
	wantMirror, wantIDs := mirror, ids
	w.a.With(func(r *books.Round) { clear(r.Reservations); r.Accounts[books.Mirror].Balance = 0 })
	repost(end.After)
	if w.a.With(note); mirror == wantMirror {
		t.Error("payments from before the cursor were told again")
	}
	repost(0)
	if w.a.With(note); mirror != wantMirror || ids != wantIDs || mirror > -4000 {
		t.Errorf("the core has %d in %d IDs, and had %d in %d", mirror, ids, wantMirror, wantIDs)
	}

	w.a.fails.Store(banking.Commit)
	if done, err := w.Wallet("A").Repost(t.Context(), 0); wallet.RefusalOf(err) != protocol.Unavailable {
		t.Errorf("with the core down the answer is %+v, %v", done, err)
	}
}
