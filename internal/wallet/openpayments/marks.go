package openpayments

import (
	"context"

	"example.com/relay/protocol"
)

// bareMark is the text of a mark: an inscription whose name says all that there is to say.
var bareMark = []byte{1}

func (s *Server) mark(ctx context.Context, account, name string) error {
	_, err := s.inscribe(ctx, account, name, bareMark)
	return err
}

func (s *Server) hasMark(ctx context.Context, account, name string) (bool, error) {
	text, err := s.inscribe(ctx, account, name, nil)
	return len(text) > 0, err
}

// inscribe returns the text that the ledger has, or none. An account that takes no marks seems to take each, and to have none.
func (s *Server) inscribe(ctx context.Context, account, name string, text []byte) ([]byte, error) {
	found, err := s.wallet.Inscribe(ctx, s.address(account), name, text)
	if text == nil && refused(err, protocol.NotFound) || takesNoMarks(err) {
		return text, nil
	}
	return found, err
}

// countMarks counts a series that has no gap, in strides that double while they find one. It takes those before a number for granted.
func (s *Server) countMarks(ctx context.Context, account string, name func(number int) string, count int) (int, error) {
	for stride := 1; stride > 0; {
		found, err := s.hasMark(ctx, account, name(count+stride-1))
		switch {
		case err != nil:
			return 0, err
		case found:
			count, stride = count+stride, 2*stride
		default:
			stride /= 2
		}
	}
	return count, nil
}

// takesNoMarks reports whether we only watch an account, or a restore has taken it. Our disk's word is then all that there is.
func takesNoMarks(err error) bool {
	return refused(err, protocol.NotAuthorized) || refused(err, protocol.UnknownAccount)
}
