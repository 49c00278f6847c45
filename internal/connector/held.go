package connector

import (
	"example.com/relay/internal/connector/claims"
	"example.com/relay/protocol"
)

// hearDue comes before the changes of its message.
func (v *venue) hearDue(now protocol.Instant, due []protocol.Notice) {
	for _, n := range due {
		v.claims.Hold(n.On(v.id), n.Payment, n.Expiry, claims.MaxHeld)
		if !v.chosen {
			v.show(now)
		}
	}
}

// hear takes note of a change, and reports whether it shows an escrow that is held here for an account.
func (v *venue) hear(e *protocol.Escrow, payment protocol.PaymentID, account string) (held bool) {
	held = e.State == protocol.Prepared && e.Payee == account && v.has(e)
	switch {
	case e.Terms.Mode != protocol.Universal:
	case held:
		v.claims.Hold(e.ID, payment, e.Expiry, claims.MaxShown)
	case e.State != protocol.Prepared && (v.claims.Holds(e.ID) || e.Payee == account && v.has(e)):
		v.claims.Settle(e.ID)
	}
	return held
}

// hearSettled comes after the changes of its message.
func (v *venue) hearSettled(settled []protocol.EscrowID) {
	for _, id := range settled {
		if v.claims.Holds(id) { // A bare ID could be another ledger's.
			v.claims.Settle(id)
		}
	}
}
