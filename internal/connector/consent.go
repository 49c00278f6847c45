package connector

import (
	"slices"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A consent is a function of an incoming escrow, as its ledger shows it, and of the one letter
// that the escrow carries. So it needs no memory: after any restart we give the same one, and no other.
type consent struct {
	protocol.Consented
	to     string // The receiver's wallet.
	queued bool
}

// consents are those that we have given for payments under way.
type consents struct {
	given    map[protocol.PaymentID][]*consent
	unsigned []*protocol.Consented
	key      protocol.PrivateKey // That those are for.
	unsent   []*consent
}

// consent consents to a forward whose incoming escrow we have read from its ledger, if its letter asks for that.
// It checks no price: a consent releases only an escrow that we locked for this very link, and we checked then.
func (c *Connector) consent(f *forward) *consent {
	if f.advance.Unbacked() {
		panic("connector: a consent on the word of a Lock")
	}
	if !f.in.Terms.NeedsConsents() || f.leg.Consent == nil {
		return nil
	}
	key, ours := c.config.Holding(*f.leg.Consent) // Even if it has since been revoked.
	destination := c.config.Network.Ledger(f.leg.Destination)
	if !ours || destination == nil || destination.Wallet == "" {
		return nil
	}
	return c.consents.give(key, f.in.Terms.ID(), f.link(), destination.Wallet)
}

func (f *forward) link() protocol.Hash { return protocol.Link(f.in.ID, f.inHop(), f.leg.Out) }

func (cs *consents) give(key protocol.PrivateKey, payment protocol.PaymentID, link protocol.Hash, to string) *consent {
	m := &consent{Consented: protocol.Consented{Payment: payment, Consent: protocol.Consent{Link: link}}, to: to}
	if len(cs.given[payment]) < protocol.MaxConsents { // Only a cheat brings more, and they would make a Remind dear.
		cs.given[payment] = append(cs.given[payment], m)
	}
	if len(cs.unsigned) > 0 && cs.key.Public() != key.Public() {
		cs.sign()
	}
	cs.key, cs.unsigned = key, append(cs.unsigned, &m.Consented)
	cs.queue(m)
	return m
}

func (cs *consents) forget(m *consent) {
	if m == nil {
		return
	}
	cs.given[m.Payment] = slices.DeleteFunc(cs.given[m.Payment], func(other *consent) bool { return other == m })
	if len(cs.given[m.Payment]) == 0 {
		delete(cs.given, m.Payment)
	}
}

func (cs *consents) remind(wallet string, payment protocol.PaymentID) {
	for _, m := range cs.given[payment] {
		if m.to == wallet {
			cs.queue(m)
		}
	}
}

func (cs *consents) queue(m *consent) {
	if !m.queued {
		m.queued, cs.unsent = true, append(cs.unsent, m)
	}
}

func (cs *consents) sign() {
	if len(cs.unsigned) > 0 {
		cs.key.SignConsents(cs.unsigned)
	}
	cs.unsigned = nil
}

// send signs once for all the consents of a round.
func (cs *consents) send(out *node.Outbox) {
	cs.sign()
	for _, m := range cs.unsent {
		m.queued = false
		out.Send(m.to, &m.Consented)
	}
	cs.unsent = nil
}
