// Package cheats turns an honest core into a dishonest one, by standing between
// it and its shell and rewriting what goes in and what comes out. A cheat has
// only its own node's key. Like the cores, all of it is deterministic.
package cheats

import (
	"encoding/binary"
	"sync"

	"example.com/relay/protocol"
)

// How names one way to cheat on a payment.
type How string

// A connector's cheats.
const (
	Stall    How = "stall"    // It takes the incoming escrow, and does no more.
	Withhold How = "withhold" // It escrows onward, then passes nothing on, not even its consent, and claims nothing.
	Underpay How = "underpay" // It escrows one unit too little.
	Tamper   How = "tamper"   // It escrows onward with another condition, committee or deadline.
	Forge    How = "forge"    // It claims with forged and replayed proofs, and never escrows onward.
)

// A notary's cheats.
const (
	Silent     How = "silent"     // It says nothing of the payment.
	Lie        How = "lie"        // It backs execute with no timely acceptance, and abort with one.
	Equivocate How = "equivocate" // It backs execute to half of those it talks to, and abort to the rest.
	Censor     How = "censor"     // It ignores the acceptance.
)

// The cheats that each kind of node has.
var (
	OfConnectors = []How{Stall, Withhold, Underpay, Tamper, Forge}
	OfWallets    = []How{Stall}
	OfNotaries   = []How{Silent, Lie, Equivocate, Censor}
)

// A Deed is the decision to cheat on one payment.
type Deed struct {
	At      protocol.Instant
	Payment protocol.PaymentID
	How     How
}

// A Will says when a node cheats, and hears what it does. The core's own goroutine calls it.
type Will struct {
	Seed   uint64
	Wants  func() []How      // The cheats to choose from just now. None, to be honest.
	Decide func(Deed)        // Once for each payment that is cheated on.
	Count  func(what string) // For each thing that a cheat does, such as "claims_forged".

	// InTurn has a notary take its cheats in turn for its votes, so that a short run on real time shows every one.
	InTurn bool
	// Censored is the set of committees in which a notary's links have censored a block. Its core
	// and its links share one. It is nil if the links do not cheat.
	Censored *sync.Map
}

// biding reports whether a censor has yet to censor its first block in a committee.
func (w *Will) biding(committee protocol.CommitteeID) bool {
	if w.Censored == nil {
		return false
	}
	_, done := w.Censored.Load(committee)
	return !done
}

// dice are the same for one payment however often they are thrown.
func (w *Will) dice(payment protocol.PaymentID, purpose string, sides int) int {
	h := protocol.Digest("relay/lab dice", &w.Seed, &payment, &purpose)
	return int(binary.BigEndian.Uint32(h[:]) % uint32(sides))
}

// choose picks a cheat for a payment, or returns "" if the node is honest now.
func (w *Will) choose(now protocol.Instant, payment protocol.PaymentID) How {
	wants := w.Wants()
	if len(wants) == 0 {
		return ""
	}
	how := wants[w.dice(payment, "how", len(wants))]
	w.Decide(Deed{now, payment, how})
	return how
}
