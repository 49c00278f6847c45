package receive

import (
	"slices"

	"example.com/relay/protocol"
)

// A letter is an invitation as it came in an escrow.
type letter struct {
	protocol.Invitation
	writer protocol.PublicKey
}

// hasLastLetter reports whether an escrow has the shape of a payment to one of our customers. The ledger shows a route only to the payee.
func hasLastLetter(e *protocol.Escrow) bool {
	return e.Route.Origin != "" && len(e.Route.Letters) == 1 && e.State != protocol.Voided
}

// letterIn returns nil unless, by our present directory, the escrow is the last hop
// of a payment to one of our customers, just as its sender meant it to be.
func (r *Receiver) letterIn(e *protocol.Escrow) *letter {
	if l, believed := r.openLetter(e); believed {
		return l
	}
	return nil
}

// openLetter is letterIn, but also returns a letter whose only fault is that we do not believe its keys.
func (r *Receiver) openLetter(e *protocol.Escrow) (l *letter, believed bool) {
	origin := r.market.Peer(e.Route.Origin)
	if origin == nil || !hasLastLetter(e) {
		return nil, false
	}
	l = new(letter)
	keys, opened := r.postbox.OpenFrom(origin.Firm, e, &l.Invitation)
	l.writer = keys.Writer.Value
	believed = opened && r.believes(origin.Firm, keys, e)
	if !believed {
		if own := r.ownLetter(e); own != nil {
			l, opened, believed = own, true, true
		}
	}
	if !opened || !r.genuine(origin.Name, &e.Terms, &l.Details) || !r.describes(&l.Invitation, e) {
		return nil, false
	}
	return l, believed
}

// ownLetter opens the letter of a payment from one of our customers to another, or returns
// nil. Any key that we have had will do, since the ledger itself shows who the sender is.
func (r *Receiver) ownLetter(e *protocol.Escrow) *letter {
	if len(e.Note) == 0 && !r.home.Knows(e.Payer) { // The ledger shows a note only to those who hold the payer's account.
		return nil
	}
	for _, key := range slices.Backward(r.config.Held()) {
		l := &letter{writer: key.Public()}
		if r.postbox.Open(l.writer, e, &l.Invitation) && l.Details.Sender == r.home.Address(e.Payer) {
			return l
		}
	}
	return nil
}

// notedLetter stands in for the letter of a settled payment from one of our customers to another, or
// returns nil. It needs no key: the sender's note has the same details, and the terms have their digest.
func (r *Receiver) notedLetter(e *protocol.Escrow) *letter {
	if r.Ordered == nil || e.Route.Origin != r.config.Name {
		return nil
	}
	d, ours := r.Ordered(e)
	l := &letter{protocol.Invitation{Details: d}, e.Terms.Signer()}
	if !ours || !r.describes(&l.Invitation, e) {
		return nil
	}
	return l
}

// believes reports whether a letter's keys show that its origin wrote it. With
// an old key of either wallet's, anyone could say that any customer was the sender.
func (r *Receiver) believes(origin *protocol.Entry, keys protocol.LetterKeys, e *protocol.Escrow) bool {
	own, at := r.config.Self().Firm, e.PreparedAt
	switch {
	case e.State == protocol.Executed && r.signsWith(&e.Terms) && !own.Stolen(e.Terms.Receiver, at):
		return true // Only we can have accepted it, so we believed it then.
	case own.Stolen(keys.Reader, at):
		return false
	case e.State == protocol.Prepared:
		return origin.Current(protocol.Letters, keys.Writer, at)
	}
	return origin.WasCurrent(protocol.Letters, keys.Writer, at)
}

// describes reports whether an invitation is for this very escrow.
func (r *Receiver) describes(in *protocol.Invitation, e *protocol.Escrow) bool {
	d := &in.Details
	return e.Terms.Details == d.Digest() && d.Receiver == r.home.Address(e.Payee) && d.Amount == e.Amount && listsConsents(&e.Terms, in)
}

// reopen reads the letter of an escrow by its record, and needs no directory. It returns
// nil if the record is not this escrow's, or if our key file has lost the letter's key.
func (r *Receiver) reopen(e *protocol.Escrow, rec *record) *letter {
	l := new(letter)
	if !rec.names(e) || !r.postbox.Open(rec.Writer, e, &l.Invitation) || !r.describes(&l.Invitation, e) {
		return nil
	}
	l.writer = rec.Writer
	return l
}
