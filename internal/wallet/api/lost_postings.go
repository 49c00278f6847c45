package api

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

var errNoBank = wallet.Refuse(protocol.NotFound, "this wallet has no bank's core: its configuration has no [bank] section")

func (s *server) lostPostings(r *request) (any, error) {
	if s.core.bank == nil {
		return nil, errNoBank
	}
	return s.core.bank.LostPostings(r.Context())
}

func (s *server) settlePostings(r *request) (any, error) {
	var settlement client.Settlement
	switch err := r.decode(&settlement); {
	case err != nil:
		return nil, err
	case s.core.bank == nil:
		return nil, errNoBank
	case len(settlement.IDs) == 0 || len(settlement.IDs) > client.MaxBatch:
		return nil, wallet.Refuse(protocol.Malformed, "name from 1 to %d postings, and not %d", client.MaxBatch, len(settlement.IDs))
	}
	return s.core.bank.Settle(r.Context(), settlement, func(deed customer.Deed) error { return s.office.Record(r.Context(), deed) })
}
