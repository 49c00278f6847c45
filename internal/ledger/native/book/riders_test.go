package book

import (
	"fmt"
	"testing"

	"example.com/relay/protocol"
)

func charged(key string, amount, fee protocol.Amount) *protocol.Reinstate {
	m := lostHop(key, 0, amount)
	m.Rider = &protocol.Rider{Fee: fee}
	return m
}

// earned checks the fees' balance, and that their history adds up to it.
func (r *ruin) earned(want protocol.Amount) {
	r.Helper()
	var recorded protocol.Amount
	for e := range r.store.History(protocol.Fees, 0, false) {
		if _, isFee := e.FeeFor(); isFee {
			recorded += e.Amount
		}
	}
	if got := r.Balance(protocol.Fees).Available; got != want || recorded != want {
		r.Fatalf("the fees are %d, and %d by their history, and should be %d", got, recorded, want)
	}
}

func TestAFeeIsHeldPaidAndRefundedWithItsEscrow(t *testing.T) {
	r, paid, refunded := newRuin(t), &charged("paid", 30, 3).Prepare, &charged("refunded", 60, 7).Prepare
	r.want(protocol.InsufficientFunds, walletKey, &charged("dear", 99, 2).Prepare)
	r.want(protocol.OK, walletKey, paid)
	r.want(protocol.OK, walletKey, paid)
	r.want(protocol.KeyReused, walletKey, &charged("paid", 30, 4).Prepare)
	r.want(protocol.OK, walletKey, refunded)
	r.has("0 0 1000 0")
	r.earned(0)
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: refunded.On("L")})
	for range 2 {
		r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: paid.On("L")})
		r.want(protocol.OK, walletKey, paid)
		r.has("67 30 1000 0")
		r.earned(3)
	}
	strangers := &charged("strangers", 1, 1).Prepare
	strangers.Payer, strangers.Payee = "C", "1"
	r.want(protocol.NotAuthorized, connectorKey, strangers)
	for _, fee := range []protocol.Amount{-1, protocol.MaxAmount} {
		if got := Check(&charged("odd", 1, fee).Prepare); got != protocol.BadAmount {
			t.Errorf("a fee of %d gets %q", fee, got)
		}
	}
}

func TestAReinstatedHopKeepsItsFee(t *testing.T) {
	r, made, held, dear := newRuin(t), charged("made", 30, 3), charged("held", 20, 2), charged("dear", 45, 5)
	held.Proof = nil
	r.restore()
	for range 2 {
		r.want(protocol.OK, walletKey, made)
		r.want(protocol.OK, walletKey, held)
		r.want(protocol.InsufficientFunds, walletKey, dear)
		r.has("45 30 1000 1")
		r.earned(3)
	}
	r.open()
	r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: held.On("L")})
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(dear).ID()})
	r.has("0 95 995 0")
	r.earned(10)
}

// giveBack is customer 2's return of an escrow.
func giveBack(original *protocol.Prepare, key any, amount protocol.Amount) *protocol.Reinstate {
	m := lostHop(fmt.Sprint(key), 0, amount)
	m.Payer, m.Rider = "2", &protocol.Rider{Returns: original.On("L")}
	return m
}

func TestReturnsAddUpToNoMoreThanTheirOriginal(t *testing.T) {
	r, original := newRuin(t), &lostHop("original", 0, 50).Prepare
	original.Payee = "2"
	back := func(key string, amount protocol.Amount) *protocol.Prepare {
		return &giveBack(original, key, amount).Prepare
	}
	r.want(protocol.NotFound, walletKey, back("a", 1))
	r.want(protocol.OK, walletKey, original)
	r.want(protocol.NotFound, walletKey, back("a", 1))
	r.want(protocol.OK, walletKey, &protocol.Claim{Escrow: original.On("L")})
	anothers := back("a", 1)
	anothers.Payer = "0"
	r.want(protocol.NotFound, walletKey, anothers)

	r.want(protocol.OK, walletKey, back("a", 30))
	r.want(protocol.OverReturn, walletKey, back("b", 21))
	r.want(protocol.OK, walletKey, back("b", 20))
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: back("a", 30).On("L")})
	r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: back("b", 20).On("L")})
	r.want(protocol.OverReturn, walletKey, back("c", 31))

	r.restore()
	r.want(protocol.OK, walletKey, giveBack(original, "lost", 25))
	r.open()
	r.want(protocol.OverReturn, walletKey, back("c", 6))
	r.want(protocol.OK, walletKey, back("c", 5))
	r.want(protocol.OK, walletKey, back("c", 5))
}

func TestAPaymentHasOnlySoManyReturns(t *testing.T) {
	r, original := newRuin(t), &lostHop("original", 0, 50).Prepare
	original.Payee = "2"
	r.want(protocol.OK, walletKey, original)
	r.want(protocol.OK, walletKey, &protocol.Claim{Escrow: original.On("L")})
	for i := range protocol.MaxReturns {
		m := &giveBack(original, i, 1).Prepare
		r.want(protocol.OK, walletKey, m)
		r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: m.On("L")})
	}
	r.want(protocol.OverReturn, walletKey, &giveBack(original, "last", 1).Prepare)
}

func TestAReturnThatWaitsAsABreakCountsAgainstItsOriginal(t *testing.T) {
	r, original := newRuin(t), &lostHop("original", 0, 50).Prepare
	original.Payee = "2"
	r.want(protocol.OK, walletKey, original)
	r.want(protocol.OK, walletKey, &protocol.Claim{Escrow: original.On("L")})
	r.want(protocol.OK, walletKey, &protocol.Transfer{Slot: protocol.SlotOf("2", "stock"), Payee: "0", Amount: 120})
	r.restore()
	r.want(protocol.InsufficientFunds, walletKey, giveBack(original, "lost", 40))
	r.open()
	r.want(protocol.OverReturn, walletKey, &giveBack(original, "more", 11).Prepare)
	r.want(protocol.OK, walletKey, &giveBack(original, "rest", 10).Prepare)
}
