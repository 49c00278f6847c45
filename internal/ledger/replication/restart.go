package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
)

// An old disk looks like any other, so every start is suspect. Whatever this
// replica has promised and forgotten, a vote or an entry, it promised to a peer
// that had it on disk. So it surveys them all, and stays out of raft until it has
// made good the most that it could have promised. docs/ledger.md has the argument.

// ErrGenesis stops a new replica whose settings are not those of its peers.
var ErrGenesis = errors.New("the replicas' [ledger] settings, or their lists of replicas, differ")

const (
	surveyTicks   = 5
	complainTicks = 100
)

type survey struct {
	nonce uint64
	tick  int      // When it began.
	lives []uint64 // Of the peers, in the round before.
}

func (g *Group) startSurvey() {
	g.leave()
	g.copy = nil
	g.askAll(nil)
}

func (g *Group) askAll(lives []uint64) {
	g.survey = &survey{g.nonce(), g.ticks, lives}
	for _, p := range g.peers {
		p.standing = nil
		g.Out.Send(p.name, &Survey{g.survey.nonce})
	}
	g.concludeSurvey()
}

func (g *Group) nonce() uint64 { return g.Random.Uint64() | 1 }

func (g *Group) tickSurvey() {
	if g.survey == nil {
		return
	}
	waited := g.ticks - g.survey.tick
	for _, p := range g.peers {
		if p.standing == nil && waited%surveyTicks == 0 {
			g.Out.Send(p.name, &Survey{g.survey.nonce})
		}
		if p.standing == nil && waited%complainTicks == 0 {
			slog.Warn("cannot rejoin until every replica answers, or an operator vouches for this disk", "silent", p.name)
		}
	}
}

// answerSurvey answers even while this replica is itself starting, or a ledger
// would never recover from a power cut.
func (g *Group) answerSurvey(p *peer, m *Survey) {
	standing := &Standing{Nonce: m.Nonce, Life: g.life, Genesis: g.Genesis, Term: g.Term(), End: g.Log.End(), Leading: g.leading}
	g.afterSync(func() { g.Out.Send(p.name, standing) })
}

func (g *Group) hearStanding(p *peer, m *Standing) {
	switch {
	case g.survey == nil || m.Nonce != g.survey.nonce || p.standing != nil:
	case m.Genesis == g.Genesis:
		p.standing = m
		g.concludeSurvey()
	case g.Log.End().Index == 0:
		g.do(func() error { return fmt.Errorf("comparing with %s: %w", p.name, ErrGenesis) }, nil)
	default:
		// Ours are the settings that the log was written under. The peer will stop.
		slog.Warn(ErrGenesis.Error(), "peer", p.name)
	}
}

func (g *Group) concludeSurvey() {
	term, leaderless := g.Term(), true
	var best *peer
	var lives []uint64
	for _, p := range g.peers {
		if p.standing == nil {
			return
		}
		term, leaderless = max(term, p.standing.Term), leaderless && !p.standing.Leading
		lives = append(lives, p.standing.Life)
		if best == nil || best.standing.End.Behind(p.standing.End) {
			best = p
		}
	}
	// Where two replicas may be empty at once, one peer can answer while empty and
	// recover before the next is emptied. Two rounds with no restart between them
	// show that there was a moment when all who answered were running.
	if len(g.Replicas) > 3 && !slices.Equal(lives, g.survey.lives) {
		g.askAll(lives)
		return
	}
	g.adopt(term)
	if best != nil && g.Log.End().Behind(best.standing.End) {
		g.startCopy(best, best.standing.End)
		g.copy.leaderless = leaderless
	} else {
		g.rejoin(leaderless)
	}
}

// adopt moves to a term with its vote spent, as it may have been. Raft grants no
// vote in a term in which it has voted for itself, and stands only in the next.
func (g *Group) adopt(term uint64) {
	if term > 0 && term >= g.Term() {
		g.Log.SetVote(term, g.id)
	}
}

// rejoin goes back into raft. No vote or acknowledgement will leave before the
// adopted term and the copied log are synced.
func (g *Group) rejoin(leaderless bool) {
	if g.survey != nil {
		g.joinedAt = g.Log.End()
	}
	g.join(leaderless)
}
