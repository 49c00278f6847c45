package clearing

import (
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/lab/testkit/isotest"
)

// enquiry is a pacs.028 that names a message, and may name a transaction.
func enquiry(kind, messageID, txID string) string {
	names := "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>" + kind + "</OrgnlMsgNmId></OrgnlGrpInf>"
	if txID != "" {
		names += "<OrgnlTxId>" + txID + "</OrgnlTxId>"
	}
	return strings.Replace(isotest.Enquiry(uetr), "<TxInf>", "<TxInf>"+names, 1)
}

// creditedBench has settled an incoming payment with the sample's UETR.
func creditedBench(t *testing.T) (_ *bench, txID string) {
	b := newBench(t)
	c, txID := credit("1", partiesOf(t))
	b.calls(banking.Reserve, c, "pending")
	b.send(isotest.Answer(txID, "ACCP"))
	b.calls(banking.Commit, c, "committed")
	return b, txID
}

func TestAnOutgoingPaymentIsNotGivenTheStatusOfAnIncomingOne(t *testing.T) {
	b, txID := creditedBench(t)
	b.expect(enquiry(transferKind, txID, txID), "ACSC")
	b.expect(enquiry(transferKind, notProvided, txID), "ACSC")
	b.expect(enquiry(transferKind, "sent on, and lost", txID), "RJCT AG09")

	b.expect(isotest.Return("R1", uetr, txID, "EUR", "500", noon), "RJCT AM09")
	for _, messageID := range []string{"sent again", notProvided} {
		if got := isotest.Outcome(b.send(enquiry(returnKind, messageID, txID))); got == "ACSC" {
			t.Errorf("no return was made, and one in the message %q is %s", messageID, got)
		}
	}
	isotest.Validate(t, b.written...)
}

func TestAReturnThatWasCalledUnknownIsNeverTaken(t *testing.T) {
	for _, by := range []string{"its RtrId", "its original's TxId", "its message alone"} {
		b, txID := creditedBench(t)
		back := isotest.Return("R1", uetr, txID, "EUR", "1", noon)
		asked := enquiry(returnKind, isotest.Body(back).Get("GrpHdr/MsgId"), map[string]string{"its RtrId": "R1", "its original's TxId": txID}[by])
		told, then := isotest.Outcome(b.send(asked)), isotest.Outcome(b.send(back))
		if strings.HasPrefix(told, "RJCT") != strings.HasPrefix(then, "RJCT") {
			t.Errorf("asked after by %s it is %s, and when it comes it is %s", by, told, then)
		}
		b.expect(asked, then)
		isotest.Validate(t, b.written...)
	}
}

func TestAReceiversWordSettlesNothing(t *testing.T) {
	b := newBench(t)
	b.send(transfer)
	b.calls(banking.Reserve, debit, "reserved")
	b.calls(banking.Release, debit, "released")
	b.step(Needs{Payments: []string{uetr}}, func() {
		b.Ended(uetr, &client.Payment{State: client.Refunded, Failure: &client.Error{Code: "already_posted"}})
	})
	b.owes(uetr, "RJCT MS03")
}

func TestTheHubHearsOfAFailureThatItsGatewaysBackupLacks(t *testing.T) {
	b := newBench(t)
	b.calls(banking.Release, debit, "released")
	b.owes(uetr, "RJCT MS03")
}
