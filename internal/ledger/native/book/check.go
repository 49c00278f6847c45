package book

import (
	"strings"

	"slices"

	"example.com/relay/internal/ledger/firms/rows"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Check makes the checks on a command that need no state. What passes is
// bounded in size, except for Verdicts, and fit to be logged.
func Check(command wire.Value) protocol.Refusal {
	switch m := command.(type) {
	case *protocol.OpenAlike:
		return Check((*protocol.Open)(m))
	case *protocol.Open:
		return unless(validAccount(m.Account) && m.Owner != protocol.PublicKey{}, protocol.Malformed)
	case *protocol.Administer:
		return unless(validSlot(m.Slot, m.Note) && m.Attempt == 0 && walletMayOwn(m.Account) && m.Act <= protocol.CloseAccount, protocol.Malformed)
	case *protocol.Pool:
		return unless(walletMayOwn(m.Account) && protocol.ValidName(m.Prefix) && !strings.HasPrefix(m.Account, m.Prefix), protocol.Malformed)
	case *protocol.Transfer:
		if !validSlot(m.Slot, m.Note) || !protocol.ValidName(m.Payee) || m.Payer == protocol.Mint && m.Payee == protocol.Mint {
			return protocol.Malformed
		}
		return unless(m.Amount.Valid(), protocol.BadAmount)
	case *protocol.Prepare:
		switch {
		case !validSlot(m.Slot, m.Note) || !validAccount(m.Payer) || !validAccount(m.Payee) || !m.Route.Valid():
			return protocol.Malformed
		case !m.Amount.Valid(), m.Added().Fee < 0, m.Added().Fee > protocol.MaxAmount-m.Amount:
			return protocol.BadAmount
		case !m.Terms.Valid():
			return m.Terms.Check()
		}
		return unless(m.Expiry >= 0 && (m.Terms.Mode == protocol.Atomic) == (m.Expiry == 0), protocol.BadTerms)
	case *protocol.Void:
		return unless(validSlot(m.Slot, m.Note), protocol.Malformed)
	case *protocol.Bar:
		return m.Terms.Check()
	case *protocol.Receive:
		return unless(validReceive(m), protocol.Malformed)
	case *protocol.Charter:
		n := len(m.Committee.Members)
		return unless(m.Committee.Valid() && len(m.Grants) <= n && len(m.Founders) <= n && len(m.Renewers) <= n, protocol.BadCertificate)
	case *protocol.Verdicts:
		return unless(len(m.Seal.Votes) <= protocol.MaxNotaries, protocol.BadCertificate)
	case *protocol.Lead:
		return unless(rows.ValidLead(m), protocol.Malformed)
	case *protocol.Write:
		return unless(rows.ValidWrite(m), protocol.Malformed)
	case *protocol.Reinstate:
		return checkReinstate(m)
	case *protocol.Break:
		named := func(name string) bool { return name == "" || protocol.ValidName(name) }
		return unless(m.Kind != protocol.Blocked && !m.Frozen() && m.Amount.Valid() && named(m.Payer) && named(m.Payee) && named(m.Other), protocol.Malformed)
	case *protocol.Waive:
		firm, node, wallet := strings.Cut(m.Connector, "/")
		return unless(m.Connector == restore.UnknownKeys || m.Connector == OldKeys || protocol.ValidName(firm) && (!wallet || protocol.ValidName(node)), protocol.Malformed)
	case *protocol.Claim, *protocol.HandBack, *protocol.Reconciled, *protocol.Settle, *protocol.Prove:
		return protocol.OK
	case *wire.Unrecognized:
		return protocol.Unsupported
	}
	return protocol.Malformed
}

func checkReinstate(m *protocol.Reinstate) protocol.Refusal {
	atomic, proof := m.Terms.Mode == protocol.Atomic, m.Proof
	switch {
	case Check(&m.Prepare) != protocol.OK:
		return Check(&m.Prepare)
	case m.Short < 0 || m.Short > m.Amount || proof == nil && m.Short != 0:
		return protocol.BadAmount
	case m.Charter != nil && (Check(m.Charter) != protocol.OK || m.Charter.Committee.ID() != m.Terms.Committee):
		return protocol.BadCertificate
	case proof == nil:
		return protocol.OK
	case len(proof.Acceptance.Path) > protocol.MaxAnswerPath || !atomic && len(proof.Acceptance.Path) > 0:
		return protocol.BadSignature
	}
	return unless(atomic == (proof.Certificate != nil), protocol.BadCertificate)
}

func unless(ok bool, refusal protocol.Refusal) protocol.Refusal {
	if ok {
		return protocol.OK
	}
	return refusal
}

func validSlot(s protocol.Slot, note []byte) bool {
	return protocol.ValidName(s.Payer) && s.Time >= 0 && 0 <= s.Attempt && s.Attempt < protocol.MaxAttempts && len(note) <= protocol.MaxNote
}

func validReceive(m *protocol.Receive) bool {
	tooLong := func(c protocol.Consent) bool { return len(c.Proof.Path) > protocol.MaxPath }
	badRecord := func(v protocol.Void) bool { // A later attempt would have the book read the earlier ones.
		return !validSlot(v.Slot, v.Note) || v.Attempt != 0 || len(v.Note) > protocol.MaxRecord
	}
	badOffer := func(o protocol.Offered) bool {
		return len(o.Consents) == 0 || len(o.Consents) > protocol.MaxConsents || slices.ContainsFunc(o.Consents, tooLong)
	}
	return max(len(m.Records), len(m.Offers)) <= protocol.MaxReceived && !slices.ContainsFunc(m.Records, badRecord) && !slices.ContainsFunc(m.Offers, badOffer)
}

// Size is at least the encoded size of a value that passed Check, and about what it takes in memory.
func Size(v wire.Value) int {
	const fixed, grant = LeastSize, 256
	switch m := v.(type) {
	case *protocol.Transfer:
		return fixed + len(m.Note)
	case *protocol.Administer:
		return fixed + len(m.Note)
	case *protocol.Void:
		return fixed + len(m.Note)
	case *protocol.Prepare:
		return fixed + len(m.Note) + m.Route.Size()
	case *protocol.Reinstate:
		e := protocol.Escrow{Prepare: m.Prepare}
		if m.Proof != nil {
			e.Acceptance, e.Certificate = &m.Proof.Acceptance, m.Proof.Certificate
		}
		if m.Charter != nil {
			return Size(&e) + Size(m.Charter)
		}
		return Size(&e)
	case *protocol.Receive:
		return fixed + m.Size()
	case *protocol.Write:
		return fixed + rows.Size(m)
	case *protocol.Escrow:
		return fixed + len(m.Note) + m.Route.Size() + SizeOfProofs(m.Acceptance, m.Certificate) + consentsSize(m.Consents)
	case *protocol.Charter:
		return fixed + (4*hash+grant+2*vote)*len(m.Committee.Members)
	case *protocol.Verdicts:
		size := fixed + sealSize(&m.Seal)
		for _, p := range m.Leaves {
			size += hash*(2+len(p.Path)) + acceptanceSize(p.Acceptance)
		}
		return size
	}
	return fixed
}

// LeastSize is the Size of an escrow with no note, route or proof.
const LeastSize = 640

// SizeOfProofs is what they add to an escrow's Size. Either may be nil.
func SizeOfProofs(acceptance *protocol.Proof, c *protocol.Certificate) int {
	if c == nil {
		return acceptanceSize(acceptance)
	}
	return acceptanceSize(acceptance) + sealSize(&c.Seal) + hash*len(c.Path)
}

// The sizes of a vote without its path, and of a hash in a list.
const vote, hash = 72, 34

func sealSize(s *protocol.Seal) int {
	size := 3 * hash
	for _, v := range s.Votes {
		size += vote + hash*len(v.Path)
	}
	return size
}

func acceptanceSize(p *protocol.Proof) int {
	if p == nil {
		return 0
	}
	return vote + hash*len(p.Path)
}
