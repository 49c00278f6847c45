package bank_test

import (
	"math"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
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

func TestARepostNeedsNoVolumeFromBeforeThePool(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w := &world{Network: pocket.New(t, local.Options{AutoAccept: true})}
	w.pay("old", "A:1", "A:2", 70, "paid")
	w.Restart("A/0", func(n *pocket.Node) { n.Config.Horizon.Duration = time.Second })
	w.Forget("A")
	w.MoveVolumes("A")
	w.a = w.join("A/wallet", "254", map[string]int64{"2541": 0})
	w.pay(client.NewKey(), "A:1", "A:2541", 70, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 70})
	w.a.With(func(r *books.Round) {
		clear(r.Reservations)
		r.Accounts[books.Mirror].Balance, r.Accounts["2541"].Balance = 0, 0
	})
	for done := (client.Repost{More: true}); done.More; {
		var err error
		done, err = w.Wallet("A").Repost(t.Context(), done.After)
		w.Check(err)
	}
	w.agree(w.a, "A", map[string]int64{"2541": 70})
}

func TestARepostThatNeedsAVolumeSaysSo(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.agree(w.a, "A", nil)
	w.Restart("A/0", func(n *pocket.Node) { n.Config.Horizon.Duration = time.Second })
	w.Forget("A")
	w.MoveVolumes("A")
	w.Eventually("a repost to name the archive", func() bool {
		done, err := w.Wallet("A").Repost(t.Context(), 0)
		if err == nil && !done.More {
			t.Fatal("a repost has passed over the pool's funding")
		}
		return wallet.RefusalOf(err) == protocol.Archived
	})
}

func TestACoreIsToldHowFarItHasEveryPaymentThoughItsPoolIsIdle(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.pay("elsewhere", "A:3", "A:4", 70, "paid")
	history, err := w.Wallet("A").History(t.Context(), "A:3", 0)
	w.Check(err)
	w.Eventually("a look-up of the pool with a later cursor", func() bool { return w.a.told.Load() >= history.Events[0].Cursor })
}

func TestACoreIsToldHowFarItHasEveryPaymentAfterATheftThoughAVolumeIsAway(t *testing.T) {
	bugs.Open(t, 7427, bugs.Always)
	slow.Test(t)
	w := &world{Network: pocket.New(t, local.Options{AutoAccept: true})}
	w.pay("old", "A:1", "A:2", 70, "paid")
	w.Restart("A/0", func(n *pocket.Node) { n.Config.Horizon.Duration = time.Second })
	w.Forget("A")
	w.MoveVolumes("A")
	w.a = w.join("A/wallet", "254", map[string]int64{"2541": 0})
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Inherited = []protocol.Hash{{1}} }) // As from "relay keygen --replace".
	w.pay(client.NewKey(), "A:1", "A:2541", 70, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 70})
	for range 2 { // The first may have been on its way.
		w.a.told.Store(math.MaxUint64)
		w.Eventually("a look-up of the pool", func() bool { return w.a.told.Load() != math.MaxUint64 })
	}
	if w.a.told.Load() == 0 {
		t.Error("the core has every payment, and is told that it may lack any")
	}
}
