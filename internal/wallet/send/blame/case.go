package blame

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A Case is one attempt, and what has been learned of it.
type Case struct {
	Terms  protocol.Terms
	Hops   []protocol.Hop
	Agreed []string // Connectors that said yes to a proposal.
	Barred bool     // The last ledger has shown that the receiver keeps this attempt out.
	Trail  Trail
	// Hurried has the hops whose payers had not had their leeway since a ledger's break, when we last looked.
	Hurried [protocol.MaxHops]bool

	quitters []Reason // Connectors that have said they will not forward.
	// unvoided has the hops whose ledgers have shown that they had no space to let the payer void its slot.
	unvoided [protocol.MaxHops]bool
	// hindered has, by hop, the first ledger to show that its payer may have been unable to make it.
	hindered [protocol.MaxHops]Reason
}

// A Reason is a refusal, and whose it is.
type Reason struct {
	Refusal protocol.Refusal
	By      string
}

// Quit takes a connector's word that it will not forward, and reports whether that is news from one on the route.
func (c *Case) Quit(connector string, why protocol.Refusal) bool {
	if !slices.ContainsFunc(c.Hops, func(h protocol.Hop) bool { return h.Payee == connector }) || c.Excuse(connector) != protocol.OK {
		return false
	}
	c.quitters = append(c.quitters, Reason{why, connector})
	return true
}

// Excuse is why a connector has said that it will not forward, or OK.
func (c *Case) Excuse(connector string) protocol.Refusal {
	for _, q := range c.quitters {
		if q.By == connector {
			return q.Refusal
		}
	}
	return protocol.OK
}

// Promised reports whether a connector said yes to a proposal.
func (c *Case) Promised(connector string) bool { return slices.Contains(c.Agreed, connector) }

// Squatted reports whether a connector has said that another Lock filled its slot. Anyone on the route could have told another wallet
// how, and no ledger can show who did. It is no more than a withheld consent, and cannot happen to an attempt that goes hop by hop.
func (c *Case) Squatted(connector string) bool {
	return c.Terms.NeedsConsents() && c.Excuse(connector) == protocol.KeyReused
}

// GaveUp reports whether a connector that had promised nothing has openly left a hop unmade, and is keeping nobody's money waiting.
func (c *Case) GaveUp(connector string, handedBack bool) bool {
	return !c.Promised(connector) && (handedBack || c.Excuse(connector) != protocol.OK && c.Terms.Mode == protocol.Atomic)
}

// CrowdedOut takes a hop's sighting, and returns why its ledger has had no room for it, if so.
func (c *Case) CrowdedOut(hop int, seen *protocol.Sighting) (why Reason, ok bool) {
	c.unvoided[hop] = c.unvoided[hop] || seen != nil && seen.Unvoided // The ledger may forget that before the escrow expires.
	switch ledger := c.Hops[hop].Ledger; {
	case hop == 0, !c.unvoided[hop] && !crowded(seen, c.Hops[hop]):
		return why, false
	case c.unvoided[hop], c.Excuse(c.Hops[hop-1].Payee) == protocol.DiskFull: // Crowded does not say which.
		return Reason{protocol.DiskFull, ledger}, true
	default:
		return Reason{protocol.OverLimit, ledger}, true
	}
}

// crowded reports whether a hop's ledger has refused it, though its payer asked for just what we wanted.
func crowded(seen *protocol.Sighting, want protocol.Hop) bool {
	return seen != nil && seen.Crowded && seen.Payee == want.Payee && seen.Expiry == want.Expiry
}

// NoteHindrances keeps the first for each hop, since a ledger may forget it.
func (c *Case) NoteHindrances(j Judge, sightings []*protocol.Sighting) {
	for i := 1; i < len(c.Hops); i++ {
		c.hindered[i] = cmp.Or(c.hindered[i], c.hindrance(j, i, sightings[i-1], sightings[i]))
	}
}

// Hindered returns what may have kept a hop's payer from making it.
func (c *Case) Hindered(hop int) (why Reason, ok bool) {
	return c.hindered[hop], c.hindered[hop] != Reason{}
}

// hindrance is what two ledgers show that may have kept a connector from making the hop between them, if anything.
func (c *Case) hindrance(j Judge, hop int, in, out *protocol.Sighting) Reason {
	connector, from, to := c.Hops[hop-1].Payee, c.Hops[hop-1].Ledger, c.Hops[hop].Ledger
	switch {
	case in == nil || !in.Found || out == nil || out.Found:
	case out.Since > in.PreparedAt:
		return Reason{protocol.LedgerSlow, to} // Nor would we know if an earlier leader had refused it.
	case in.Since > in.PreparedAt:
		return Reason{protocol.LedgerSlow, from}
	case out.Filled != 0 && out.Filled < in.Since:
		// The incoming ledger has been restored since, and had lost an escrow with this ID. A connector's own junk would be later.
		return Reason{protocol.KeyReused, to}
	case j.relinked(connector, to, out.Since) > in.PreparedAt:
		return Reason{protocol.LedgerSlow, to}
	case j.relinked(connector, from, in.Since) > in.PreparedAt:
		return Reason{protocol.LedgerSlow, from}
	}
	return Reason{}
}

// Wrong finds the first hop whose payer was given what it agreed to, and did not do the same for the next party. It returns
// zero while in doubt. route is the first hop's, as we would write it now. refused says that we are withdrawing for somebody's no.
func (c *Case) Wrong(j Judge, sightings []*protocol.Sighting, route protocol.Route, refused bool) int {
	intact := sightings[0] != nil && sightings[0].Route == route.Digest()
	for i := 1; i < len(c.Hops) && sightings[i-1] != nil && sightings[i-1].Found && sightings[i] != nil; i++ {
		in, out, want := sightings[i-1], sightings[i], c.Hops[i]
		route = route.Rest()
		switch {
		case c.Barred && i == len(c.Hops)-1:
			return 0 // Or a receiver could frame whoever pays it.
		case out.Found:
		case refused && c.Terms.Mode == protocol.Atomic:
			return 0 // Our withdrawal stops the hops wherever they are, and brings the money back.
		case c.overdue(j, i, in, out):
			return i
		default:
			return 0
		}
		allowed := j.Leeway(c.Hops[i-1], want)
		garbled := intact && out.Route != protocol.Hash{} && out.Route != route.Digest()
		if garbled && c.Terms.NeedsConsents() && (c.Squatted(c.Hops[i-1].Payee) || in.Now.Sub(in.PreparedAt) <= allowed) {
			return 0 // The route may be a squatter's, and the connector has its leeway to say so.
		}
		unclaimed := c.Terms.Mode == protocol.Universal && out.State == protocol.Executed && leftUnclaimed(in, out, allowed)
		if out.Payee != want.Payee || out.Amount != want.Amount || out.Expiry != want.Expiry || garbled || unclaimed {
			return i
		}
	}
	return 0
}

// overdue reports whether a missing hop's payer should have made it by now.
func (c *Case) overdue(j Judge, hop int, in, out *protocol.Sighting) bool {
	before, want, deadline := c.Hops[hop-1], c.Hops[hop], c.Terms.Deadline
	connector, allowed := before.Payee, j.Leeway(before, want)
	// An early abort, which a receiver can bring about, stops the connector's clock.
	end := out.Now
	if in.State != protocol.Prepared {
		end = in.SettledAt
	}
	if c.unvoided[hop] {
		return false // The slot is still open, so the connector is right to hand nothing back.
	}
	if crowded(out, want) && (HandedBack(in) || end.Sub(in.PreparedAt) <= allowed) {
		return false
	}
	// One that had promised nothing has its leeway to hand a universal escrow back.
	quit := c.Excuse(connector) != protocol.OK && (c.Terms.Mode == protocol.Atomic || c.Promised(connector))
	inTime := in.PreparedAt.Add(allowed) < deadline
	// After a break its commands may still be queued behind our probe. But one break may follow another,
	// so a new leeway must leave half the time, and no less than another attempt may need.
	able := in.PreparedAt
	if in.State == protocol.Prepared {
		kept := max(deadline.Sub(in.PreparedAt)/2, retryLeeways*allowed)
		back := max(j.relinked(connector, before.Ledger, in.Since), j.relinked(connector, want.Ledger, out.Since))
		able = max(able, min(back, deadline.Add(-kept-allowed)))
		c.Hurried[hop] = end.Sub(back) <= allowed
	}
	return inTime && (HandedBack(in) || quit || end.Sub(able) > allowed)
}

// HandedBack reports whether an escrow was refunded before its expiry.
func HandedBack(hop *protocol.Sighting) bool {
	return hop.State == protocol.Refunded && hop.SettledAt < hop.Expiry
}

// leftUnclaimed reports whether a connector whose outgoing escrow has executed could have claimed the incoming one, and did not.
// After a break at either ledger it has its leeway to make a new link, and then its leeway to claim.
func leftUnclaimed(in, out *protocol.Sighting, allowed time.Duration) bool {
	able := max(in.Since, out.Since).Add(allowed)
	switch {
	case in.State == protocol.Executed, refundedLate(in, allowed):
		return false
	case HandedBack(in), in.State == protocol.Refunded && able <= out.SettledAt:
		return true
	}
	return min(in.Now, in.Expiry).Sub(max(able, out.SettledAt)) > allowed
}

// refundedLate reports whether a universal escrow outlived its expiry. That is the only sign of a break from a ledger that tells no Since.
func refundedLate(hop *protocol.Sighting, allowed time.Duration) bool {
	return cmp.Or(hop.SettledAt, hop.Now).Sub(hop.Expiry) > allowed
}
