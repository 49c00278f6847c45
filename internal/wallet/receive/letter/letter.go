// Package letter reads the invitations that come sealed in incoming escrows, and judges who wrote them.
package letter

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// A Letter is an invitation as it came in an escrow.
type Letter struct {
	protocol.Invitation
	Writer protocol.PublicKey
}

// A Finding is what an escrow's letter shows, by the present directory.
type Finding uint8

const (
	Junk     Finding = iota // It is not the last hop of a payment to one of our customers, just as its sender meant it to be.
	Doubted                 // Its only fault is that we do not believe its keys.
	Believed                // Its origin wrote it.
)

// A Reader opens one wallet's letters.
type Reader struct {
	config  *config.Node
	home    *customer.Home
	market  *market.Market
	postbox *protocol.Postbox
	// lost are keys of the nodes that we have replaced. They only read settled escrows: we answer no offer in their name.
	lost []protocol.PrivateKey
	all  []protocol.PrivateKey // Those, and then the ones that we hold. It is nil if there are none of those.
}

// NewReader returns one.
func NewReader(c *config.Node, home *customer.Home, m *market.Market, postbox *protocol.Postbox) *Reader {
	return &Reader{config: c, home: home, market: m, postbox: postbox}
}

// Reload adopts a new configuration.
func (r *Reader) Reload(c *config.Node) {
	r.config = c
	r.postbox.SetKeys(c.Key, c.Held())
	r.Recover(r.lost)
}

// Recover takes the keys of the nodes that we have replaced.
func (r *Reader) Recover(lost []protocol.PrivateKey) {
	if len(lost) > 0 {
		r.lost, r.all = lost, slices.Concat(lost, r.config.Held())
	}
}

// postboxFor returns the postbox, with the keys that may read an escrow.
func (r *Reader) postboxFor(e *protocol.Escrow) *protocol.Postbox {
	switch {
	case r.all == nil:
	case e.State == protocol.Prepared:
		r.postbox.SetKeys(r.config.Key, r.all[len(r.lost):])
	default:
		r.postbox.SetKeys(r.config.Key, r.all)
	}
	return r.postbox
}

// SpoiltByRevocation reports whether it may be only the revocation of our key that keeps us from believing an executed escrow's letter.
func (r *Reader) SpoiltByRevocation(e *protocol.Escrow, now Finding) bool {
	if r.SignsWith(&e.Terms) || slices.ContainsFunc(r.lost, func(key protocol.PrivateKey) bool { return key.Public() == e.Terms.Signer() }) {
		return now == Doubted
	}
	return r.config.Self().Firm.Revoked(e.Terms.Receiver) && (now == Doubted || !r.Opens(e))
}

// FromExpelled reports whether an escrow for our key has a letter that a member wrote who has since been expelled.
func (r *Reader) FromExpelled(e *protocol.Escrow) bool {
	if r.config.Network.Signed == nil || !r.config.Self().Firm.Granted(protocol.Signing, e.Terms.Receiver) {
		return false
	}
	origin, in := r.config.Network.Signed.Firm(e.Route.Origin), new(protocol.Invitation)
	if origin.Entry == nil || origin.Entry.Role != protocol.WalletRole || origin.Admission.Admitted {
		return false
	}
	_, opened := r.postboxFor(e).OpenFrom(origin.Entry, e, in)
	return opened && r.Describes(in, e)
}

// IsLast reports whether an escrow has the shape of a payment to one of our customers. The ledger shows a route only to the payee.
func IsLast(e *protocol.Escrow) bool {
	return e.Route.Origin != "" && len(e.Route.Letters) == 1 && e.State != protocol.Voided
}

// Open reads an escrow's letter into l, given the ID of its terms.
func (r *Reader) Open(e *protocol.Escrow, id protocol.PaymentID, l *Letter) Finding {
	origin := r.market.Peer(e.Route.Origin)
	if origin == nil || !IsLast(e) {
		return Junk
	}
	keys, opened := r.postboxFor(e).OpenFor(id, origin.Firm, e, &l.Invitation)
	l.Writer = keys.Writer.Value
	believed := opened && r.believes(origin.Firm, keys, e)
	if !believed {
		if own := r.own(e); own != nil {
			*l, opened, believed = *own, true, true
		}
	}
	switch {
	case !opened || !r.IsFrom(origin.Name, &l.Details) || !r.Describes(&l.Invitation, e):
		return Junk
	case !believed:
		return Doubted
	}
	return Believed
}

// Opens reports whether any key that we know of opens an escrow's letter.
func (r *Reader) Opens(e *protocol.Escrow) (opened bool) {
	if origin := r.market.Peer(e.Route.Origin); origin != nil {
		_, opened = r.postboxFor(e).OpenFrom(origin.Firm, e, new(protocol.Invitation))
	}
	return opened
}

// Reopen reads a letter that was once believed, and needs no directory. It returns nil if our key file has lost its key.
func (r *Reader) Reopen(e *protocol.Escrow, writer protocol.PublicKey) *Letter {
	l := &Letter{Writer: writer}
	if !r.postboxFor(e).Open(writer, e, &l.Invitation) || !r.Describes(&l.Invitation, e) {
		return nil
	}
	return l
}

// own opens the letter of a payment from one of our customers to another, or returns
// nil. Any key that we have had will do, since the ledger itself shows who the sender is.
func (r *Reader) own(e *protocol.Escrow) *Letter {
	if len(e.Note) == 0 && !r.home.Knows(e.Payer) { // The ledger shows a note only to those who hold the payer's account.
		return nil
	}
	for _, key := range slices.Backward(r.config.Held()) {
		l := &Letter{Writer: key.Public()}
		if r.postboxFor(e).Open(l.Writer, e, &l.Invitation) && l.Details.Sender == r.home.Address(e.Payer) {
			return l
		}
	}
	return nil
}

// believes reports whether a letter's keys show that its origin wrote it. With
// an old key of either wallet's, anyone could say that any customer was the sender.
func (r *Reader) believes(origin *protocol.Entry, keys protocol.LetterKeys, e *protocol.Escrow) bool {
	own, at := r.config.Self().Firm, e.PreparedAt
	switch {
	case e.State == protocol.Executed && r.SignsWith(&e.Terms) && !own.Stolen(e.Terms.Receiver, at):
		return true // Only we can have accepted it, so we believed it then.
	case own.Stolen(keys.Reader, at):
		return false
	case e.State == protocol.Prepared:
		return origin.Current(protocol.Letters, keys.Writer, at)
	}
	return origin.WasCurrent(protocol.Letters, keys.Writer, at)
}

// SignsWith reports whether the terms name a key of ours.
func (r *Reader) SignsWith(terms *protocol.Terms) bool {
	_, held := r.config.Holding(terms.Signer())
	return held
}

// IsFrom reports whether details are well formed, and come from the wallet of the sender that they name.
func (r *Reader) IsFrom(origin string, d *protocol.Details) bool {
	sender := r.market.WalletOf(d.Sender.Ledger)
	return sender != nil && sender.Name == origin && d.Amount.Valid() &&
		protocol.ValidName(d.Sender.Account) && protocol.ValidName(d.Receiver.Account) && len(d.Memo) <= protocol.MaxMemo
}

// Describes reports whether an invitation is for this very escrow, and names the consents that its terms require.
func (r *Reader) Describes(in *protocol.Invitation, e *protocol.Escrow) bool {
	d := &in.Details
	return e.Terms.Details == d.Digest() && d.Receiver == r.home.Address(e.Payee) && d.Amount == e.Amount &&
		len(in.Requirements) <= protocol.MaxConsents && protocol.ConsentsOf(protocol.HashesOf(in.Requirements)) == e.Terms.Consents
}
