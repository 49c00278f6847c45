package customer

import (
	"bytes"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Deed is something that the provider or its staff did. It is the note of the ledger's record of that.
type Deed struct{ By, Action, Subject, Key, Text string }

// deedMark starts such a note. No version of an attempt's note is this high.
const deedMark = 0xfc

func init() { wire.Stored[Deed]("provider's deed", 1) }

func (d *Deed) Code(c *wire.Coder) { c.Fields(&d.By, &d.Action, &d.Subject, &d.Key, &d.Text) }

// Note is what the ledger is to keep.
func (d Deed) Note() []byte { return append([]byte{deedMark}, wire.Encode(&d)...) }

// DeedIn reads an escrow's note, and reports whether that is a deed.
func DeedIn(e *protocol.Escrow) (Deed, bool) {
	text, marked := bytes.CutPrefix(e.Note, []byte{deedMark})
	if d := new(Deed); marked && wire.Decode(text, d) == nil {
		return *d, true
	}
	return Deed{}, false
}

// Transfer describes an executed escrow that is neither a payment of our customers' nor one to them:
// a plain transfer, an issue, a deposit or a withdrawal. A fee is shown only to its payee, since its payer has it in the payment's cost.
func Transfer(ledger string, e *protocol.Escrow) client.Payment {
	deed, _ := DeedIn(e)
	payment, isFee := e.FeeFor()
	if isFee {
		deed.Text = "fee for " + payment.String()
	} else if e.Attempt == protocol.LedgersAttempt && (e.Payer == protocol.Suspense || e.Payee == protocol.Suspense) {
		deed.Text = settlementMemo(protocol.PaymentID(e.Key))
	}
	return client.Payment{
		ID: e.ID.String(), State: client.Paid, Amount: int64(e.Amount), Updated: Updated(e), Key: deed.Key, Memo: deed.Text,
		Sender: ledger + ":" + e.Payer, Receiver: ledger + ":" + e.Payee, Incoming: isFee,
	}
}
