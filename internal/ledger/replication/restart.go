package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/protocol"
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
	spent bool     // All have answered, and that was not enough.
}

func (g *Group) startSurvey() {
	g.leave()
	g.copy = nil
	g.askAll(nil)
}

func (g *Group) askAll(lives []uint64) {
	g.survey = &survey{nonce: g.nonce(), tick: g.ticks, lives: lives}
	for _, p := range g.peers {
		p.standing, p.doubted = nil, false
		g.ask(p)
	}
	g.concludeSurvey()
}

// ask waits for the incarnation to be synced, so that the next start from this disk takes a higher one.
func (g *Group) ask(p *peer) {
	m := &Survey{Nonce: g.survey.nonce, Incarnation: g.incarnation(), Vouched: g.Vouched, Lineage: g.lineage}
	g.afterSync(func() {
		if g.waking == nil {
			g.Out.Send(p.name, m)
		}
	})
}

// SetKeys takes a new digest of the replicas' keys. A peer's name may now be another machine's, so the answers so far are void.
func (g *Group) SetKeys(keys protocol.Hash) {
	changed := keys != g.Keys
	g.Keys = keys
	if changed && g.survey != nil && g.copy == nil {
		g.askAll(nil)
	}
}

// KeptKeys takes the digest of the keys that are now on disk. Only those are reported to peers. So a successor
// rejoins only when every other replica knows of it for good, and can keep one that loses its disk from counting the old machine.
func (g *Group) KeptKeys(keys protocol.Hash) { g.keptKeys = keys }

func (g *Group) nonce() uint64 { return g.Random.Uint64() | 1 }

func (g *Group) tickSurvey() {
	if g.survey == nil || g.waking != nil {
		return
	}
	waited := g.ticks - g.survey.tick
	if g.survey.spent && waited%surveyTicks == 0 {
		g.askAll(nil)
		return
	}
	for _, p := range g.peers {
		if p.standing == nil && waited%surveyTicks == 0 {
			g.ask(p)
		}
		if p.standing == nil && !p.doubted && waited%complainTicks == 0 {
			g.complain(p)
		}
	}
}

func (g *Group) complain(silent *peer) {
	const rule = "cannot rejoin until every replica answers, or an operator vouches for this disk"
	switch {
	case g.Vouched:
		slog.Warn("cannot rejoin, even on an operator's word, until a majority of the replicas are in touch", "silent", silent.name)
	case g.Unfilled:
		slog.Warn(rule, "silent", silent.name, "but", "this disk began empty and has not caught up, so a vouch will be refused")
	default:
		slog.Warn(rule, "silent", silent.name)
	}
}

// answerSurvey answers even while this replica is itself starting, or a ledger
// would never recover from a power cut.
func (g *Group) answerSurvey(p *peer, m *Survey) {
	if !m.Vouched || m.accountsFor(g.Log.Incarnation(p.id)) {
		g.Log.RaiseIncarnation(p.id, m.Incarnation)
	}
	standing := &Standing{
		Nonce: m.Nonce, Life: g.life, Genesis: g.Genesis, Term: g.Term(), End: g.Log.End(), Leading: g.leading,
		Keys: g.keptKeys, Past: g.Past, Incarnations: g.Log.Incarnations(), Vouched: g.Vouched, Remains: g.bestRemains().End(),
		Sure: g.raft != nil && g.waking == nil, Heard: g.heard(p), Paused: g.survey == nil && g.waking != nil,
	}
	g.afterSync(func() { g.Out.Send(p.name, standing) })
}

func (g *Group) hearStanding(p *peer, m *Standing) {
	switch {
	case g.waking != nil:
		g.hearWaking(p, m)
	case g.lacksFounders() && slices.Contains(m.Founders, g.life):
		g.keepFounders(m.Founders)
	case g.lacksFounders() && m.Sure && m.Genesis == g.Genesis:
		g.inheritFounders(p, m.Founders)
	case g.survey == nil || m.Nonce != g.survey.nonce || p.standing != nil:
	case m.Genesis == g.Genesis:
		g.countStanding(p, m)
	case g.Log.End().Index == 0:
		g.do(func() error { return fmt.Errorf("comparing with %s: %w", p.name, ErrGenesis) }, nil)
	default:
		// Ours are the settings that the log was written under. The peer will stop.
		slog.Warn(ErrGenesis.Error(), "peer", p.name)
	}
}

func (g *Group) countStanding(p *peer, m *Standing) {
	if why := g.objection(m); why != nil {
		p.doubted = true // It will be asked again.
		g.hesitate(fmt.Errorf("comparing with %s: %w", p.name, why))
		return
	}
	known := m.incarnationOf(g.id)
	if known > g.incarnation() {
		g.supersede(known)
		g.askAll(nil)
		return
	}
	g.Log.NoteIncarnation(g.confirmedSlot(), known) // To lose it can only have a vouch refused.
	g.noteSetback(protocol.Instant(m.incarnationOf(g.setbackSlot())))
	p.standing = m
	g.concludeSurvey()
}

// concludeVouched needs only a majority, as raft would. Their answers show that the disk is of the ledger's own history.
func (g *Group) concludeVouched() {
	g.siftAnswers()
	answered := 1
	for _, p := range g.peers {
		if p.standing != nil {
			answered++
		}
	}
	if 2*answered > len(g.Replicas) {
		g.noteSetback(g.now) // Nothing can check the vouch.
		g.rejoin(false)
	}
}

func (g *Group) concludeSurvey() {
	switch {
	case g.founding:
		return
	case g.Vouched:
		g.concludeVouched()
		return
	}
	term, leaderless := g.Term(), true
	var best *peer
	var end raftlog.Position // Of its log.
	var lives []uint64
	for _, p := range g.peers {
		if p.standing == nil {
			return
		}
		term, leaderless = max(term, p.standing.Term), leaderless && !p.standing.Leading
		lives = append(lives, p.standing.Life)
		if best == nil || end.Behind(p.standing.End) {
			best, end = p, p.standing.End
		}
	}
	// Where two replicas may be empty at once, one peer can answer while empty and
	// recover before the next is emptied. Two rounds with no restart between them
	// show that there was a moment when all who answered were running.
	if len(g.Replicas) > 3 && !slices.Equal(lives, g.survey.lives) {
		g.askAll(lives)
		return
	}
	if why := g.misgiving(end); why != nil {
		g.survey.spent = true
		g.hesitate(why)
		return
	}
	if !g.siftAnswers() {
		return
	}
	// A peer of an earlier release may have founders from an upgrade that was undone, which it cannot report.
	earlier := slices.ContainsFunc(g.peers, func(p *peer) bool { return p.standing.Keys == noKeys })
	if earlier && !g.dated {
		g.dateIncarnation()
		g.askAll(nil)
		return
	}
	if len(g.Founders) == 0 && len(g.peers) > 0 && !earlier {
		g.takeFounders()
		return
	}
	if g.majorityUnfilled() && g.begunWithout() {
		g.noteSetback(g.now)
	}
	g.doubt = nil
	g.adopt(term)
	if g.Log.End().Behind(end) {
		g.startCopy(best, end)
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
		if !g.salvage() {
			g.copy, g.survey.spent = nil, true
			g.noteSetback(g.now) // If the operator gives that log up, the next start finds no trace of it.
			g.hesitate(ErrSetAside)
			return
		}
		g.Remains = nil
		g.joinedAt, g.Vouched, g.doubt = g.Log.End(), false, nil
		if g.Unfilled {
			g.markFilled()
		}
	}
	g.join(leaderless)
}
