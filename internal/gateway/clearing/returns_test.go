package clearing

import (
	"strings"
	"testing"

	"example.com/relay/client/banking"
	"example.com/relay/lab/testkit/isotest"
)

func TestAReturnWaitsForItsOriginalsCommit(t *testing.T) {
	b := newBench(t)
	b.send(transfer)
	b.calls(banking.Reserve, debit, "reserved")
	back, txID := credit("1", `{"iso20022":{"OrgnlUETR":"`+uetr+`"}}`)
	back.Account, back.Counterparty, back.Returns = debit.Account, debit.Counterparty, debit.Payment
	b.calls(banking.Reserve, back, "pending")
	b.calls(banking.Commit, debit, "committed")
	b.calls(banking.Reserve, back, "pending")
	b.owes("in-"+txID, returnKind)
	isotest.Validate(t, b.written...)
}

func TestAMemoMakesNoPaymentAReturn(t *testing.T) {
	b := newBench(t)
	b.calls(banking.Commit, debit, "committed")
	other, txID := credit("1", "")
	other.Account, other.Counterparty, other.Memo = debit.Account, debit.Counterparty, returnMemo+debit.Payment
	b.calls(banking.Reserve, other, "pending")
	b.owes("in-"+txID, transferKind)
}

func TestAReturnOfAReturnIsKnownWhateverItsPartyDataSays(t *testing.T) {
	for name, parties := range map[string]string{
		"from a wallet with no gateway":    "",
		"from a hub that has another UETR": `{"iso20022":{"OrgnlUETR":"00000000-0000-4000-8000-000000000000"}}`,
	} {
		t.Run(name, func(t *testing.T) {
			b, first := newBench(t), debit
			first.Key = uetr + returnMark + "R1"
			b.calls(banking.Commit, first, "committed")
			back, txID := credit("1", parties)
			back.Account, back.Counterparty, back.Returns = first.Account, first.Counterparty, first.Payment
			b.calls(banking.Reserve, back, "pending")
			if p := b.row("in-" + txID); p == nil || p.Kind != returnKind || p.UETR != uetr {
				t.Fatalf("the hub is offered %+v", p)
			}
			isotest.Validate(t, b.written...)
		})
	}
}

func TestAReturnOfWhatTheHubNeverOrderedIsAValidTransfer(t *testing.T) {
	b, first := newBench(t), debit
	first.Key = "no UETR"
	b.calls(banking.Commit, first, "committed")
	back, txID := credit("1", "")
	back.Account, back.Counterparty, back.Returns = first.Account, first.Counterparty, first.Payment
	b.calls(banking.Reserve, back, "pending")
	if owed := b.row("in-" + txID).Owed; strings.Contains(owed, "OrgnlTxRef") {
		t.Errorf("the hub is offered %s", owed)
	}
	b.owes("in-"+txID, transferKind)
	isotest.Validate(t, b.written...)
}
