package openpayments

import (
	"context"
	"errors"
	"sync"

	"example.com/relay/protocol"
)

// Each grant has its own acts, so the ledger would let two grants take up one quote. The payment would then count
// against both, though one is refused. So they take turns, and the second finds the first's payment before it acts.

// takers has the payments whose acts are being made, by ID. Each channel is closed when that turn ends.
type takers struct{ sync.Map }

func (t *takers) await(ctx context.Context, id string) (end func(), err error) {
	ours := make(chan struct{})
	for {
		theirs, taken := t.LoadOrStore(id, ours)
		if !taken {
			return func() { t.Delete(id); close(ours) }, nil
		}
		select {
		case <-theirs.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// enactPayment is enact for a payment, in its quote's turn.
func (s *Server) enactPayment(ctx context.Context, g *grant, p *outgoing, decide func(*grant) (act, error)) error {
	if !p.Quoted { // Its ID comes from its grant's token.
		_, err := s.enact(ctx, g, decide)
		return err
	}
	end, err := s.takers.await(ctx, p.ID)
	if err != nil {
		return err
	}
	defer end()
	if err := s.settleDoubt(ctx, g, p.ID); err != nil {
		return err
	}
	_, err = s.enact(ctx, g, func(g *grant) (act, error) {
		a, err := decide(g)
		if err == nil { // The note comes first, since we may be killed while the act is on its way.
			_, err = edit(s.store, quotes, p.ID, func(_ *tx, q *quote) error { q.Doubted = g.ID; return nil })
		}
		return a, err
	})
	return err
}

// settleDoubt learns the fate of another grant's act for a quote, which may still be on its way to the ledger.
func (s *Server) settleDoubt(ctx context.Context, g *grant, id string) error {
	if _, err := load[outgoing](s.store, outgoingPayments, id); !refused(err, protocol.NotFound) {
		return err // It has been taken up, so nobody will act.
	}
	q, err := load[quote](s.store, quotes, id)
	if err == nil && q.Doubted != "" && q.Doubted != g.ID {
		if err = s.fence(ctx, q.Doubted); err == nil {
			_, err = edit(s.store, quotes, id, func(_ *tx, q *quote) error { q.Doubted = ""; return nil })
		}
	}
	if refused(err, protocol.NotFound) {
		return nil
	}
	return err
}

var errEnded = errors.New("the grant has ended")

// fence makes an act that changes nothing. It either takes the number of one that is on its way, or is handed that.
func (s *Server) fence(ctx context.Context, id string) error {
	g, err := load[grant](s.store, grants, id)
	if err == nil {
		g, err = s.catchUp(ctx, g)
	}
	if err != nil {
		return err
	}
	_, err = s.enact(ctx, g, func(g *grant) (act, error) {
		if g.State != issued {
			return act{}, errEnded
		}
		return g.tokenAct(), nil
	})
	if err == errEnded {
		return nil
	}
	return err
}
