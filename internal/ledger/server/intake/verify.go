package intake

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/protocol"
)

// Verify checks the commands' signatures, once for all the replicas. It returns
// those that need logging, and the rest with their answers.
func (q *Queue) Verify(now protocol.Instant, c *proofs.Checker, directory *config.Directory, commands []*Command) (logged, answered []*Command) {
	q.verifyClaims(now, c, commands)
	logged = slices.DeleteFunc(commands, func(m *Command) bool {
		if m.bare() {
			return false
		}
		refusal, needed := protocol.OK, true
		if m.Refusal != protocol.OK {
			refusal = m.Refusal
		} else if m.signed() && !m.Verified && c.Forging(now, m.Member) || q.Undatable != nil && q.Undatable(m.Body) {
			refusal = protocol.Busy
		} else if !m.Verified && q.Misdirected(m) {
			refusal = protocol.NotFound
		} else if charter, ok := m.Body.(*protocol.Charter); ok {
			refusal, needed = c.Charter(directory, charter)
		} else if verdicts, ok := m.Body.(*protocol.Verdicts); ok {
			refusal = c.Verdicts(now, m.Member, verdicts)
		} else if reinstate, ok := m.Body.(*protocol.Reinstate); ok && q.book.Reinstated(reinstate) {
			needed = false // Most would change nothing.
		} else if ok {
			refusal = c.Reinstate(directory, reinstate)
		}
		if refusal == protocol.OK && needed {
			return false
		}
		m.Refusal, answered = refusal, append(answered, m)
		return true
	})
	return logged, answered
}

// verifyClaims marks each claim that it can check as Verified, or refuses it.
func (q *Queue) verifyClaims(now protocol.Instant, c *proofs.Checker, commands []*Command) {
	var claims []*Command
	var checks []protocol.Check
	for _, m := range commands {
		claim, ok := m.Body.(*protocol.Claim)
		if !ok || !m.reserved && c.Forging(now, m.Member) {
			continue
		}
		check := protocol.Check{Signature: claim.Signature}
		if h := q.book.Claimed(claim); h != nil {
			if !q.mayClaim(m, &h.Escrow) {
				m.Refusal = protocol.NotAuthorized
			}
			check.Key, check.Hash = h.Terms.Signer(), h.Payment().Acceptance()
		} else if e := q.book.Escrow(claim.Escrow, false); e == nil || e.Terms.Mode != protocol.Universal || !claim.IsFor(&e.Terms) {
			continue
		} else if m.Verified = e.Acceptance != nil && e.Acceptance.Signature == claim.Signature; m.Verified {
			continue
		} else {
			check.Key, check.Hash = e.Terms.Signer(), e.Terms.ID().Acceptance()
		}
		claims, checks = append(claims, m), append(checks, check)
	}
	for i, valid := range protocol.VerifyEach(checks) {
		if claims[i].Verified = valid; !valid {
			claims[i].Refusal = protocol.BadSignature
		} else if claims[i].Refusal == protocol.NotAuthorized {
			c.Forged(now, claims[i].Member, 1) // It could be repeated without end, and costs as much.
		}
	}
}

// mayClaim adds those whom the book cannot know by name: the origin, and a standby that the payee has yet to make its watcher here.
func (q *Queue) mayClaim(m *Command, e *protocol.Escrow) bool {
	return q.book.MayClaim(&m.Command, e) || m.Member == e.Route.Origin || m.Member == e.Payee+"/standby"
}

// Misdirected reports whether a command is a claim that names another payment than its escrow's. That is no forgery:
// a ledger that is restored from a backup gives out the IDs of the escrows that it lost again.
func (q *Queue) Misdirected(m *Command) bool {
	claim, ok := m.Body.(*protocol.Claim)
	if !ok || claim.Payment == nil {
		return false
	}
	e := q.book.Escrow(claim.Escrow, false)
	return e != nil && !claim.IsFor(&e.Terms)
}

// signed reports whether a command has signatures to check.
func (m *Command) signed() bool {
	switch m.Body.(type) {
	case *protocol.Claim, *protocol.Charter, *protocol.Verdicts, *protocol.Reinstate:
		return true
	}
	return false
}
