package cheats

import (
	"slices"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// Wallet makes a receiver's wallet stall. It says that every account accepts automatically, and
// then neither answers a payment nor lets its sender withdraw it.
func Wallet(core node.Core, will Will) node.Core { return &wallet{core, will} }

type wallet struct {
	core node.Core
	will Will
}

func (w *wallet) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.Changes:
		sifted := *m
		sifted.Escrows = slices.DeleteFunc(slices.Clone(m.Escrows), func(e protocol.Escrow) bool {
			incoming := e.Route.Origin != "" // The ledger shows a route only to the payee.
			return incoming && e.State == protocol.Prepared && w.will.choose(now, e.Terms.ID()) == Stall
		})
		input = &sifted
	case *protocol.Withdraw:
		if len(w.will.Wants()) > 0 {
			return
		}
	}
	w.core.Step(now, from, input)
}

func (w *wallet) Ready(now protocol.Instant) node.Effects {
	effects := w.core.Ready(now)
	for i, e := range effects.Send {
		if m, ok := e.Message.(*protocol.Answer); ok && len(w.will.Wants()) > 0 {
			effects.Send[i].Message = &protocol.Answer{Tag: m.Tag, Standing: true}
		}
	}
	return effects
}
