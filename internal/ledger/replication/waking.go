package replication

import (
	"errors"
	"log/slog"
	"slices"
	"time"
)

// Only a peer that answered a successor's survey can fence the old process. If a majority freeze and are all started
// elsewhere, the old ones need no such peer. So a process that finds that it was paused hears nothing of raft's, and
// puts off any survey, until it knows that it has not been replaced. A successor has asked every replica, so it is enough
// to hear from them all, or from one that has been in raft all along.

const (
	// longPause is shorter than anybody takes to find that a machine has failed, and to start its replica elsewhere.
	// A running replica can afford no less, since a false alarm stops a ledger that has one down.
	longPause = 2 * time.Second
	// startingPause is for one that is starting, and needs all its peers in any case.
	startingPause = time.Second
	// rivalTicks is far longer than a running replica goes unheard by all the others.
	rivalTicks = 150
)

// ErrPaused keeps out a process that may have been replaced, until the silent peer is back or its operator has acted.
var ErrPaused = errors.New("it was paused, and so was every peer that answers: if it has not been started elsewhere meanwhile, restart it with --vouch")

// ErrPeersPaused keeps out a disk that is empty or has lost its incarnations, which would otherwise make a ledger with processes that may have been replaced.
var ErrPeersPaused = errors.New("a majority of the replicas were paused, and this disk is too new to know whether they have been replaced: see what they say")

// ErrRival keeps a process from finishing a start that it began before another's, for as long as that one runs.
var ErrRival = errors.New("it was paused while it was starting, and another process of this replica has lately been heard: if both are running, stop this one")

// waking is the asking whether this process has been replaced.
type waking struct {
	nonce    uint64
	tick     int     // When it began.
	answered []*peer // Those that know of no other process.
	why      error   // What it waits for, once that has taken a while.
}

// mayBeReplaced reports whether a gap between two readings of the clock calls for asking. A step of the clock looks the same.
func (g *Group) mayBeReplaced(gap time.Duration) bool {
	return len(g.peers) > 0 && (gap >= longPause || g.surveysAll() && gap >= startingPause)
}

// surveysAll reports whether this is a start that will depose any other process. One that is vouched for deposes none.
func (g *Group) surveysAll() bool { return g.survey != nil && !g.Vouched }

// wake begins to ask. The question has no incarnation, so it deposes nobody.
func (g *Group) wake() {
	g.waking = &waking{nonce: g.nonce(), tick: g.ticks}
	for _, p := range g.peers {
		g.Out.Send(p.name, &Survey{Nonce: g.waking.nonce})
	}
}

// tickWaking asks again, since a question may be lost, and a peer that was unsure may be so no longer.
func (g *Group) tickWaking() {
	w := g.waking
	if w == nil || (g.ticks-w.tick)%surveyTicks != 0 {
		return
	}
	if w.why == nil {
		w.why = ErrPaused
	}
	if g.ticks-w.tick >= 2*surveyTicks && g.doubt == nil && g.ticks >= g.complainTick {
		g.complainTick = g.ticks + complainTicks
		slog.Warn("cannot go on", "cause", w.why)
	}
	for _, p := range g.peers {
		g.Out.Send(p.name, &Survey{Nonce: w.nonce})
	}
}

func (g *Group) hearWaking(p *peer, m *Standing) {
	w, starting := g.waking, g.survey != nil
	switch known := m.incarnationOf(g.id); {
	case m.Nonce != w.nonce || m.Genesis != g.Genesis || estranged(g.Founders, m.Founders):
		return
	case !starting && known > g.incarnation():
		g.leave()
		g.hesitate(ErrSuperseded)
		return
	case !starting && known == 0 && m.mayHaveForgotten():
		return // It would have forgotten a successor too.
	case g.surveysAll() && known != g.incarnation() && !g.lineage.accountsFor(m.Heard):
		// A higher incarnation alone may be an earlier process's, which an old disk has forgotten.
		w.why, w.answered = ErrRival, slices.DeleteFunc(w.answered, func(q *peer) bool { return q == p })
		return
	}
	if !slices.Contains(w.answered, p) {
		w.answered = append(w.answered, p)
	}
	// Followers do not hear each other, so a start must ask all its peers about a rival.
	sure := m.Sure && !g.superseded(p, m.incarnationOf(p.id)) && !g.surveysAll()
	if !sure && len(w.answered) < len(g.peers) {
		return
	}
	g.waking = nil
	if starting && g.copy == nil {
		g.askAll(nil) // The answers so far are from before the pause.
	}
}

// mayHaveForgotten reports whether a disk that knows no incarnation of a peer may once have. One that has founders
// has been through a survey with incarnations. One that is filled and has none is as an earlier release left it.
func (p Past) mayHaveForgotten() bool { return p.Unfilled || len(p.Founders) > 0 }

// amongPaused reports whether a majority wait to hear that they were not replaced, and this disk cannot tell them.
// If it filled itself from them and joined raft, they would take its word.
func (g *Group) amongPaused() bool {
	paused := 0
	for _, p := range g.peers {
		if p.standing.Paused && g.Log.Incarnation(p.id) == 0 {
			paused++
		}
	}
	return g.mayHaveForgotten() && 2*paused > len(g.Replicas)
}

// heard is the incarnation of a peer that has lately spoken in raft, or zero.
func (g *Group) heard(p *peer) uint64 {
	if g.ticks-p.spokeTick >= rivalTicks {
		return 0
	}
	return p.spokeAs
}
