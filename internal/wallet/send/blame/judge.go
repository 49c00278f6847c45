// Package blame finds out who is holding up an attempt at a payment. It rests only on what the ledgers say, over the
// wallet's own links to them, so no third party can forge it. A ledger is a witness only of what it has shown: its silence
// proves nobody unpaid, and nor can it prove that a connector failed to act while it was not serving, or had no slot free.
//
// It sends nothing and penalizes nobody. A payment that goes well has no Case.
package blame

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

const (
	// reaction is how long a connector may take, beyond its two ledgers' commits and its distance from them.
	reaction = 500 * time.Millisecond
	// relinkTrips is how many round trips bring a connector back to a ledger: two for the handshakes, one to find the leader and one to watch.
	relinkTrips = 4
	// retryLeeways is how many leeways we keep for another route: one for each step of
	// withdrawing, refunding, locking and forwarding, and as many again for a ledger that keeps pausing.
	retryLeeways = 8
)

// A Judge knows how long each party may take just now.
type Judge struct {
	Network *config.Directory
	Market  *market.Market
	Lag     time.Duration // How long a peer may be silent, only for want of a CPU.
}

// Leeway is how long the connector between two hops may take. Were overload taken for
// stalling, the questions, withdrawals and second attempts would add to the overload.
func (j Judge) Leeway(in, out protocol.Hop) time.Duration {
	d := reaction + j.Lag
	for _, id := range [...]string{in.Ledger, out.Ledger} {
		if l := j.Network.Ledger(id); l != nil {
			d += l.Bounds().Commit + j.Market.Distance(id, in.Payee)
		}
	}
	return d
}

// relinked is when a connector, which first pauses between its dials, can be back at a ledger that has served since then.
// Our own link may be much quicker, so an escrow that is prepared after a break can still find the connector away.
func (j Judge) relinked(connector, ledger string, since protocol.Instant) protocol.Instant {
	back := since.Add(reaction + 2*relinkTrips*j.Market.Distance(ledger, connector))
	if paid := j.Market.LastCarriage(connector, ledger); paid.Prepared > since {
		return min(back, paid.Settled)
	}
	return back
}
