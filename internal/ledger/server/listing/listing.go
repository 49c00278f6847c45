// Package listing measures and publishes the delays of a ledger, by which wallets choose routes.
package listing

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/link/delay"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// Entries that follow each other share their luck, so a sample is the quickest of those in this long.
	commitSample = 250 * time.Millisecond
	// A ledger that wallets avoid for its slowness has no commits to time, and would never clear itself.
	commitMemory = 5 * time.Minute
	// A vote may be late by a sync and a round or two, and by many more rounds on a machine that is short of CPU.
	voteSlack      = 150 * time.Millisecond
	slackPerStrain = 50
	// On a machine that is shorter of CPU than this, some member is always late, and to replace it would only add to the load.
	overloaded = node.Strain(2 * time.Millisecond)
	mostSpread = 20 * time.Millisecond
	// Every wallet checks each listing, so changes wait for each other this long.
	listingGap = 500 * time.Millisecond
)

// A Lister publishes the delays that a leader waits for: its commits, its round trips to
// notaries and account holders, and missing votes. Wallets choose routes by them. The ledger's own wallet passes them on.
type Lister struct {
	key   protocol.PrivateKey
	out   *node.Outbox
	Meter *delay.Meter

	commit   delay.Least
	quickest time.Duration    // Of the commits since the last sample. Zero if there were none.
	sampled  protocol.Instant // When that was.

	attendance map[string]*delay.Attendance // By notary.
	wallets    map[protocol.Key]string      // What walletWith has found.
	spread     time.Duration                // A moving average of how far a quorum's votes are apart, beyond distance.

	reader string // The wallet, while it watches.
	stale  bool
	issued protocol.Instant
}

// meet starts measuring every notary, since wallets need the delays of committees that they have yet to found.
func (l *Lister) meet(now protocol.Instant, directory *config.Directory) {
	for _, name := range directory.Names(config.Notary) {
		l.Meter.Measure(now, name)
	}
}

// New returns one for a leader's term.
func New(now protocol.Instant, key protocol.PrivateKey, seed protocol.Hash, out *node.Outbox) *Lister {
	return &Lister{key: key, out: out, Meter: delay.NewMeter(seed, out), attendance: map[string]*delay.Attendance{}, wallets: map[protocol.Key]string{}, issued: now}
}

// Reload takes a new key and directory.
func (l *Lister) Reload(now protocol.Instant, key protocol.PrivateKey, directory *config.Directory) {
	l.key = key
	clear(l.wallets)
	l.meet(now, directory)
}

// Watched takes note that the wallet or a connector has started to watch.
func (l *Lister) Watched(now protocol.Instant, member string, wallet bool, directory *config.Directory) {
	if wallet {
		l.reader, l.stale = member, true
		l.meet(now, directory)
	}
	l.Meter.Measure(now, member)
}

// Committed takes the time from an entry's proposal to its commit.
func (l *Lister) Committed(now protocol.Instant, took time.Duration) {
	l.Meter.Busy()
	if took > 0 && (l.quickest == 0 || took < l.quickest) {
		l.quickest = took
	}
	if l.quickest > 0 && now.Sub(l.sampled).Abs() >= commitSample {
		l.stale = l.commit.Add(l.quickest, l.Meter.Strain) || l.stale
		l.quickest, l.sampled = 0, now
	}
}

// Voted takes note of who voted for a receiver's batch. No vote can be further behind the others
// by distance than our round trip to its notary, so one that is much later counts as missing.
func (l *Lister) Voted(now protocol.Instant, directory *config.Directory, roll *verdicts.Roll, receiver protocol.Key) {
	if l.loaded(directory, roll) {
		return
	}
	wallet := l.wallets[receiver]
	if wallet == "" {
		if wallet = walletWith(directory, receiver); wallet != "" {
			l.wallets[receiver] = wallet
		}
	}
	for i, late := range roll.Late {
		identity := roll.Committee.Members[i].Identity
		notary := directory.Identified(identity)
		if notary == nil {
			continue
		}
		a := l.attendance[notary.Name]
		if a == nil {
			a = new(delay.Attendance)
			l.attendance[notary.Name] = a
		}
		if roundTrip, _ := l.Meter.RoundTrip(notary.Name); late > roundTrip+voteSlack+slackPerStrain*time.Duration(l.Meter.Strain) {
			a.Missed(now, wallet)
		} else {
			a.Voted(now, wallet)
		}
	}
}

// loaded reports whether this machine or the notaries are too busy for lateness to mean anything. The sign
// of the latter is that even a quorum's votes come further apart than distance explains.
func (l *Lister) loaded(directory *config.Directory, roll *verdicts.Roll) bool {
	var furthest time.Duration
	for _, member := range roll.Committee.Members {
		if notary := directory.Identified(member.Identity); notary != nil {
			roundTrip, _ := l.Meter.RoundTrip(notary.Name)
			furthest = max(furthest, roundTrip)
		}
	}
	excess := min(max(-slices.Min(roll.Late)-furthest, 0), voteSlack)
	l.spread += (excess - l.spread) / 8
	return l.Meter.Strain > overloaded || max(l.spread, excess) > mostSpread
}

// walletWith names the wallet that has a signing key, if any. Keys cost nothing, so one wallet could otherwise pass for many.
func walletWith(directory *config.Directory, key protocol.Key) string {
	for _, l := range directory.Ledgers {
		if wallet := directory.Member(l.Wallet); wallet != nil && wallet.Firm.Granted(protocol.Signing, key) {
			return wallet.Name
		}
	}
	return ""
}

// delays are the meter's, and the missing votes.
func (l *Lister) delays(now protocol.Instant) []protocol.Delay {
	delays := l.Meter.Delays()
	for i, d := range delays {
		if a := l.attendance[d.Peer]; a != nil {
			delays[i].Missing = a.Missing(now)
		}
	}
	return delays
}

// Ready needs no timer, since a leader has a round at every tick.
func (l *Lister) Ready(now protocol.Instant, strain node.Strain) {
	l.Meter.Strain = strain
	l.Meter.Ready(now)
	if commit, _ := l.commit.Value(); commit > 0 && now.Sub(l.sampled) > commitMemory {
		l.commit, l.stale = delay.Least{}, true
	}
	l.stale = l.Meter.Changed() || l.stale
	for _, a := range l.attendance {
		l.stale = a.Changed(now) || l.stale
	}
	if !l.stale || l.reader == "" || now.Sub(l.issued).Abs() < listingGap {
		return
	}
	l.stale, l.issued = false, now
	listing := &protocol.Listing{Issued: now, Delays: l.delays(now)}
	listing.Commit, _ = l.commit.Value()
	listing.Signature = l.key.Sign(listing.Statement())
	l.out.SendLazily(l.reader, listing)
}
