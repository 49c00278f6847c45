package openpayments

import (
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// Description returns the one in the metadata of the bill that a payment has paid, or of the outgoing payment that it is, while we have that.
// Anybody can write a memo, so only a record of the payment's own account counts.
func Description(rows state.View, p *client.Payment) string {
	kind, name, address := records.Payments, p.Key, p.Sender
	if p.Incoming {
		kind, name, address = records.Bills, p.Memo, p.Receiver
	}
	id, ours := strings.CutPrefix(name, customer.BillPrefix)
	if _, account, _ := strings.Cut(address, ":"); !ours || records.AccountIn(id) != account {
		return ""
	}
	var record struct{ Metadata map[string]any }
	records.Get(rows, kind.Key(id), &record)
	description, _ := record.Metadata["description"].(string)
	return description
}
