package restore

import "example.com/relay/protocol"

// A closed slot on a restored ledger may hide a hop that was passed on, so forwarding does not hand back the escrow before it.
// That would cost us nothing, but would cost the operator if the receiver has been paid. Only the origin knows the later hops.

// A question is a Stuck that we have sent. Nothing waits for its answer, and each look sends another.
type question struct {
	origin     string
	payment    protocol.PaymentID
	disclaimed bool
}

// freeIfStuck hands back a held universal escrow whose onward slot is closed, if its origin has disclaimed it since the last look.
func (a *audit) freeIfStuck(h *hop, in, out *protocol.Evidence) {
	last := h.question
	h.question = nil
	closed := out != nil && out.State != protocol.Prepared && (out.State != protocol.Executed || out.Terms != in.Terms)
	switch {
	case !closed, in.State != protocol.Prepared, in.Terms.Mode != protocol.Universal, len(in.Route.Stub) == 0:
	case last != nil && last.disclaimed && last.payment == in.Terms.ID():
		a.do(h.ledger, &protocol.HandBack{Escrow: in.ID}, func(*protocol.Reply) {})
	default:
		h.question = &question{origin: in.Route.Origin, payment: in.Terms.ID()}
		a.out.Send(in.Route.Origin, &protocol.Stuck{Escrow: in.ID, Terms: in.Terms, Stub: in.Route.Stub})
	}
}

func (a *audit) disclaimed(from string, m *protocol.Disclaim) {
	if h := a.watching[place{m.Ledger, m.Escrow, true}]; h != nil && h.question != nil && h.question.origin == from && h.question.payment == m.Payment {
		h.question.disclaimed = true
	}
}
