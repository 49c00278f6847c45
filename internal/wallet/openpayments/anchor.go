package openpayments

import (
	"context"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const anchorPause = 50 * time.Millisecond // Between two questions to the wallet, which cost the ledger nothing.

// anchor returns the account that holds the serial numbers and the register. It is empty while the wallet has none.
func (s *Server) anchor(ctx context.Context) (string, error) {
	for s.anchored.Load() == nil {
		account, err := s.wallet.Anchor(ctx)
		switch {
		case refused(err, protocol.Unavailable) && node.Sleep(ctx, anchorPause):
		case err != nil || account == "":
			return "", err
		default:
			s.anchored.CompareAndSwap(nil, &account)
		}
	}
	return *s.anchored.Load(), nil
}

// awaitAnchor returns none only once ctx has ended.
func (s *Server) awaitAnchor(ctx context.Context) string {
	for {
		if account, _ := s.anchor(ctx); account != "" || !node.Sleep(ctx, retryTime) {
			return account
		}
	}
}
