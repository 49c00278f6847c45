// Package consents signs and sends a connector's consents. A consent is a function of an incoming escrow, as its ledger shows it,
// and of the one letter that the escrow carries. So it needs no memory: after any restart the connector gives the same one, and no other.
package consents

import (
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A Consent is one that has been given.
type Consent struct {
	message protocol.Consented
	to      string   // The receiver's wallet.
	next    *Consent // To the same payment.
	queued  bool
}

// A Giver has the consents to the payments that are under way. The zero value has none.
type Giver struct {
	given    map[protocol.PaymentID]*Consent
	unsigned []*protocol.Consented
	key      protocol.PrivateKey // That those are for.
	unsent   []*Consent
}

// Give makes a consent, to be sent to a wallet when the round ends.
func (g *Giver) Give(key protocol.PrivateKey, payment protocol.PaymentID, link protocol.Hash, to string) *Consent {
	c := &Consent{message: protocol.Consented{Payment: payment, Consent: protocol.Consent{Link: link}}, to: to}
	if g.given == nil {
		g.given = map[protocol.PaymentID]*Consent{}
	}
	first, others := g.given[payment], 0
	for other := first; other != nil; other = other.next {
		others++
	}
	if others < protocol.MaxConsents { // Only a cheat brings more, and they would make a Remind dear.
		c.next, g.given[payment] = first, c
	}
	if len(g.unsigned) > 0 && g.key.Public() != key.Public() {
		g.sign()
	}
	g.key, g.unsigned = key, append(g.unsigned, &c.message)
	g.queue(c)
	return c
}

// Forget stops answering reminders for a consent.
func (g *Giver) Forget(c *Consent) {
	first := g.given[c.message.Payment]
	for at := &first; *at != nil; at = &(*at).next {
		if *at == c {
			*at = c.next
			break
		}
	}
	if first == nil {
		delete(g.given, c.message.Payment)
	} else {
		g.given[c.message.Payment] = first
	}
}

// Len is the number of payments that have consents.
func (g *Giver) Len() int { return len(g.given) }

// Remind sends a wallet its consents to a payment again.
func (g *Giver) Remind(wallet string, payment protocol.PaymentID) {
	for c := g.given[payment]; c != nil; c = c.next {
		if c.to == wallet {
			g.queue(c)
		}
	}
}

func (g *Giver) queue(c *Consent) {
	if !c.queued {
		c.queued, g.unsent = true, append(g.unsent, c)
	}
}

func (g *Giver) sign() {
	if len(g.unsigned) > 0 {
		g.key.SignConsents(g.unsigned)
	}
	clear(g.unsigned)
	g.unsigned = g.unsigned[:0]
}

// Send signs once for all the consents of a round.
func (g *Giver) Send(out *node.Outbox) {
	g.sign()
	for _, c := range g.unsent {
		c.queued = false
		out.Send(c.to, &c.message)
	}
	clear(g.unsent)
	g.unsent = g.unsent[:0]
}
