package resources

import (
	"context"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file keeps a bill from being shown without a payment that the wallet has told of. Payments are
// counted in order, and so may wait for seconds behind one whose news is held back, but they are told at once.

const (
	countPause = 5 * time.Millisecond
	countTime  = call.Time - time.Second // How long a request waits for the count.
)

var errUncounted = customer.Refuse(protocol.Unavailable, "the wallet has yet to count a payment that may have been made to this incoming payment: try again later")

// An acceptance is an offer that has room in a bill, until its end is counted.
type acceptance struct{ bill, offer string }

func acceptances(v state.View, bills ...string) (all []acceptance) {
	for _, id := range bills {
		if b, err := LoadBill(v, id); err == nil {
			for offer := range b.Accepted {
				all = append(all, acceptance{id, offer})
			}
		}
	}
	return all
}

// awaitCount returns once each offer is counted, or is known not to have ended in what the wallet has seen so far.
func (s *Server) awaitCount(ctx context.Context, open []acceptance) error {
	if len(open) == 0 {
		return nil
	}
	seen, err := s.wallet.Furthest(ctx)
	if err != nil {
		return err
	}
	for began := time.Now(); len(open) > 0 && s.counted.Load() < seen; {
		if b, err := LoadBill(s.rows.Peek(), open[0].bill); err != nil || b.Accepted[open[0].offer] == 0 {
			open = open[1:]
		} else if time.Since(began) > countTime || !node.Sleep(ctx, countPause) {
			return errUncounted
		}
	}
	return nil
}

// onceCounted is a handler that first waits for the count of the bill in its path.
func (s *Server) onceCounted(h call.Handler) call.Handler {
	return func(r *call.Request) (any, error) {
		if err := s.awaitCount(r.Context(), acceptances(s.rows.Peek(), r.PathValue("id"))); err != nil {
			return nil, err
		}
		return h(r)
	}
}
