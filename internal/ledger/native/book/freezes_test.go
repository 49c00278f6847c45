package book

import (
	"testing"

	"example.com/relay/protocol"
)

func byOperator(key, account string, act protocol.Act) *protocol.Administer {
	return &protocol.Administer{Slot: protocol.SlotOf(protocol.Mint, key), Account: account, Act: act, Note: []byte(key)}
}

func byProvider(key, account string, act protocol.Act) *protocol.Administer {
	return &protocol.Administer{Slot: protocol.SlotOf("0", key), Account: account, Act: act}
}

func (r *ruin) stands(account string, want protocol.Standing, byOperator bool) {
	r.Helper()
	if got := r.Statement(account); got.Standing != want || got.ByOperator != byOperator {
		r.Fatalf("%s is %v (by the operator? %v), and should be %v (%v)", account, got.Standing, got.ByOperator, want, byOperator)
	}
}

func TestNeitherTheOperatorNorTheProviderLiftsTheOthersFreeze(t *testing.T) {
	r := newRuin(t)
	r.want(protocol.OK, operatorKey, byOperator("a", "1", protocol.Freeze))
	r.want(protocol.AccountFrozen, walletKey, byProvider("b", "1", protocol.Unfreeze))
	r.want(protocol.AccountFrozen, walletKey, byProvider("c", "1", protocol.CloseAccount))
	r.want(protocol.OK, walletKey, byProvider("d", "1", protocol.Freeze))
	r.stands("1", protocol.Frozen, true)
	r.want(protocol.OK, operatorKey, byOperator("e", "1", protocol.Unfreeze))
	r.stands("1", protocol.Frozen, false)
	r.want(protocol.OK, operatorKey, byOperator("f", "1", protocol.Unfreeze))
	r.stands("1", protocol.Frozen, false)
	r.want(protocol.OK, walletKey, byProvider("g", "1", protocol.Unfreeze))
	r.want(protocol.OK, operatorKey, byOperator("a", "1", protocol.Freeze)) // A late repeat.
	r.stands("1", protocol.Active, false)

	r.want(protocol.NotAuthorized, operatorKey, byOperator("h", "1", protocol.CloseAccount))
	r.want(protocol.UnknownAccount, operatorKey, byOperator("i", "nobody", protocol.Freeze))
	r.want(protocol.NotAuthorized, walletKey, byOperator("j", "C", protocol.Freeze))
}

func TestAFrozenConnectorLocksNothingNewAndStillSettles(t *testing.T) {
	r := newRuin(t)
	r.want(protocol.OK, operatorKey, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "issue"), Payee: "C", Amount: 50})
	payout := func(key string) *protocol.Prepare {
		m := lostHop(key, 0, 10).Prepare
		m.Payer, m.Payee = "C", "2"
		return &m
	}
	claimed, handedBack, income, unwanted := payout("a"), payout("b"), &lostHop("c", 0, 7).Prepare, &lostHop("d", 0, 8).Prepare
	r.want(protocol.OK, connectorKey, claimed)
	r.want(protocol.OK, connectorKey, handedBack)
	r.want(protocol.OK, walletKey, income)
	r.want(protocol.OK, walletKey, unwanted)

	r.want(protocol.OK, operatorKey, byOperator("order", "C", protocol.Freeze))
	r.want(protocol.AccountFrozen, connectorKey, payout("e"))
	r.want(protocol.AccountFrozen, connectorKey, &protocol.Transfer{Slot: protocol.SlotOf("C", "flight"), Payee: "1", Amount: 1})
	r.want(protocol.OK, connectorKey, claimed) // A repeat.
	r.want(protocol.OK, connectorKey, &protocol.Void{Slot: payout("e").Slot})
	r.want(protocol.OK, walletKey, &protocol.Claim{Escrow: claimed.On("L")})
	r.want(protocol.OK, walletKey, &protocol.HandBack{Escrow: handedBack.On("L")})
	r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: income.On("L")})
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: unwanted.On("L")})
	r.has("93 47 1000 0")
}

func TestTheOperatorListsEveryAccount(t *testing.T) {
	if page := newRuin(t).Owned(protocol.PublicKey{}, "", 10); len(page.Accounts) != 5 {
		t.Errorf("it has %+v", page)
	}
}
