package book

import (
	"testing"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func (r *ruin) issue(key, account string, amount protocol.Amount) {
	r.Helper()
	r.want(protocol.OK, operatorKey, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, key), Payee: account, Amount: amount})
}

// lostPayout is C's payment to customer 2.
func lostPayout(key string, amount protocol.Amount) *protocol.Reinstate {
	m := lostHop(key, 0, amount)
	m.Payer, m.Payee, m.By = "C", "2", "C"
	return m
}

func breakOf(m *protocol.Reinstate) protocol.Hash {
	return (&protocol.Break{Escrow: m.On("L"), Payment: m.Terms.ID(), Payee: m.Payee, Amount: m.Amount}).ID()
}

// settleAll checks that "relay ledger settle --all --unvouched" would settle nothing, and then names every break.
func (r *ruin) settleAll() {
	r.Helper()
	page, _ := r.breaks.Page("", r.InDoubt(), protocol.Hash{}, 100)
	for _, x := range page {
		if restore.Vouched(&x, "L/wallet") && x.Cause != protocol.Busy {
			r.Errorf("--all would settle %+v", x)
		}
		r.enter(new(Entry), Command{Caller: operatorKey, Operator: true, Body: &protocol.Settle{Break: x.ID()}})
	}
}

func TestAFrozenPayerMovesNothingOnItsOwnWordAfterARestore(t *testing.T) {
	for _, finished := range []bool{false, true} {
		r := newRuin(t)
		r.issue("float", "C", 50)
		if r.restore(); finished {
			r.open()
		}
		r.want(protocol.InsufficientFunds, connectorKey, lostPayout("before the freeze", 60))
		r.want(protocol.OK, operatorKey, byOperator("a", "C", protocol.Freeze))
		r.want(protocol.OK, operatorKey, byOperator("b", "1", protocol.Freeze))
		for key, amount := range map[string]protocol.Amount{"part": 20, "more than it has": 150} {
			for owner, m := range map[protocol.PublicKey]*protocol.Reinstate{connectorKey: lostPayout(key, amount), walletKey: lostHop(key, 0, amount)} {
				lock := *m
				lock.Proof, lock.Key = nil, protocol.KeyOf("a lock of "+key)
				r.want(protocol.AccountFrozen, owner, m)
				r.want(protocol.AccountFrozen, owner, &lock)
			}
		}
		short, alias := lostPayout("short", 30), lostPayout("alias", 30)
		short.Short, alias.Payer = 30, "later"
		r.want(protocol.PriceTooLow, connectorKey, short)
		r.want(protocol.NotAuthorized, connectorKey, alias)

		has := func(when string, customer, connector protocol.Amount) {
			t.Helper()
			if one, c, s := r.Balance("1").Available, r.Balance("C").Available, r.Balance(protocol.Suspense).Available; one != customer || c != connector || s != 1000 {
				t.Fatalf("%s, the customer has %d, the connector %d and the suspense account %d", when, one, c, s)
			}
		}
		r.settleAll()
		has("at first", 100, 50)
		r.issue("income", "C", 500)
		r.issue("wages", "1", 500)
		r.settleAll()
		has("after more income", 600, 550)
		r.want(protocol.OK, operatorKey, byOperator("c", "C", protocol.Unfreeze))
		r.want(protocol.OK, operatorKey, byOperator("d", "1", protocol.Unfreeze))
		r.issue("more income", "C", 1)
		r.issue("more wages", "1", 1)
		// The hop from before the freeze goes back, and so do those that the wallet brought while the ledger reconciled.
		if finished {
			has("after the freeze", 601, 551-60)
		} else {
			has("after the freeze", 601-2*(20+150), 551-60+20+150)
		}
		page, _ := r.breaks.Page("", r.InDoubt(), protocol.Hash{}, 100)
		for _, x := range page {
			if restore.Vouched(&x, "L/wallet") && x.Cause != protocol.Busy {
				t.Errorf("--all would settle %+v", x)
			}
		}
	}
}

// frozenHop lists a true first hop that no other member reports, while its payer is frozen.
func frozenHop(t *testing.T, finished bool, amount protocol.Amount) (*ruin, *protocol.Reinstate) {
	r, m := newRuin(t), lostHop("rent", 0, amount)
	r.want(protocol.OK, operatorKey, byOperator("a", "1", protocol.Freeze))
	if r.restore(); finished {
		r.open()
	}
	r.want(protocol.AccountFrozen, walletKey, m)
	r.open()
	r.want(protocol.AccountFrozen, walletKey, m)
	r.want(protocol.AccountFrozen, operatorKey, &protocol.Settle{Break: breakOf(m)})
	return r, m
}

func TestATrueHopThatNobodyWitnessesGoesBackAfterTheFreeze(t *testing.T) {
	for _, finished := range []bool{false, true} {
		for amount, want := range map[protocol.Amount]string{30: "70 30 1000 0", 130: "0 130 970 0"} {
			r, m := frozenHop(t, finished, amount)
			r.want(protocol.OK, operatorKey, byOperator("b", "1", protocol.Unfreeze))
			if finished || amount > 100 {
				r.has("100 0 1000 1")
				r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(m)})
			}
			r.has(want)
		}
	}
}

func TestADismissedHopOfAFrozenPayerKeepsItsKeyFromPaying(t *testing.T) {
	for _, finished := range []bool{false, true} {
		for _, liftedFirst := range []bool{false, true} {
			r, m := frozenHop(t, finished, 130)
			if liftedFirst {
				r.want(protocol.OK, operatorKey, byOperator("b", "1", protocol.Unfreeze))
			}
			r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(m), Dismiss: true})
			r.want(protocol.OK, operatorKey, byOperator("c", "1", protocol.Unfreeze))
			r.issue("wages", "1", 100)
			r.want(protocol.Unavailable, walletKey, &lostHop("rent", 0, 131).Prepare)
			r.want(protocol.Unavailable, walletKey, &protocol.Void{Slot: m.Slot})
			r.has("200 0 1000 0")
		}
	}
}

func TestAKeyThatHasPaidAgainHasItsConnectorPaidWhateverElseHappens(t *testing.T) {
	for variant := range 16 {
		finished, reported, frozen, lifted := variant&1 > 0, variant&2 > 0, variant&4 > 0, variant&8 > 0
		r, lost, repeat := newRuin(t), lostHop("rent", 1, 30), lostHop("rent", 0, 31)
		r.restore()
		r.want(protocol.OK, protocol.PublicKey{}, &protocol.Conclude{Era: r.window.Era, Finished: finished, Recalls: r.window.Recalls})
		r.want(protocol.OK, walletKey, &repeat.Prepare)
		r.want(protocol.AttemptOutOfOrder, walletKey, lost)
		r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: repeat.On("L")})
		if reported {
			unpaid := claimFor(lost)
			unpaid.Other = "M"
			r.want(protocol.OK, connectorKey, unpaid)
		}
		if frozen {
			r.want(protocol.OK, operatorKey, byOperator("a", "1", protocol.Freeze))
		}
		if lifted {
			r.want(protocol.OK, operatorKey, byOperator("b", "1", protocol.Unfreeze))
		}
		r.has("69 31 1000 1")
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(lost)})
		r.want(protocol.KeyReused, walletKey, lost)
		r.has("69 61 970 0")
	}
}

func TestAFreezeThatIsLiftedLeavesABreakAsItWas(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 130)
	r.restore()
	r.want(protocol.InsufficientFunds, walletKey, m)
	r.open()
	r.want(protocol.OK, operatorKey, byOperator("a", "1", protocol.Freeze))
	r.want(protocol.AccountFrozen, operatorKey, &protocol.Settle{Break: breakOf(m)})
	r.want(protocol.OK, operatorKey, byOperator("b", "1", protocol.Unfreeze))
	if cause := r.breaks.Get(breakOf(m)).Cause; cause != protocol.InsufficientFunds {
		t.Fatalf("its cause is %q", cause)
	}
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(m)})
	r.has("0 130 970 0")
}

func TestARestoredLedgerTakesAFreezeWhileItIsShutAndPutsWitnessedHopsBackOnTheOperatorsWord(t *testing.T) {
	for _, reportedFirst := range []bool{false, true} {
		r, first, payout := newRuin(t), lostHop("rent", 0, 30), lostPayout("onward", 20)
		report := func() {
			unpaid := claimFor(first)
			unpaid.Other = "M"
			r.want(protocol.OK, connectorKey, unpaid)
			r.want(protocol.OK, protocol.PublicKey{9}, &protocol.Break{
				Kind: protocol.Undelivered, Payment: payout.Terms.ID(), Escrow: payout.On("L"), Payee: "2", Amount: 20, Other: "M", By: "M/wallet",
			})
		}
		r.restore()
		r.want(protocol.OK, operatorKey, byOperator("a", "C", protocol.Freeze))
		r.want(protocol.OK, operatorKey, byOperator("b", "1", protocol.Freeze))
		if reportedFirst {
			report()
		}
		r.want(protocol.AccountFrozen, walletKey, first)
		r.want(protocol.AccountFrozen, connectorKey, payout)
		r.open()
		r.want(protocol.Unavailable, walletKey, &protocol.Void{Slot: first.Slot})
		if !reportedFirst {
			r.want(protocol.AccountFrozen, operatorKey, &protocol.Settle{Break: breakOf(first)})
			report()
		}
		r.has("100 0 1000 2")
		r.want(protocol.InsufficientFunds, operatorKey, &protocol.Settle{Break: breakOf(payout)})
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(first)})
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(payout)})
		r.has("70 10 1000 0")
		r.stands("C", protocol.Frozen, true)
	}
}

func TestAFreezeDoesNotStopAHopThatTheBackupHolds(t *testing.T) {
	r, m := freezePayout(t, roster.Reads)
	r.want(protocol.OK, operatorKey, byOperator("a", "C", protocol.Freeze))
	r.want(protocol.OK, connectorKey, m)
	r.doubts(0)
	r.has("70 0 1000 0")
}

func TestTheSuspenseAccountPaysNothingOnTheWalletsWordOnceReconcilingHasEnded(t *testing.T) {
	r, madeUp, viaDoubt, real := newRuin(t), lostHop("made up", 0, 500), lostHop("via a doubt", 0, 600), lostHop("real", 0, 700)
	r.restore()
	r.open()
	r.want(protocol.OK, walletKey, lostHop("a trifle, which recalls the connector", 0, 1))
	doubt := *viaDoubt
	doubt.Proof, doubt.Unconfirmed = nil, true
	r.want(protocol.Revoked, walletKey, &doubt)
	for _, m := range []*protocol.Reinstate{madeUp, madeUp, viaDoubt, real} {
		r.want(protocol.InsufficientFunds, walletKey, m)
	}
	r.issue("wages", "1", 1)
	r.settleAll()
	r.has("100 1 1000 3")

	unpaid := claimFor(real)
	unpaid.Other = "M"
	r.want(protocol.OK, connectorKey, unpaid)
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: breakOf(real)})
	r.has("0 701 400 2")
	r.issue("a lost deposit", "1", 500)
	r.has("0 1201 400 1")
}

func TestALogOfFormat43StillPutsAFrozenPayersHopBack(t *testing.T) {
	r := newRuin(t)
	r.rules = roster.ByProof
	r.restore()
	r.want(protocol.OK, operatorKey, byOperator("a", "1", protocol.Freeze))
	if !r.EvadesFreeze(lostHop("rent", 0, 30)) || r.EvadesFreeze(lostPayout("onward", 20)) {
		t.Error("a leader should hold back the frozen payer's hop, and no other")
	}
	r.want(protocol.OK, walletKey, lostHop("rent", 0, 30))
	r.has("70 30 1000 0")
}

func TestAnEarlierBreakTakesNoFrozenIncomeAtFormat43(t *testing.T) {
	bugs.Open(t, 7116, bugs.Always)
	r := newRuin(t)
	r.rules = roster.ByProof
	r.restore()
	r.want(protocol.InsufficientFunds, connectorKey, lostPayout("made up", 60))
	r.want(protocol.OK, operatorKey, byOperator("a", "C", protocol.Freeze))
	r.issue("income", "C", 60)
	r.has("100 60 1000 1")
}
