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

// A HandOver is a deed that gives an account to the holder with some number.
type HandOver struct {
	Deed   Deed
	Holder uint64
}

func init() {
	wire.Stored[Deed]("provider's deed", 1)
	wire.Stored[HandOver]("provider's deed with a holder", 2) // Its version tells it from a plain one.
}

func (h *HandOver) Code(c *wire.Coder) { c.Fields(&h.Deed, &h.Holder) }

func (d *Deed) Code(c *wire.Coder) { c.Fields(&d.By, &d.Action, &d.Subject, &d.Key, &d.Text) }

// Note is what the ledger is to keep.
func (d Deed) Note() []byte { return append([]byte{deedMark}, wire.Encode(&d)...) }

// Note is that of a plain deed if there is no holder.
func (h HandOver) Note() []byte {
	if h.Holder == 0 {
		return h.Deed.Note()
	}
	return append([]byte{deedMark}, wire.Encode(&h)...)
}

// DeedIn reads an escrow's note, and reports whether that is a deed.
func DeedIn(e *protocol.Escrow) (Deed, bool) {
	h, ok := HandOverIn(e)
	return h.Deed, ok
}

// HandOverIn is DeedIn with the holder, which is zero if the deed gives none.
func HandOverIn(e *protocol.Escrow) (HandOver, bool) {
	text, marked := bytes.CutPrefix(e.Note, []byte{deedMark})
	if !marked {
		return HandOver{}, false
	}
	if h := new(HandOver); wire.Decode(text, &h.Deed) == nil || wire.Decode(text, h) == nil {
		return *h, true
	}
	return HandOver{}, false
}

// Transfer describes an executed escrow that is neither a payment of our customers' nor one to them:
// a plain transfer, an issue, a deposit or a withdrawal. A fee is shown only to its payee, since its payer has it in the payment's cost.
func Transfer(ledger string, e *protocol.Escrow) client.Payment {
	deed, _ := DeedIn(e)
	payment, isFee := e.FeeFor()
	if reference := e.Reference(); reference != "" {
		deed.Text = reference
	} else if isFee {
		deed.Text = "fee for " + payment.String()
	} else if e.Attempt == protocol.LedgersAttempt && (e.Payer == protocol.Suspense || e.Payee == protocol.Suspense) {
		deed.Text = settlementMemo(protocol.PaymentID(e.Key))
	}
	return client.Payment{
		ID: e.ID.String(), State: client.Paid, Amount: int64(e.Amount), Updated: Updated(e), Key: deed.Key, Memo: deed.Text,
		Sender: ledger + ":" + e.Payer, Receiver: ledger + ":" + e.Payee, Incoming: isFee,
	}
}
