package book

import (
	"fmt"
	"testing"

	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

func TestALateHopNeitherPaysNorChargesAnAccountsNextHolder(t *testing.T) {
	r := newRuin(t)
	r.Revise(roster.KeptLog)
	administer := func(key, account string, act protocol.Act) {
		r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf(protocol.Float, key), Account: account, Act: act})
	}
	administer("float", protocol.Float, protocol.OpenAccount)
	r.issue("capital", "C", 50)
	r.restore()
	r.want(protocol.OK, operatorKey, &protocol.Waive{Era: r.window.Era, Connector: "C"})
	r.want(protocol.OK, protocol.PublicKey{}, &protocol.Conclude{Era: r.window.Era})
	for _, account := range []string{"1", "2"} {
		r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf(account, "all"), Payee: "0", Amount: 100})
		administer("close "+account, account, protocol.CloseAccount)
		administer("reopen "+account, account, protocol.OpenAccount)
		r.issue("deposit "+account, account, 40)
	}
	paid, received, other := lostHop("rent", 0, 30), lostPayout("gift", 20), lostPayout("wage", 5)
	other.Payee = "0"
	for range 2 {
		r.want(protocol.HolderChanged, walletKey, paid)
		r.want(protocol.HolderChanged, connectorKey, received)
		r.want(protocol.OK, connectorKey, other)
		if restore.Vouched(&r.breaks.Get(breakOf(paid)).Break, paid.By) {
			t.Error("--all would settle it")
		}
		for _, m := range []*protocol.Reinstate{paid, received} {
			r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(m)})
		}
		r.has("40 75 950 0")
		if got := fmt.Sprint(r.Balance("2").Available, r.Balance(protocol.Float).Available); got != "40 20" {
			t.Errorf("the payee's next holder and the provider have %s", got)
		}
	}
}

// The hop never fills its slot, so only its break can hold the key.
func TestALastHoldersKeyStaysUsedOnceItsBreakIsClosed(t *testing.T) {
	for _, dismiss := range []bool{false, true} {
		r := newRuin(t)
		r.Revise(roster.KeptLog)
		r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf(protocol.Float, "float"), Account: protocol.Float, Act: protocol.OpenAccount})
		r.restore()
		r.want(protocol.OK, operatorKey, &protocol.Waive{Era: r.window.Era, Connector: "C"})
		r.want(protocol.OK, protocol.PublicKey{}, &protocol.Conclude{Era: r.window.Era})
		r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("1", "all"), Payee: "0", Amount: 100})
		for i, act := range []protocol.Act{protocol.CloseAccount, protocol.OpenAccount} {
			r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf(protocol.Float, fmt.Sprint(i)), Account: "1", Act: act})
		}
		r.issue("deposit", "1", 40)
		paid := lostHop("rent", 0, 30)
		for range 2 {
			r.want(protocol.HolderChanged, walletKey, paid)
			r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(paid), Dismiss: dismiss})
			if got := r.HoldsBack(&paid.Prepare); got != protocol.Unavailable || r.breaks.Open() != 0 || r.Balance("1").Available != 40 {
				t.Errorf("dismissed %v: a repeat gets %q, %d breaks are open, and the next holder has %d", dismiss, got, r.breaks.Open(), r.Balance("1").Available)
			}
		}
	}
}

// The account changes hands while C is waived, and the ledger is then restored again, from a backup that has that.
func TestALaterRestorePutsBackTheNextHoldersOwnPayments(t *testing.T) {
	for _, finished := range []bool{true, false} {
		r := newRuin(t)
		r.Revise(roster.KeptLog)
		administer := func(key, account string, act protocol.Act) {
			r.want(protocol.OK, walletKey, &protocol.Administer{Slot: protocol.SlotOf(protocol.Float, key), Account: account, Act: act})
		}
		administer("float", protocol.Float, protocol.OpenAccount)
		r.issue("capital", "C", 50)
		r.restore()
		r.want(protocol.OK, operatorKey, &protocol.Waive{Era: r.window.Era, Connector: "C"})
		r.want(protocol.OK, protocol.PublicKey{}, &protocol.Conclude{Era: r.window.Era})
		for _, account := range []string{"1", "2"} {
			r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf(account, "all"), Payee: "0", Amount: 100})
			administer("close "+account, account, protocol.CloseAccount)
			administer("reopen "+account, account, protocol.OpenAccount)
			r.issue("deposit "+account, account, 40)
		}
		paid, received := lostHop("last holder's", 0, 30), lostPayout("gift", 20)
		r.want(protocol.HolderChanged, walletKey, paid)
		r.want(protocol.HolderChanged, connectorKey, received)
		own := protocol.HolderChanged // While C is away, it may yet bring a last holder's.
		if finished {
			r.want(protocol.OK, connectorKey, &protocol.Reconciled{Era: r.window.Era, Connector: "C", Finished: true})
			r.open()
			own = protocol.OK
		}
		second := protocol.Era{ID: protocol.EraID{3}, Kept: protocol.Head{Time: r.Now(), Cursor: r.Cursor()}, Last: r.Cursor(), Began: r.Now() + 1, Cursor: r.Cursor() + 1000}
		r.enter(&Entry{Era: &era.Beginning{Era: second}})
		r.want(own, walletKey, lostHop("its own", 0, 7))
		r.want(own, connectorKey, lostPayout("wage", 5))
		r.want(protocol.HolderChanged, walletKey, paid)
		r.want(protocol.HolderChanged, connectorKey, received)
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(received)})
		if got := r.Balance(protocol.Float).Available; got != 20 {
			t.Errorf("the provider has %d of the last holder's 20", got)
		}
	}
}
