package clearing

import (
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
