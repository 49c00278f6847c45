package replication

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// Only a peer that knows of a successor can fence the old process. If a majority freeze and are all started elsewhere,
// on their operator's word that they are off, the old ones need no such peer. So a process that finds that it was paused
// hears nothing of raft's, and puts off any survey, until it has asked whether it has been replaced. It does not wait long for a
// silent peer: a majority that are only cut off would not ask at all, so only the operator's word can rule both out.

const (
	// longPause is shorter than anybody takes to find that a machine has failed, and to start its replica elsewhere.
	longPause = 2 * time.Second
	// startingPause is for one that is starting, and loses nothing by a false alarm.
	startingPause = time.Second
	// rivalTicks is far longer than a running replica goes unheard by all the others.
	rivalTicks = 150
)

// ErrPaused keeps out a process that may have been replaced, until it is in touch with a majority.
var ErrPaused = errors.New("it was paused, and too few peers answer to say that it has not been started elsewhere meanwhile")

// ErrRival keeps a process from finishing a start that it began before another's, for as long as that one runs.
var ErrRival = errors.New("it was paused while it was starting, and another process of this replica has lately been heard: if both are running, stop this one")

// waking is the asking whether this process has been replaced.
type waking struct {
	nonce   uint64
	tick    int            // When it began.
	answers map[*peer]bool // Whether each that has answered has lately heard a rival.
}

func (w *waking) rivalled() bool {
	return slices.Contains(slices.Collect(maps.Values(w.answers)), true)
}

func (w *waking) heardFrom(p *peer) bool {
	_, answered := w.answers[p]
	return answered
}

func (g *Group) allAnswered() bool {
	return !slices.ContainsFunc(g.peers, func(p *peer) bool { return g.view.Has(p.id) && !g.waking.heardFrom(p) })
}

// mayBeReplaced reports whether a gap between two readings of the clock calls for asking. A step of the clock looks the same.
func (g *Group) mayBeReplaced(gap time.Duration) bool {
	return !g.Alone() && (gap >= longPause || g.surveysAll() && gap >= startingPause)
}

// surveysAll reports whether this is a start that will depose any other process. One that is vouched for deposes none.
func (g *Group) surveysAll() bool { return g.survey != nil && !g.Vouched }

// wake begins to ask. The question has no incarnation, so it deposes nobody.
func (g *Group) wake() {
	g.waking = &waking{nonce: g.nonce(), tick: g.ticks, answers: map[*peer]bool{}}
	g.askWaking()
}

func (g *Group) askWaking() {
	for _, p := range g.peers {
		g.Out.Send(p.name, &Survey{Nonce: g.waking.nonce})
	}
}

// tickWaking asks again, since a question may be lost, and a peer that was unsure may be so no longer.
func (g *Group) tickWaking() {
	w := g.waking
	switch {
	case w == nil || (g.ticks-w.tick)%surveyTicks != 0:
	case g.ticks-w.tick >= graceTicks && g.backed(w.heardFrom) && !w.rivalled():
		g.goOn()
	default:
		if why := g.Doubt(); why != nil {
			g.complain(why)
		}
		g.askWaking()
	}
}

func (g *Group) hearWaking(p *peer, m *Standing) {
	w, known := g.waking, m.incarnationOf(g.id)
	if m.Nonce != w.nonce || m.Genesis != g.Genesis || estranged(g.block.Past.Founders, m.Past.Founders) {
		return
	}
	if g.survey == nil && known > g.incarnation() {
		g.leave()
		g.copy = nil
		g.hesitate(ErrSuperseded)
		return
	}
	// A higher incarnation alone may be an earlier process's, which an old disk has forgotten.
	w.answers[p] = g.surveysAll() && known != g.incarnation() && !g.lineage.accountsFor(m.Heard)
	// Followers do not hear each other, so a start must ask all its peers about a rival.
	sure := m.Sure && g.view.Counts(p.id) && !g.superseded(p, m.incarnationOf(p.id)) && !g.surveysAll()
	if (sure || g.allAnswered()) && !w.rivalled() {
		g.goOn()
	}
}

func (g *Group) goOn() {
	g.waking = nil
	if g.survey != nil && g.copy == nil {
		g.askAll(nil) // The answers so far are from before the pause.
	}
}

// heard is the incarnation of a peer that has lately spoken in raft, or zero.
func (g *Group) heard(p *peer) uint64 {
	if g.ticks-p.spokeTick >= rivalTicks {
		return 0
	}
	return p.spokeAs
}
