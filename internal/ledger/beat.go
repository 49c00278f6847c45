package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A leader makes one entry in each beat, unless it has a claim, or enough to be worth another. Its callers are then told their
// changes once in each beat too, and so have no more to send the next ledger. Its own load says little of the network's,
// so it takes the middle one of the beats that notaries have asked for. That is within the ledger's published bounds, whoever asks.

const (
	// distant is a round trip that leaves payments no time to spare. A ledger with such a peer keeps no beat until the network needs its longest.
	distant = 50 * time.Millisecond

	// leastAsking keeps a notary or two from slowing a quiet network's payments.
	leastAsking = 3

	// A sudden load may starve a network before any payment has reached its notaries, who then see no reason for a beat. So a leader
	// that is under starvedStrain, and has lately had starvedCommands, takes one unasked and tells them. That lasts starvedTicks beyond its strain.
	starvedStrain   = node.Strain(time.Millisecond)
	distantStrain   = 8 * starvedStrain // For a ledger with a distant peer.
	starvedCommands = 8
	starvedTicks    = 30

	// Notaries need some tenths of a second to hear of a sudden load, and unbatched it would leave seconds of backlog. So for onsetTicks
	// after a quiet time a leader goes by its own load too. It takes its longest beat for onsetCommands in a tick, and half of that for half.
	onsetTicks    = 7
	onsetCommands = 24

	// Under the longest beat, an extra entry must spare the escrows in it so much waiting in all. That is eleven of them, three quarters of a beat
	// early. It buys more time for each packet than a shorter beat would, since it follows the bursts in which escrows and verdicts come.
	extraWorth = 800 * time.Millisecond
	// extraGap is the least time from an entry to an extra one.
	extraGap = node.LongestLull * 4 / 5
)

// beating is a leader's part in the beat.
type beating struct {
	beat     protocol.Beat
	asked    map[string]time.Duration // By notaries.
	commands int                      // Of the last few ticks.
	counted  int                      // Of those, the ones before this tick.
	onset    int                      // How many more ticks that has.
	sudden   time.Duration            // The beat that it calls for.
	starved  int                      // For how many more ticks it counts as that.

	escrows, settlements flow.Hurry
	overdue              bool // A payment that waits for the next entry is, and so is worth an extra one by itself.
}

// phaseOf is that of a ledger's beats and ticks. Were all ledgers in step, a payment would wait a whole beat at each, and not half of one.
func phaseOf(ledger string) time.Duration {
	name := protocol.Digest("ledger's phase", &ledger)
	return (time.Duration(binary.BigEndian.Uint32(name[:])) % protocol.LongestLedgerBeat).Truncate(time.Microsecond)
}

// wakeToTick has a leader take its ticks as early as it may. Its heartbeats then find the followers' ticks still to come, and share their wake-ups.
func (l *leader) wakeToTick(now protocol.Instant) {
	l.out.WakeAt(protocol.Beat{Every: TickEvery, Phase: l.beat.Phase}.Next(now + 1))
}

// loseBeat is for a member whose link has ended.
func (l *leader) loseBeat(of string) {
	if _, had := l.asked[of]; had {
		delete(l.asked, of)
		l.setBeat()
	}
	if l.starved > 0 && slices.Contains(l.asker.Notaries(), of) {
		l.tellStarved(of)
	}
}

// hearBeat takes a member's word of the beat that it wants.
func (l *leader) hearBeat(from *config.Member, every time.Duration) {
	if from.Role == config.Notary {
		l.asked[from.Name] = every
		l.setBeat()
	}
}

// tickBeat follows the leader's strain, and once a second its distances.
func (l *leader) tickBeat() {
	was, least := l.starved > 0, starvedStrain
	if l.lister.Meter.Farthest() >= distant {
		least = distantStrain
	}
	if l.starved = max(l.starved-1, 0); l.strain >= least && (l.commands >= starvedCommands || was && l.commands > 0) {
		l.starved = starvedTicks
	}
	sudden := l.tickOnset()
	l.commands = l.commands * 3 / 4
	l.counted = l.commands
	if was != (l.starved > 0) {
		l.tellStarved(l.asker.Notaries()...)
	} else if !sudden && l.ticks%int(time.Second/TickEvery) != 0 {
		return
	}
	l.setBeat()
}

// tickOnset reports whether the beat for a sudden load has changed.
func (l *leader) tickOnset() bool {
	was, fresh := l.sudden, l.commands-l.counted
	switch {
	case l.commands < starvedCommands && l.sudden == 0:
		l.onset = onsetTicks
	case l.onset == 0:
		l.sudden = 0
	default:
		if l.onset--; 2*fresh >= onsetCommands {
			l.sudden = max(l.sudden, protocol.BeatWithin(protocol.LongestLedgerBeat*time.Duration(min(fresh, onsetCommands))/onsetCommands))
		}
	}
	return l.sudden != was
}

func (l *leader) tellStarved(notaries ...string) {
	m := new(protocol.Beat)
	if l.starved > 0 {
		m.Every = protocol.LongestBeat
	}
	for _, name := range notaries {
		l.out.Send(name, m)
	}
}

// askedBeat is the middle one of those that its committees' members ask for, if enough do. One that asks for none may only be idle.
func (l *leader) askedBeat() time.Duration {
	var asked []time.Duration
	members := l.asker.Notaries()
	for _, name := range members {
		if l.asked[name] > 0 && l.directory.Is(name, config.Notary) {
			asked = append(asked, l.asked[name])
		}
	}
	if len(asked) == 0 || len(asked) < min(leastAsking, len(members)) {
		return 0
	}
	slices.Sort(asked)
	return asked[len(asked)/2]
}

func (l *leader) setBeat() {
	asked := l.askedBeat()
	if asked < protocol.LongestLedgerBeat && l.lister.Meter.Farthest() >= distant {
		asked = 0
	} else {
		asked = max(asked, l.sudden)
	}
	if l.starved > 0 && asked < protocol.LongestLedgerBeat/2 { // They ask for that much if batches are full.
		asked = protocol.LongestLedgerBeat
	}
	every := protocol.BeatWithin(cmp.Or(l.setsBeat, asked))
	if every == l.beat.Every {
		return
	}
	l.beat.Every, l.lister.Meter.Beat = every, every
	l.group.Beat = l.entryBeat().Every
	for _, c := range l.callers.Watching() {
		if c.Wallet && !c.Waits {
			l.out.Send(c.Name, new(l.beat))
		}
	}
}

func (l *leader) entryBeat() protocol.Beat { return l.beat.OfEntries(l.ledger.Bounds()) }

// nextBeat is that of the next entry. A starved leader lets one pass while its last is uncommitted, since more would only queue for the same cores and disks.
func (l *leader) nextBeat() protocol.Instant {
	beat := l.entryBeat()
	if l.starved > 0 && len(l.proposals) > 0 {
		return beat.Next(l.entered.Add(beat.Every) + 1)
	}
	return beat.Next(l.entered + 1)
}

// tellBeat is for a wallet that has begun to watch.
func (l *leader) tellBeat(c *caller) {
	if l.beat.Every > 0 {
		l.out.SendLazily(c.Name, new(l.beat))
	}
}

// awaitEntry takes note of an escrow or a verdict that waits for one.
func (l *leader) awaitEntry(kind *flow.Hurry, deadline protocol.Instant) {
	if kind.Due(l.now, deadline) != protocol.Never {
		l.overdue = true
	}
}

// extraAt is when the escrows that wait are worth an entry ahead of the beat, or Never. Only idle CPU is spent on that, and only while commits keep up.
func (l *leader) extraAt(now protocol.Instant) protocol.Instant {
	beat, at := l.entryBeat(), max(now, l.entered.Add(extraGap))
	spared := time.Duration(l.intake.Escrows()+l.verdicts.Heard()) * beat.Next(l.entered+1).Sub(at)
	if l.overdue {
		spared += extraWorth
	}
	if beat.Every < protocol.LongestLedgerBeat || len(l.proposals) > 0 || float64(spared)*float64(l.leisure) < float64(extraWorth) {
		return protocol.Never
	}
	return at
}

// lull has a leader under the longest beat leave its callers unread between entries, and never while it commits one. A claim could come for any universal escrow.
func (l *leader) lull(now protocol.Instant) {
	switch beat := l.entryBeat(); {
	case beat.Every < protocol.LongestLedgerBeat:
	case len(l.proposals) > 0:
		l.out.LullUntil(now)
	case l.book.NextExpiry() == 0 && len(l.reads.behind) == 0:
		l.out.LullUntil(protocol.Beat{Every: node.LongestLull, Phase: beat.Phase}.Next(now))
	}
}
