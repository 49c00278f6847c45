package book

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// freezePayout restores a book that holds 30 of C's for customer 2, and opens it a day later.
func freezePayout(t *testing.T, rules uint64) (*ruin, *protocol.Reinstate) {
	r, m := newRuin(t), lostHop("payout", 0, 30)
	m.Payer, m.Payee = "C", "2"
	r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("1", "float"), Payee: "C", Amount: 30})
	r.want(protocol.OK, connectorKey, &m.Prepare)
	r.restore()
	r.want(protocol.NotFound, operatorKey, dismissal(m))
	r.rules = rules
	for range 2 {
		r.enter(&Entry{Now: r.Now().Add(12 * time.Hour)}, Command{Body: &protocol.Conclude{Era: r.window.Era}})
	}
	return r, m
}

func dismissal(m *protocol.Reinstate) *protocol.Settle {
	return &protocol.Settle{Break: protocol.Hash(m.On("L")), Dismiss: true}
}

func (r *ruin) doubts(want int) {
	r.Helper()
	if got := slices.Collect(r.InDoubt()); len(got) != want {
		r.Fatalf("these are in doubt, and %d should be: %+v", want, got)
	}
}

func TestAFrozenEscrowIsNotRefundedAndThenPaid(t *testing.T) {
	r, m := freezePayout(t, roster.Reads)
	r.open()
	if state := r.Escrow(m.On("L"), false).State; state != protocol.Prepared {
		t.Fatalf("it is %v, though its payer may still be paid for it", state)
	}
	r.doubts(1)
	r.want(protocol.Expired, walletKey, &protocol.Claim{Escrow: m.On("L")})
	r.want(protocol.OK, connectorKey, m)
	r.doubts(0)
	r.has("70 0 1000 0")
	r.want(protocol.NotFound, operatorKey, dismissal(m))
}

func TestALogOfFormat42StillRefundsWhatIsFrozen(t *testing.T) {
	r, _ := freezePayout(t, roster.StrictBook)
	r.has("70 30 1000 0")
	r.doubts(0)
}

func TestADismissalRefundsOneEscrowAndWaivesNoKeys(t *testing.T) {
	r, first, second, fresh := newRuin(t), lostHop("first", 0, 10), lostHop("second", 0, 20), lostHop("fresh", 0, 40)
	r.want(protocol.OK, walletKey, &first.Prepare)
	r.want(protocol.OK, walletKey, &second.Prepare)
	r.restore()
	r.want(protocol.OK, operatorKey, &protocol.Waive{Era: r.window.Era, Connector: "C"})
	r.open()
	r.want(protocol.OK, walletKey, &fresh.Prepare)
	r.doubts(2)
	r.want(protocol.NotFound, operatorKey, dismissal(fresh))
	r.want(protocol.OK, operatorKey, dismissal(first))
	r.want(protocol.NotFound, operatorKey, dismissal(first))
	r.doubts(1)
	r.has("40 0 1000 0")
	if !r.window.MayHideKeys("C") || r.window.Waived(restore.UnknownKeys) {
		t.Error("the keys that C may hide are no longer in doubt")
	}
}

func TestTheSuspenseAccountPaysACustomerInDoubtAtMostOnce(t *testing.T) {
	r, m := freezePayout(t, roster.Reads)
	pay := &protocol.Settle{Break: protocol.Hash(m.On("L"))}
	undelivered := &protocol.Break{Kind: protocol.Undelivered, Payment: m.Terms.ID(), Escrow: m.On("L"), Payee: "2", Amount: 30, By: "M/wallet"}
	r.want(protocol.NotAuthorized, connectorKey, pay)
	r.has("70 0 1000 0")
	r.want(protocol.OK, operatorKey, pay)
	r.want(protocol.NotFound, operatorKey, pay)
	r.want(protocol.OK, walletKey, undelivered)
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: undelivered.ID()})
	r.has("70 30 970 0")
	r.want(protocol.OK, connectorKey, m)
	if r.has("70 0 1000 0"); r.Balance("2").Available != 130 {
		t.Errorf("the receiver has %d", r.Balance("2").Available)
	}

	r, _ = freezePayout(t, roster.Reads)
	r.want(protocol.OK, walletKey, undelivered)
	r.want(protocol.Unsupported, operatorKey, pay)
	r.want(protocol.OK, operatorKey, dismissal(m))
	r.has("70 30 1000 1")
}

func TestAReportedDoubtHidesNoOtherBreakOfItsHop(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 300)
	doubt := claimFor(m)
	doubt.Kind, doubt.Other = protocol.InDoubt, "M"
	r.want(protocol.Expired, connectorKey, doubt)
	r.restore()
	for _, then := range []func(){
		func() { r.want(protocol.OK, connectorKey, claimFor(m)) },
		func() { r.want(protocol.InsufficientFunds, walletKey, m) },
	} {
		r.breaks.Remove(doubt.ID())
		r.want(protocol.OK, connectorKey, doubt)
		r.want(protocol.Unsupported, operatorKey, &protocol.Settle{Break: doubt.ID()}) // Its payee is no customer.
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: doubt.ID(), Dismiss: true})
		r.has("100 0 1000 0")
		then()
		r.has("100 0 1000 1")
	}
}

func TestAnEscrowWhoseProofIsBlockedCannotBeDismissedAsInDoubt(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 30)
	r.want(protocol.OK, walletKey, &m.Prepare)
	r.restore()
	r.open()
	m.Unconfirmed = true
	r.want(protocol.Expired, walletKey, m)
	r.doubts(0)
	r.want(protocol.NotFound, operatorKey, dismissal(m))
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(m).ID(), Dismiss: true})
	r.doubts(1)
}

func TestAReceiptExecutesOnlyACustomersFrozenEscrow(t *testing.T) {
	key := protocol.KeyFromSeed([32]byte{1})
	r, first, onward := newRuin(t), lostHop("rent", 0, 30), lostHop("onward", 0, 5)
	onward.Payer, onward.Payee = "C", "2"
	first.Terms.Receiver, onward.Terms.Receiver = key.Public().Key(), key.Public().Key()
	proof := func(m *protocol.Reinstate) *protocol.Prove {
		return &protocol.Prove{Escrow: m.On("L"), Signature: key.Sign(m.Terms.ID().Acceptance())}
	}
	r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("1", "float"), Payee: "C", Amount: 5})
	r.want(protocol.OK, walletKey, &first.Prepare)
	r.want(protocol.OK, connectorKey, &onward.Prepare)
	r.want(protocol.NotFound, operatorKey, proof(first))
	r.restore()
	r.open()
	r.want(protocol.BadSignature, operatorKey, &protocol.Prove{Escrow: first.On("L"), Signature: proof(onward).Signature})
	r.want(protocol.Unsupported, operatorKey, proof(onward))
	for range 2 {
		r.want(protocol.OK, operatorKey, proof(first))
		r.has("65 30 1000 0")
	}
	if r.doubts(1); r.window.Ask("C") == nil {
		t.Error("the connector is not asked to pay onward")
	}
}

func TestALostFirstHopInDoubtHoldsItsKeyUntilItIsProvenOrDismissed(t *testing.T) {
	key := protocol.KeyFromSeed([32]byte{1})
	for _, proven := range []bool{true, false} {
		r, m := newRuin(t), lostHop("rent", 1, 30)
		m.Terms.Receiver, m.Proof, m.Unconfirmed = key.Public().Key(), nil, true
		repeat := &lostHop("rent", 0, 30).Prepare
		r.restore()
		r.want(protocol.Revoked, walletKey, m)
		r.open()
		r.want(protocol.Unavailable, walletKey, repeat)
		r.want(protocol.Unsupported, operatorKey, &protocol.Settle{Break: claimFor(m).ID()})
		r.want(protocol.BadSignature, operatorKey, &protocol.Prove{Escrow: m.On("L")})
		r.has("100 0 1000 1")
		for range 2 {
			if proven {
				r.want(protocol.OK, operatorKey, &protocol.Prove{Escrow: m.On("L"), Signature: key.Sign(m.Terms.ID().Acceptance())})
				r.has("70 30 1000 0")
			} else {
				r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(m).ID(), Dismiss: true})
				r.has("100 0 1000 0")
			}
			r.want(protocol.KeyReused, walletKey, repeat)
		}
	}
}

// The suspense account would pay its next holder.
func TestAnAccountIsNotClosedWhileABreakMayBeOwedToIt(t *testing.T) {
	for _, kind := range []protocol.BreakKind{protocol.InDoubt, protocol.Undelivered} {
		r, m := newRuin(t), lostHop("payout", 0, 30)
		owed := claimFor(m)
		owed.Kind, owed.Other, owed.Payee, owed.By = kind, "M", "2", "M/wallet"
		r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("2", "all"), Payee: "1", Amount: 100})
		r.restore()
		r.want(protocol.OK, connectorKey, owed)
		r.open()
		closing := &protocol.Administer{Slot: protocol.SlotOf("1", "closing"), Account: "2", Act: protocol.CloseAccount}
		r.want(protocol.NotEmpty, walletKey, closing)
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: owed.ID(), Dismiss: true})
		r.want(protocol.OK, walletKey, closing)
	}
}
