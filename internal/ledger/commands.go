package ledger

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/protocol"
)

// This file is the two ends of a command's way through a leader: who may give it, and what follows from its result.

// receives reports whether a caller is this ledger's wallet, and the receiver that some terms name.
func (l *leader) receives(c *caller, terms *protocol.Terms) bool {
	return c.Wallet && l.directory.Member(c.Name).Firm.Granted(protocol.Signing, terms.Receiver)
}

// queueCommand is given one that has passed book.Check.
func (l *leader) queueCommand(c *caller, m *protocol.Request, known book.Known, found *intake.Found) {
	refusal := protocol.OK
	if bar, ok := m.Body.(*protocol.Bar); ok && !l.receives(c, &bar.Terms) {
		refusal = protocol.NotAuthorized // A bar costs its maker nothing, so a stranger could use them all up.
	}
	if _, offer := m.Body.(*protocol.Receive); offer && !c.Wallet {
		refusal = protocol.NotAuthorized // It takes the payer's room.
	}
	if _, claim := m.Body.(*protocol.Claim); c.Waits && !claim {
		refusal = protocol.NotAuthorized // Or a firm would have three shares of whatever is limited by member.
	}
	if concernsRows(m.Body) && !c.Wallet {
		refusal = protocol.NotAuthorized
	}
	if a, ok := m.Body.(*protocol.Administer); ok && !c.Operator && l.directory.Is(a.Account, config.Connector) && l.book.Holders(a.Account) == nil {
		refusal = protocol.NameTaken // That connector's account must have its name.
	}
	if refusal == protocol.OK {
		refusal = authorize(c, m.Body)
	}
	if refusal == protocol.OK {
		refusal = l.book.HoldsBack(m.Body) // The book would say so too, but each repeat would be logged.
	}
	if again, ok := m.Body.(*protocol.Reinstate); ok && refusal == protocol.OK && l.book.EvadesFreeze(again) {
		refusal = protocol.Busy // A true hop must come again, since nothing holds its key.
	}
	if refusal == protocol.OK && (l.doubtsOrder(c, m) || l.dismissesEarly(m.Body)) {
		refusal = protocol.Unavailable
	}
	if refusal == protocol.OK {
		refusal = l.mayBeLost(c, m.Body)
	}
	if refusal == protocol.OK && l.callers.Crowds(c, m.Body) {
		refusal = protocol.OverLimit
		l.noteCrowded(c, m.Body, refusal)
	}
	if refusal == protocol.OK {
		refusal = l.admit(c, m, known, found)
	}
	if refusal != protocol.OK {
		l.callers.Refuse(c, m.Tag, refusal)
	}
}

func (l *leader) admit(c *caller, r *protocol.Request, known book.Known, found *intake.Found) protocol.Refusal {
	m := &intake.Command{
		Command: book.Command{Caller: c.Key, Operator: c.Operator, Body: r.Body, Term: r.Term}, Slots: known, Found: found,
		Member: c.Name, Connector: c.Connector, Asker: c, Tag: r.Tag, KeptTag: keptTag(r), Within: r.Within, NotBefore: l.notBefore(c, r.Body),
	}
	m.Known = &m.Slots
	if c.Swamped() && !l.intake.Reserved(m) {
		return protocol.Busy
	}
	if l.verifyVoid(c, m) || l.verifyReinstate(c, m) || l.recallTransfer(c, m) {
		return protocol.OK
	}
	return l.intake.Admit(m)
}

// answer finishes commands that will not be logged.
func (l *leader) answer(commands []*intake.Command) {
	for _, m := range commands {
		l.finish(m, book.Result{Refusal: m.Refusal})
	}
}

// finish answers a command, and frees its place.
func (l *leader) finish(m *intake.Command, result book.Result) {
	if l.intake.Done(m); m.Batch.Cites() && result.Refusal != protocol.OK {
		l.verdicts.Again(m)
	}
	c, asked := m.Asker.(*caller)
	if !asked {
		return
	}
	switch result.Refusal {
	case protocol.OverLimit, protocol.DiskFull:
		l.noteCrowded(c, m.Body, result.Refusal)
	case protocol.KeyReused:
		if result.Escrow != nil {
			l.noteFilled(c, result.Escrow)
		}
	case protocol.BadSignature:
		l.checker.Forged(l.now, c.Name, 1)
		if l.intake.Misdirected(m) { // Its escrow was not yet there when we looked.
			result.Refusal = protocol.NotFound
		}
	case protocol.BadCertificate:
		l.checker.Forged(l.now, c.Name, proofs.SealForgery)
	}
	if _, bar := m.Body.(*protocol.Bar); bar && result.Refusal == protocol.OK {
		l.asker.Barred()
	}
	if _, void := m.Body.(*protocol.Void); void && c.Connector && result.Escrow != nil {
		l.asker.Prompt(result.Escrow.ID)
		if result.Escrow.State != protocol.Voided {
			l.noteFilled(c, result.Escrow)
		}
	}
	if again, ok := m.Body.(*protocol.Reinstate); ok {
		l.asker.Prompt(again.On(l.ledger.ID)) // Its verdict may have come and gone.
	}
	r := callers.Reply{Reply: protocol.Reply{Tag: m.Tag, Refusal: result.Refusal}}
	if result.Received != nil {
		r.Body = result.Received
	}
	if result.Escrow != nil {
		r.Body = new(c.View(result.Escrow, l.book))
		l.callers.ShowAhead(c, result.Escrow)
	}
	if concernsRows(m.Body) {
		l.addTenure(c, &r.Reply)
	}
	if claim, ok := m.Body.(*protocol.Claim); ok && l.callers.Overtake(c, claim.Escrow, r.Reply) {
		return
	}
	// No payment waits for a connector to hear that its command simply worked, unless
	// that was to adopt a charter.
	_, charter := m.Body.(*protocol.Charter)
	r.Lazy = c.Connector && !charter && result == book.Result{}
	switch m.Body.(type) {
	case *protocol.Bar, *protocol.HandBack:
		r.AsPayee = true
	}
	l.callers.Reply(c, r)
}

// keptTag is the tag by which a stream may name the escrow that a request prepares, or zero.
func keptTag(m *protocol.Request) uint64 {
	if _, prepare := m.Body.(*protocol.Prepare); prepare && m.Kept {
		return m.Tag
	}
	return 0
}
