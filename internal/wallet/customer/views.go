package customer

import (
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// HopViews shows a route to its sender.
func HopViews(hops []protocol.Hop) []client.Hop {
	views := make([]client.Hop, len(hops))
	for i, h := range hops {
		views[i] = client.Hop{Ledger: h.Ledger, Payee: h.Payee, Amount: int64(h.Amount), Expiry: TimeOf(h.Expiry)}
	}
	return views
}

// TimeOf also drops a time that JSON cannot write, as another firm's ledger may report.
func TimeOf(t protocol.Instant) time.Time {
	if t <= 0 || t.Time().Year() > 9999 {
		return time.Time{}
	}
	return t.Time()
}

// Known keeps a stranger's words out of our customer's record.
func Known(r protocol.Refusal) protocol.Refusal {
	if r != protocol.OK && !Explained(r) {
		return protocol.Malformed
	}
	return r
}

// AboutAccount reports whether a refusal is of the address that the customer gave, and so nobody else's fault.
func AboutAccount(r protocol.Refusal) bool {
	return r == protocol.UnknownAccount || r == protocol.NotAuthorized
}
