package customer

import (
	"strings"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// The memo of a transfer that settles a break, or repays that, says what it stands for.
const (
	advanceMemo   = "advance for a break"
	inPlaceOfMemo = "in place of payment "
)

func settlementMemo(standsFor protocol.PaymentID) string {
	if standsFor == (protocol.PaymentID{}) {
		return advanceMemo
	}
	return inPlaceOfMemo + standsFor.String()
}

// Settles reports whether a view is of such a transfer. It returns the ID of the payment that it stands for, or "" for an advance to a payer.
// No other transfer of the suspense account has a memo.
func Settles(ledger string, p *client.Payment) (standsFor string, ok bool) {
	if suspense := ledger + ":" + protocol.Suspense; p.Mode != "" || p.State != client.Paid || p.Sender != suspense && p.Receiver != suspense {
		return "", false
	}
	if p.Memo == advanceMemo {
		return "", true
	}
	return strings.CutPrefix(p.Memo, inPlaceOfMemo)
}
