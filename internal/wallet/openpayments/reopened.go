package openpayments

import (
	"context"

	"example.com/relay/protocol"
)

// This file puts off the mending of an account that a restore has taken from the ledger, until it is opened again.

// mendable reports whether the ledger has an account. If not, it notes that for mendReopened.
func (s *Server) mendable(ctx context.Context, account string) (bool, error) {
	err := s.exists(ctx, account)
	if refused(err, protocol.UnknownAccount) {
		s.unmended.Store(account, true)
		return false, nil
	}
	return err == nil, err
}

func (s *Server) mendReopened(ctx context.Context) error {
	var accounts []string
	for key := range s.unmended.Range {
		accounts = append(accounts, key.(string))
	}
	for _, account := range accounts {
		s.unmended.Delete(account) // First, since the mending may note it anew.
		if err := s.mendAccount(ctx, account); err != nil {
			s.unmended.Store(account, true)
			return err
		}
	}
	return nil
}

func (s *Server) mendAccount(ctx context.Context, account string) error {
	if open, err := s.mendable(ctx, account); !open {
		return err
	}
	if err := s.mendKeysUnder(ctx, account+"/"); err != nil {
		return err
	}
	if err := s.mendBills(ctx, account+"."); err != nil {
		return err
	}
	return s.mendAllTerms(ctx, account+".")
}
