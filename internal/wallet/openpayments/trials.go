package openpayments

import (
	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// An offer takes its room in a bill before the wallet is asked to sign for it. If the wallet refuses, the room must
// come back: it would keep other payers out, and have the offer accepted unasked after a restart. Several calls can
// share that room, so it is the last of them that frees it. Trials are by offer, and are used in the store's turns.
type trials map[string]*trial

type trial struct {
	calls  int  // That have yet to hear from the wallet.
	signed bool // Or may have been.
}

// join adds a call to an offer's trial. There is none if the offer had its room already, and an earlier call may have signed for it.
func (all *trials) join(offer string, fresh bool) bool {
	if *all == nil {
		*all = trials{}
	}
	tr := (*all)[offer]
	if tr == nil && !fresh {
		return false
	} else if tr == nil {
		tr = new(trial)
		(*all)[offer] = tr
	}
	tr.calls++
	return true
}

// endTrial takes the wallet's refusal of one call, or nil if that may have been signed.
func (s *Server) endTrial(t *tx, o *offer, refusal *client.Error) {
	tr := s.trials[o.ID]
	tr.calls--
	// An offer that is not found may have been paid, and counting it frees its room.
	tr.signed = tr.signed || refusal == nil || wallet.RefusalOf(refusal) == protocol.NotFound
	if tr.calls > 0 {
		return
	}
	delete(s.trials, o.ID)
	if tr.signed {
		return
	}
	if in := s.paidBy(t, &o.Payment); in != nil {
		delete(in.Accepted, o.ID)
		t.put(in)
	}
}
