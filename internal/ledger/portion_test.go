package ledger

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A starved replica has so little of a CPU that a whole entry keeps it from its next round for seconds.
type starved struct {
	*Replica
	c *cluster
	h *host
}

func (s starved) Ready(now protocol.Instant) node.Effects {
	const perByte = 2 * time.Microsecond
	effects, bytes := s.Replica.Ready(now), 0
	for _, e := range effects.Send {
		bytes += len(wire.EncodeMessage(e.Message))
	}
	s.h.paused = max(s.h.paused, s.c.now).Add(time.Duration(bytes) * perByte)
	return effects
}

func TestAStarvedLeaderUnderAFloodKeepsItsPlaceAndTakesClaims(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.options.ChunkBytes, c.options.CheckpointBytes, c.trace = 0, 0, nil
	c.up().openColluders()
	owed := c.member("wallet").prepareMany(10, "1", "carol", c.now.Add(time.Hour))
	carol, term := c.member("carol"), c.leader().replica.leader.term
	for _, h := range c.replicas {
		c.round(h, "", node.Strain(20*ms))
		h.core = starved{h.replica, c, h}
	}
	for i := range 3000 {
		name := colluders[i%4]
		p := escrow(protocol.Universal, slot(name, fmt.Sprint(i)), name, c.now.Add(time.Hour+time.Duration(i)*time.Second))
		p.Route.Letters = [][]byte{make([]byte, protocol.MaxLetter), make([]byte, protocol.MaxLetter)}
		c.request(name, p)
	}
	for _, p := range owed {
		began := c.now
		if carol.ok(claim(p)); c.now.Sub(began) > c.directory.Ledgers[0].Bounds().Worst() {
			t.Errorf("a claim took %v", c.now.Sub(began))
		}
	}
	if l := c.leader().replica.leader; l.term != term {
		t.Errorf("the term has gone from %d to %d", term, l.term)
	} else if l.intake.Len() == 0 {
		t.Error("set-up: the flood was over before the claims were")
	}
}

func TestAPortionShrinksWithLongRoundsAndGrowsBack(t *testing.T) {
	var p portion
	now := epoch
	rounds := func(n int, each time.Duration) int {
		for range n {
			now = now.Add(each)
			p.endRound(now, 0)
		}
		return p.of(1600)
	}
	if got := [...]int{rounds(9, TickEvery), rounds(1, 2*longRound), rounds(9, time.Second), rounds(int(regrowth/ms), ms)}; got != [...]int{1600, 800, 100, 1600} {
		t.Errorf("after short rounds, a long one, many more and short ones again, it is %v", got)
	}
}

// entriesUnderLoad gives a ledger half an entry's bytes in each beat, and counts its entries in the second of two seconds.
func (c *cluster) entriesUnderLoad() uint64 {
	var before uint64
	for i := range 2000 {
		if i == 1000 {
			before = c.leader().replica.book.History().Head().Index
		}
		p := escrow(protocol.Universal, slot("1", i), "carol", c.now.Add(time.Hour))
		p.Route.Letters = [][]byte{make([]byte, 1<<10), make([]byte, 1<<10)}
		c.request("wallet", p)
		c.pass(ms)
	}
	return c.leader().replica.book.History().Head().Index - before
}

func TestALeaderWhoseRoundsAreShortKeepsItsBeat(t *testing.T) {
	t.Parallel()
	usual := withBeats(t, longest...).entriesUnderLoad()
	for trouble, cause := range map[string]func(*cluster){
		"on a full machine": func(c *cluster) { c.round(c.leader(), "", node.Strain(20*ms)) },
		"after a pause of all its replicas": func(c *cluster) {
			for _, h := range c.replicas {
				h.paused = c.now.Add(900 * ms)
			}
			c.pass(900 * ms)
		},
	} {
		c := withBeats(t, longest...)
		cause(c)
		if entries := c.entriesUnderLoad(); entries > usual+3 {
			t.Errorf("%s it makes %d entries in a second, and otherwise %d", trouble, entries, usual)
		}
	}
}

func TestOnlyAFullEntryInShortRoundsRaisesAPortion(t *testing.T) {
	var p portion
	now := epoch
	entry := func(rounds time.Duration, full bool) int {
		began, filled := now.Add(ms), int64(0)
		if full {
			filled = p.size()
		}
		for range 2 {
			now = now.Add(rounds)
			p.endRound(now, node.MaxLag)
		}
		p.committed(began, filled)
		return p.of(100)
	}
	got := [...]int{entry(ms, false), entry(longRound, true), entry(ms, true), entry(ms, true), entry(longRound+ms, false)}
	if got != [...]int{20, 20, 30, 45, 19} {
		t.Errorf("after an entry with room, a full one in slow rounds, two in short ones and a long round, it is %v", got)
	}
}
