// Package listing measures and publishes the delays of a ledger, by which wallets choose routes.
package listing

import (
	"maps"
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
	// A commit that keeps changing is following the load. So each change doubles the sample, so many times at most, until a minute undoes that.
	mostDoublings = 5
	doublingTime  = time.Minute
	// A commit of less than this counts as nothing. Two syncs on a busy machine take as long, and no route is worth changing for it.
	leastCommit = 30 * time.Millisecond
	// A beat shows that the network is loaded, so a commit does not rise to less than so many of them.
	beatsPerCommit = 3
	// A ledger that wallets avoid for its slowness has no commits to time, and would never clear itself.
	commitMemory = 5 * time.Minute
	// A vote may be late by a sync and a round or two, and by many more rounds on a machine that is short of CPU.
	voteSlack      = 150 * time.Millisecond
	slackPerStrain = 50
	// On a machine that is shorter of CPU than this, some member is always late, and to replace it would only add to the load.
	overloaded = node.Strain(2 * time.Millisecond)
	mostSpread = 20 * time.Millisecond
	// Under the longest beat batches are thin already, and each new committee thins them more. So a member must be late for longer.
	sparsePatience = 3 * time.Second
	// Every wallet checks each listing, so changes wait for each other this long, and longer for a peer's first echo.
	listingGap = 500 * time.Millisecond
	answerWait = 2 * time.Second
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
	restless protocol.Instant // When the doublings will have been undone.

	attendance map[string]*delay.Attendance // By notary.
	wallets    map[protocol.Key]string      // What walletWith has found.
	spread     time.Duration                // A moving average of how far a quorum's votes are apart, beyond distance.

	unloaded protocol.Instant // When it last had no long beat.

	reader string // The wallet, while it watches.
	stale  bool
	issued protocol.Instant
	listed *protocol.Listing // The last that the reader was sent.
}

// Meet starts measuring some notaries. Those are the members of the ledger's committees, and those that its wallet
// trusts, since wallets need the delays of committees that they have yet to found.
func (l *Lister) Meet(now protocol.Instant, directory *config.Directory, notaries []protocol.PublicKey) {
	for _, key := range notaries {
		if member := directory.Identified(key); member != nil && member.Role == config.Notary {
			l.Meter.Measure(now, member.Name)
		}
	}
}

// Hear takes a member's listing. That of the wallet says whom it trusts.
func (l *Lister) Hear(now protocol.Instant, directory *config.Directory, from string, m *protocol.Listing) {
	if from == l.reader && len(m.Trust.Notaries) <= protocol.MaxNotaries {
		l.Meet(now, directory, m.Trust.Notaries)
	}
}

// New returns one for a leader's term.
func New(now protocol.Instant, key protocol.PrivateKey, seed protocol.Hash, out *node.Outbox) *Lister {
	return &Lister{key: key, out: out, Meter: delay.NewMeter(seed, out), attendance: map[string]*delay.Attendance{}, wallets: map[protocol.Key]string{}, issued: now, unloaded: now}
}

// Reload takes a new key, and the news of a new directory. That may have a notary whom the wallet already trusted.
func (l *Lister) Reload(key protocol.PrivateKey) {
	l.key = key
	clear(l.wallets)
	if l.reader != "" {
		l.out.SendLazily(l.reader, &protocol.WatchListing{})
	}
}

// Watched takes note that the wallet or a connector has started to watch.
func (l *Lister) Watched(now protocol.Instant, member string, wallet bool) {
	if wallet {
		l.reader, l.stale, l.listed, l.issued = member, true, nil, now
		l.out.Send(member, &protocol.WatchListing{})
	}
	l.Meter.Measure(now, member)
}

// Committed takes the time from an entry's proposal to its commit, the leader's beat, and whether it has lately had many commands.
func (l *Lister) Committed(now protocol.Instant, took, beat time.Duration, busy bool) {
	l.Meter.Busy()
	if took > 0 && (l.quickest == 0 || took < l.quickest) {
		l.quickest = took
	}
	doublings := min(max(l.restless.Sub(now)/doublingTime, 0), mostDoublings)
	if l.quickest == 0 || now.Sub(l.sampled).Abs() < commitSample<<doublings {
		return
	}
	if l.quickest < leastCommit {
		l.quickest = 0
	}
	was, known := l.commit.Value()
	if !known && busy { // A new leader's first entry holds a backlog. Taken for distance, its time would have wallets lock early.
		l.commit.Add(0, 0)
	}
	if l.quickest <= was || l.quickest > beatsPerCommit*beat {
		l.commit.Add(l.quickest, l.Meter.Strain)
	}
	if is, _ := l.commit.Value(); is != was {
		if is > was && !l.stale {
			l.issued = now // It may be the first of a load, which the beat has yet to show.
		}
		l.stale, l.restless = true, min(max(l.restless, now), now.Add(mostDoublings*doublingTime)).Add(doublingTime)
	}
	l.quickest, l.sampled = 0, now
}

// Voted takes note of who voted for a receiver's batch. No vote can be further behind the others
// by distance than our round trip to its notary, so one that is much later counts as missing.
func (l *Lister) Voted(now protocol.Instant, directory *config.Directory, roll *verdicts.Roll, receiver protocol.Key) {
	if l.loaded(directory, roll) || l.settling(now) {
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
		if a.Patience = 0; l.Meter.Beat == protocol.LongestBeat {
			a.Patience = sparsePatience
		}
		if roundTrip, _ := l.Meter.RoundTrip(notary.Name); late > roundTrip+voteSlack+slackPerStrain*time.Duration(l.Meter.Strain) {
			a.Missed(now, wallet)
		} else {
			a.Voted(now, wallet)
		}
	}
}

func (l *Lister) settling(now protocol.Instant) bool {
	return l.Meter.Beat >= protocol.LongestLedgerBeat && now.Sub(l.unloaded).Abs() < node.Settling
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
	for _, name := range slices.Sorted(maps.Keys(l.attendance)) {
		missing := l.attendance[name].Missing(now)
		if i := slices.IndexFunc(delays, func(d protocol.Delay) bool { return d.Peer == name }); i >= 0 {
			delays[i].Missing = missing
		} else if _, measured := l.Meter.RoundTrip(name); measured && missing > 0 && len(delays) < protocol.MaxDelays {
			delays = append(delays, protocol.Delay{Peer: name, Missing: missing})
		}
	}
	return delays
}

// Ready needs no timer, since a leader has a round at every tick.
func (l *Lister) Ready(now protocol.Instant, strain node.Strain) {
	if l.Meter.Strain = strain; l.Meter.Beat < protocol.LongestLedgerBeat {
		l.unloaded = now
	}
	l.Meter.Ready(now)
	if commit, _ := l.commit.Value(); commit > 0 && now.Sub(l.sampled) > commitMemory {
		l.commit, l.stale = delay.Least{}, true
	}
	l.stale = l.Meter.Changed() || l.stale
	for _, a := range l.attendance {
		l.stale = a.Changed(now) || l.stale
	}
	if since := now.Sub(l.issued).Abs(); !l.stale || l.reader == "" || since < listingGap || since < answerWait && l.Meter.Awaits() {
		return
	}
	// The first commits of a load are slow everywhere, and every wallet would check every ledger's listing twice in its worst seconds.
	if l.listed != nil && l.settling(now) {
		return
	}
	l.stale = false
	listing := &protocol.Listing{Issued: now, Delays: l.delays(now)}
	listing.Commit, _ = l.commit.Value()
	if l.listed != nil && delay.Same(l.listed, listing) {
		return // A peer has only come back.
	}
	l.issued, l.listed = now, listing
	listing.Signature = l.key.Sign(listing.Statement())
	l.out.SendLazily(l.reader, listing)
}
