// Package proofs checks the signatures in what members send to a ledger's leader, once for all the replicas.
// It also remembers who has sent forgeries, and so had it work in vain.
package proofs

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
)

// A forgery also spoils the batch that it is checked in, so beyond this many
// signatures a member is Busy for whatever needs checking.
const (
	forgeriesPerSecond = 320
	ForgeryBurst       = 256
	SealForgery        = 8 // What a bad certificate counts as.
	// maxForgeryDebt is short, because a connector may have had its forgeries from another ledger, and has real claims to make.
	maxForgeryDebt = 500 * time.Millisecond
)

// A Checker is one leader's.
type Checker struct {
	Verified protocol.Verified

	book      *book.Book
	forgeries flow.Limit // By member's name.

	folder        Folder
	root, answers protocol.Hash // The last root of acceptances, and what is signed of it.
	checks        []protocol.Check
	needs         []int
}

// New returns one that reads a book, and never changes it.
func New(b *book.Book) *Checker {
	return &Checker{book: b, forgeries: flow.Limit{PerSecond: forgeriesPerSecond, Burst: ForgeryBurst}}
}

// Forged charges a member for signatures that were checked in vain.
func (c *Checker) Forged(now protocol.Instant, member string, signatures int) {
	if c.forgeries.Wait(now, member, 0) < maxForgeryDebt {
		c.forgeries.Charge(now, member, signatures)
	}
}

// Forging reports whether a member has had too many of those lately.
func (c *Checker) Forging(now protocol.Instant, member string) bool {
	return c.forgeries.Wait(now, member, 0) > 0
}

// Charter checks one, and reports whether the book lacks it.
func (c *Checker) Charter(directory *config.Directory, m *protocol.Charter) (_ protocol.Refusal, needed bool) {
	if adopted := c.book.Charter(m.Committee.ID()); adopted != nil && adopted.Until >= m.Until {
		return protocol.OK, false
	}
	// The ledger must be able to ask a quorum for verdicts. To demand all would let one member end the committee by being expelled.
	unlisted := 0
	for _, notary := range m.Committee.Members {
		if member := directory.Identified(notary.Identity); member == nil || member.Role != config.Notary {
			unlisted++
		}
	}
	if unlisted > m.Committee.F() {
		return protocol.UntrustedCommittee, false
	}
	if !m.Genuine() {
		return protocol.BadCertificate, false
	}
	return protocol.OK, true
}

// Reinstate checks a proof as a Claim's or a verdict's would be. It leaves out a charter that the book has.
func (c *Checker) Reinstate(directory *config.Directory, m *protocol.Reinstate) protocol.Refusal {
	if !c.book.Window().Covers(&m.Terms) {
		return protocol.Expired
	}
	charter := c.book.Charter(m.Terms.Committee)
	if m.Charter != nil {
		refusal, needed := c.Charter(directory, m.Charter)
		if refusal != protocol.OK {
			return refusal
		}
		if charter = m.Charter; !needed {
			m.Charter = nil
		}
	}
	if m.Terms.Mode == protocol.Atomic && charter == nil {
		return protocol.NoCharter
	}
	if m.Proof == nil {
		return protocol.OK
	}
	verdict := protocol.Verdict{Payment: m.Terms.ID(), Execute: true}
	accepted, ok := verdict.Answered(m.Terms.Signer(), &m.Proof.Acceptance)
	if !ok || !c.Verified.All([]protocol.Check{accepted}) {
		return protocol.BadSignature
	}
	if proof := m.Proof.Certificate; proof != nil {
		root, folded := protocol.Fold(verdict.Leaf(), proof.Path)
		if checks, ok := proof.Seal.Checks(root, &charter.Committee); !folded || !ok || !c.Verified.All(checks) {
			return protocol.BadCertificate
		}
	}
	return protocol.OK
}
