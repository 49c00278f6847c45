package sim

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// These cheats gain nothing for whoever plays them. They aim to have an honest
// connector blamed, or an order delivered twice.
const (
	garble cheats.How = "garble" // A connector spoils the next payee's letter.
	disown cheats.How = "disown" // A connector whose outgoing escrow executed hands back its incoming one.
	botch  cheats.How = "botch"  // A connector sends a consent with a false signature.
	lure   cheats.How = "lure"   // A wallet agrees to a payment for an account that does not exist.
)

// mischief returns what the machine sends in place of its core's message.
func (m *machine) mischief(message wire.Value) wire.Value {
	switch message := message.(type) {
	case *protocol.Answer:
		if message.Refusal == protocol.UnknownAccount && slices.Contains(m.cheats, lure) {
			return &protocol.Answer{Tag: message.Tag}
		}
	case *protocol.Request:
		if body := m.mischief(message.Body); body != message.Body {
			return &protocol.Request{Tag: message.Tag, Body: body}
		}
	case *protocol.Prepare:
		if m.Role == config.Connector && m.audit.deeds[deed{m.Name, message.Terms.ID()}] == garble {
			spoiled := *message
			spoiled.Route.Letters = append([][]byte{[]byte("nothing that will open")}, message.Route.Letters[1:]...)
			return &spoiled
		}
	case *protocol.Consented:
		if m.audit.deeds[deed{m.Name, message.Payment}] == botch {
			forged := *message
			forged.Consent.Proof.Signature[0]++
			return &forged
		}
	case *protocol.Claim:
		if e := m.audit.escrows[message.Escrow]; e != nil && m.audit.deeds[deed{m.Name, e.payment.id}] == disown {
			return &protocol.HandBack{Escrow: message.Escrow}
		}
	}
	return message
}
