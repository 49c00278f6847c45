package ledgerclient

import (
	"cmp"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Party is whoever a request is made for. Members take turns, and within its
// turn so do a member's accounts. Either name may be empty.
type Party struct{ Member, Account string }

// Each kind of request has a lane, with a window of its own, so that no number
// of the others can keep a claim from leaving at once.
const (
	executions = iota
	claims
	handBacks
	rows // A wallet serves nobody without these, and a restored ledger that refuses all commands as Busy may be waiting for one.
	commands
	reads
	recalls     // Reads that may wait for the ledger's archive.
	reconciling // The commands may all be waiting for this.
	lanes
)

// window bounds the cost of a lane's unanswered requests. It is
// some 4,000 ordinary escrows, which is 10,000 a second if a commit takes 400 ms.
const window = 4 << 20

type lane struct {
	waiting flow.Queue[*request]
	sent    int // The cost of those in the window.
}

// classify gives a request's lane, and its cost: about the bytes of it and its answer.
func classify(now protocol.Instant, body wire.Value) (lane, cost int) {
	const small, record, page = 640, 2 << 10, 512 << 10
	switch m := body.(type) {
	case *protocol.Claim:
		return claims, small
	case *protocol.Executions:
		return executions, page
	case *protocol.HandBack:
		return handBacks, protocol.MaxHops * protocol.MaxLetter // Its change may have that much route.
	case *protocol.Reinstate, *protocol.Break, *protocol.Reconciled:
		return reconciling, 2 * record
	case *protocol.GetBreaks:
		return reconciling, page
	case *protocol.ReadHops:
		if m.Escrow == nil {
			return reconciling, page
		}
		return reconciling, record
	case *protocol.Lead, *protocol.Write, *protocol.GetTenure:
		return rows, small
	case *protocol.Prepare:
		return commands, small + len(m.Note) + m.Route.Size()
	case *protocol.Receive:
		return commands, small + m.Size()
	case *protocol.Void:
		return commands, small + len(m.Note)
	case *protocol.Find:
		return laneByAge(now, cmp.Or(m.Deadline, m.Time)), record
	case *protocol.Probe:
		return laneByAge(now, m.Deadline), record
	case *protocol.GetBalance:
		return reads, record
	case *protocol.History:
		return recalls, page
	case *protocol.List:
		if len(m.Before) > 0 { // No payment waits for the shelf.
			return recalls, page
		}
		return reads, page
	case *protocol.ListAccounts:
		if m.From != 0 || m.Since != 0 {
			return recalls, page
		}
		return reads, page
	}
	return commands, small
}

// laneByAge is that of a read of one slot, given the slot's time, or zero. No payment waits for the read of an old one.
func laneByAge(now, t protocol.Instant) int {
	if t != 0 && now.Sub(t) > time.Hour {
		return recalls
	}
	return reads
}

// mayRecall reports whether a request is among the reads that payments wait for, and yet may need the archive.
// Most keys have no time in them, and a ledger's horizon may be short, so only the ledger can tell.
func (r *request) mayRecall() bool {
	switch r.body.(type) {
	case *protocol.Find, *protocol.Probe:
		return r.lane == reads
	}
	return false
}

// demote moves one of those that the ledger has refused as Busy. A ledger keeps only about half a window of
// a member's reads waiting for its archive, and refuses the rest. So they leave the other half free, however slow that is.
func (c *Client) demote(r *request) {
	c.end(r)
	r.lane = recalls
	c.lanes[recalls].waiting.Push(r, r.cost, r.party.Member, r.party.Account)
	c.queued++
}

// timed reports whether a request's wait shows that the ledger is slow. Anyone can make us
// send voids and hand-backs by the thousand, and the ledger serves all else past them.
// Executions are asked for whenever there is no leader, as before a ledger has first started. Any Find may need the archive, which holds up no payment.
func (r *request) timed() bool {
	switch r.body.(type) {
	case *protocol.Void, *protocol.Find:
		return false
	}
	return r.lane != recalls && r.lane != handBacks && r.lane != executions && r.lane != reconciling && !r.unsure()
}

// unsure reports whether a request is a claim that names its payment. That rests on another ledger's word alone, which can make up any number.
func (r *request) unsure() bool {
	claim, ok := r.body.(*protocol.Claim)
	return ok && claim.Payment != nil
}

func accountIn(body wire.Value) string {
	switch m := body.(type) {
	case *protocol.Prepare:
		return m.Payer
	case *protocol.Void:
		return m.Payer
	case *protocol.Transfer:
		return m.Payer
	case *protocol.Find:
		return m.Payer
	case *protocol.GetBalance:
		return m.Account
	case *protocol.History:
		return m.Account
	}
	return ""
}
