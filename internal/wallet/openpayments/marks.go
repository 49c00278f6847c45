package openpayments

import (
	"context"

	"example.com/relay/protocol"
)

// A mark is an inscription whose name says all that there is to say.

func (s *Server) mark(ctx context.Context, account, name string) error {
	_, err := s.wallet.Inscribe(ctx, s.address(account), name, []byte{1})
	if takesNoMarks(err) {
		return nil
	}
	return err
}

func (s *Server) hasMark(ctx context.Context, account, name string) (bool, error) {
	_, err := s.wallet.Inscribe(ctx, s.address(account), name, nil)
	if refused(err, protocol.NotFound) || takesNoMarks(err) {
		return false, nil
	}
	return err == nil, err
}

// takesNoMarks reports whether we only watch an account, or a restore has taken it. Our disk's word is then all that there is.
func takesNoMarks(err error) bool {
	return refused(err, protocol.NotAuthorized) || refused(err, protocol.UnknownAccount)
}
