package ledger

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A leader makes at most one entry in each beat, unless it has a claim or a full entry. Its callers are then told their
// changes once in each beat too, and so have no more to send the next ledger. Its own load says little of the network's,
// so it takes the middle one of the beats that notaries have asked for. That is within the ledger's published bounds, whoever asks.

// distant is a round trip that leaves payments no time to spare. A ledger with such a peer keeps no beat until the network needs its longest.
const distant = 50 * time.Millisecond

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
}

// hearBeat takes a member's word of the beat that it wants.
func (l *leader) hearBeat(from *config.Member, every time.Duration) {
	if from.Role == config.Notary {
		l.asked[from.Name] = every
		l.setBeat()
	}
}

// tickBeat follows changes of distance, once a second.
func (l *leader) tickBeat() {
	if l.ticks%int(time.Second/TickEvery) == 0 {
		l.setBeat()
	}
}

func (l *leader) setBeat() {
	var asked time.Duration
	if all := slices.Sorted(maps.Values(l.asked)); len(all) > 0 {
		asked = all[len(all)/2]
	}
	if asked < protocol.LongestLedgerBeat && l.lister.Meter.Farthest() >= distant {
		asked = 0
	}
	every := protocol.BeatWithin(cmp.Or(l.setsBeat, asked))
	if every == l.beat.Every {
		return
	}
	l.beat.Every = every
	l.group.Beat = l.entryBeat().Every
	for _, c := range l.callers.Watching() {
		if c.Wallet && !c.Waits {
			l.out.Send(c.Name, new(l.beat))
		}
	}
}

func (l *leader) entryBeat() protocol.Beat { return l.beat.OfEntries(l.ledger.Bounds()) }

// tellBeat is for a wallet that has begun to watch.
func (l *leader) tellBeat(c *caller) {
	if l.beat.Every > 0 {
		l.out.SendLazily(c.Name, new(l.beat))
	}
}
