package node

import (
	"context"
	"log/slog"

	"example.com/relay/protocol"
)

// Tracing reports whether each step of a payment is to be logged.
func Tracing() bool { return slog.Default().Enabled(context.Background(), slog.LevelDebug) }

// trace logs a message once for each payment that it names. Every step of a
// payment is a message, so cores need no logging of their own for ordinary
// work. Signatures are left out: in universal mode one is as good as money.
func trace(direction, peer string, message any) {
	log := func(step string, payment protocol.PaymentID, more ...any) {
		slog.Debug(step, append([]any{"payment", payment, direction, peer}, more...)...)
	}
	switch m := message.(type) {
	case *protocol.Request:
		trace(direction, peer, m.Body)
	case *protocol.Propose:
		log("propose", m.Terms.ID(), "tag", m.Tag, "mode", m.Terms.Mode, "in", m.In.Ledger, "out", m.Leg.Out.Ledger)
	case *protocol.Invite:
		log("invite", m.Terms.ID(), "tag", m.Tag, "mode", m.Terms.Mode)
	case *protocol.Answer:
		if m.Refusal != protocol.OK { // Its tag is that of the proposal or invitation.
			slog.Debug("refuse", direction, peer, "tag", m.Tag, "refusal", m.Refusal)
		}
	case *protocol.Release:
		slog.Debug("release", direction, peer, "details", m.Details)
	case *protocol.Lock:
		log("lock", m.Terms.ID(), "in", m.In.Ledger)
	case *protocol.Consented:
		log("consent", m.Payment)
	case *protocol.Remind:
		log("remind", m.Payment)
	case *protocol.Prepare:
		log("prepare", m.Terms.ID(), "payer", m.Payer, "payee", m.Payee, "amount", m.Amount)
	case *protocol.Changes:
		for i := 0; i < len(m.Escrows) && len(m.Briefs) == 0; i++ {
			TraceChange(direction, peer, &m.Escrows[i])
		}
	case *protocol.Progress:
		log("progress", m.Payment, "refusal", m.Refusal)
	case *protocol.Withdraw:
		log("withdraw", m.Terms.ID())
	case *protocol.Submit:
		for _, v := range m.Verdicts() {
			log("submit", v.Payment, "accept", v.Execute)
		}
	case *protocol.Votes:
		for _, id := range m.Payments {
			log("vote", id, "fast", m.Fast)
		}
	case *protocol.Seals:
		for _, batch := range m.Batches {
			for _, p := range batch.Verdicts {
				log("seal", p.Payment, "execute", p.Execute)
			}
		}
	case *protocol.Ask:
		for i := range m.Payments {
			log("ask", m.Payments[i].ID())
		}
	case *protocol.Verdicts:
		for _, p := range m.Leaves {
			log("verdict", p.Payment, "execute", p.Execute)
		}
	}
}

// TraceChange logs one change. Where a message has Briefs, only the two ends of its stream know what changes it has, and they call this.
func TraceChange(direction, peer string, e *protocol.Escrow) {
	if e.Terms.Mode != protocol.Plain {
		slog.Debug(e.State.String(), "payment", e.Terms.ID(), direction, peer, "escrow", e.ID)
	}
}
