package resources

import (
	"bytes"
	"context"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
)

// A payment's memo names its bill, and is in a letter. This file is for payments whose letters we can no longer open.

func lostItsMemo(p *client.Payment) bool { return p.Incoming && p.Sender == "" && p.Memo == "" }

func payeeOf(p *client.Payment) string {
	_, account, _ := strings.Cut(p.Receiver, ":")
	return account
}

// billThatAccepted returns the bill in which a payment has room, or nil.
func billThatAccepted(v state.View, p *client.Payment) *Bill {
	for row := range v.Scan(records.Bills.Key(payeeOf(p)+"."), "", false) {
		if !bytes.Contains(row.Stated(), []byte(p.ID)) { // A revoked key leaves every row withheld.
			continue
		}
		if b, err := LoadBill(v, strings.TrimPrefix(row.Key, records.Bills.Key(""))); err == nil && b.Accepted[p.ID] != 0 {
			return b
		}
	}
	return nil
}

// giveUpBillsFor follows the counting of some payments. A restore may have lost the room that one had, and then nothing says which bill it paid.
func (s *Server) giveUpBillsFor(ctx context.Context, ended []client.Event) error {
	view, done := s.rows.Peek(), map[string]bool{}
	for i := range ended {
		p := &ended[i].Payment
		if !lostItsMemo(p) || p.State != client.Paid || done[p.Receiver] {
			continue
		}
		restore, _ := records.LastRestore(view)
		if _, counted := view.Get(PaidPrefix + p.ID); !counted && p.Prepared <= restore.Seen.Add(paymentTime).UnixMicro() { // The two clocks may differ.
			if err := s.giveUpBills(ctx, payeeOf(p), restore); err != nil {
				return err
			}
			done[p.Receiver] = true
		}
	}
	return nil
}
