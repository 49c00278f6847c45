package replication

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// An old disk looks like any other, so every start is suspect. Whatever this
// replica has promised and forgotten, a vote or an entry, it promised to a peer
// that had it on disk. So it surveys all who vote, and stays out of raft until it has
// made good the most that it could have promised. docs/ledger.md has the argument.

// ErrGenesis stops a new replica whose settings are not those of its peers.
var ErrGenesis = errors.New("the replicas' [ledger] settings differ")

const (
	surveyTicks   = 5
	complainTicks = 100
	// graceTicks is time for a peer that can be done without to make a link, and answer.
	graceTicks = 15
)

type survey struct {
	nonce uint64
	tick  int      // When it began.
	lives []uint64 // Of the peers, in the round before.
	spent bool     // All have answered, and that was not enough.
}

func (g *Group) startSurvey() {
	g.leave()
	g.copy, g.surveyTick = nil, g.ticks
	g.askAll(nil)
}

func (g *Group) askAll(lives []uint64) {
	g.survey = &survey{nonce: g.nonce(), tick: g.ticks, lives: lives}
	g.enquiry = enquiry{}
	for _, p := range g.peers {
		p.standing = nil
		g.ask(p)
	}
	g.concludeSurvey()
}

// ask waits for the incarnation to be synced, so that the next start from this disk takes a higher one.
func (g *Group) ask(p *peer) {
	m := &Survey{Nonce: g.survey.nonce, Incarnation: g.incarnation(), Vouched: g.Vouched, Lineage: g.lineage, Stay: g.stay(), Oldest: g.oldest()}
	g.afterSync(func() {
		if g.waking == nil {
			g.Out.Send(p.name, m)
		}
	})
}

// SetListed takes a new listing, and its digest. A peer's name may now be another machine's, so the answers so far are void.
func (g *Group) SetListed(listed roster.Listing, keys protocol.Hash) {
	changed := keys != g.Keys
	g.Listed, g.Keys = listed, keys
	if g.view.Settled.Guessed {
		g.view.Settled.Roster = listed.First()
	}
	g.findPeers()
	if changed && g.survey != nil && g.copy == nil {
		g.askAll(nil)
	}
}

// KeptKeys takes the digest of the keys that are now on disk. Only those are reported to peers. So a successor
// rejoins only when every other replica knows of it for good, and can keep one that loses its disk from counting the old machine.
func (g *Group) KeptKeys(keys protocol.Hash) { g.keptKeys = keys }

func (g *Group) nonce() uint64 { return g.Random.Uint64() | 1 }

// tickSurvey asks even those that have answered, since they may have demoted the one that has not.
func (g *Group) tickSurvey() {
	if g.survey == nil || g.waking != nil || g.copy != nil || (g.ticks-g.survey.tick)%surveyTicks != 0 {
		return
	}
	if why := g.Doubt(); why != nil {
		g.complain(why)
	}
	if g.survey.spent {
		g.askAll(nil)
		return
	}
	for _, p := range g.peers {
		g.ask(p)
	}
	g.concludeSurvey()
}

// answerSurvey answers even while this replica is itself starting, or a ledger
// would never recover from a power cut.
func (g *Group) answerSurvey(p *peer, m *Survey) {
	if !m.Vouched || m.accountsFor(g.known(p.id)) {
		g.raise(p.id, m.Incarnation)
	}
	g.raiseStay(p.id, m.Stay)
	standing := g.standing()
	standing.Nonce, standing.Heard, standing.Oldest = m.Nonce, g.heard(p), g.oldest()
	g.afterSync(func() { g.Out.Send(p.name, standing) })
}

func (g *Group) standing() *Standing {
	return &Standing{
		Life: g.life, Genesis: g.Genesis, Term: g.Term(), End: g.Log.End(), Leading: g.leading, Keys: g.keptKeys,
		Past: g.block.Past, FirstStart: g.FirstStart && g.applied.Index == 0, SetAside: g.setAside(), Remains: g.bestRemains().End(), View: g.view,
		Incarnations: g.block.Incarnations, Vouched: g.Vouched, Sure: g.raft != nil && g.waking == nil,
		Stays: g.block.Stays, Reads: roster.Reads, Without: g.without,
	}
}

func (g *Group) hearStanding(p *peer, m *Standing) {
	p.foreign = estranged(g.block.Past.Founders, m.Past.Founders)
	switch {
	case g.waking != nil:
		g.hearWaking(p, m)
	case g.leading && g.outgrown(m):
	case g.leading && m.Sure && p.foreign && g.defersTo(p):
		g.startSurvey()
	case g.leading:
		g.hearRoll(p, m)
	case g.survey == nil || m.Nonce != g.survey.nonce || g.copy != nil:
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
		g.doubtAnswer(p, why)
		return
	}
	if !g.readable(m.View.Settled.Roster) {
		return
	}
	known := m.incarnationOf(g.id)
	moved, behind := g.arrive(roster.Number(m.Stays, g.id)), known > g.incarnation()
	if behind {
		g.supersede(known)
	}
	if moved || behind {
		g.askAll(nil)
		return
	}
	if known > g.block.Confirmed {
		g.block.Confirmed, g.blockDirty = known, true
	}
	if slices.Contains(g.Listed.Voters, p.name) || related(g.block.Past.Founders, m.Past.Founders) {
		g.hearStays(m.Stays)
	}
	g.survey.spent = g.survey.spent && p.standing != nil
	p.standing = m
	g.dropStrays()
	g.concludeSurvey()
}

// dropStrays discards the answers of spares and followers that are of another history than a voter.
// After a restore they may still be running, and must not keep an empty voter from joining.
func (g *Group) dropStrays() {
	for _, voter := range g.answered() {
		for _, p := range g.answered() {
			if slices.Contains(g.Listed.Voters, voter.name) && !slices.Contains(g.Listed.Voters, p.name) &&
				!p.standing.View.Has(p.id) && estranged(voter.standing.Past.Founders, p.standing.Past.Founders) {
				p.standing = nil
			}
		}
	}
}

// answered returns the peers whose answers count.
func (g *Group) answered() []*peer {
	return slices.DeleteFunc(slices.Clone(g.peers), func(p *peer) bool { return p.standing == nil })
}

// silent names the peers that the survey cannot do without, and has no answer from.
func (g *Group) silent(c *census) (names []string) {
	names = slices.DeleteFunc(c.view.Names(), func(name string) bool { return c.view.Skips(roster.ID(name)) })
	if r := c.view.Settled.Roster; len(r.Members) == 1 && r.Has(g.id) {
		// No member can tell a lone one that its disk is from before the ledger grew.
		names = slices.Compact(slices.Sorted(slices.Values(append(names, g.Listed.Voters...))))
	}
	if without := c.recalledFor(); c.view.Skips(g.id) { // Only a voter that had the recall can have counted this replica's promises.
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(without, name) })
	}
	if p, skipped := g.provisoDue(c); p != nil && (g.enquiry.Ticket != p.Ticket || len(g.enquiry.agreed) < p.Quorum) {
		names = append(names, skipped...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return c.disk(roster.ID(name)) != nil })
}

// mayKnowBetter reports whether a silent peer that the survey can do without is worth a short wait.
// If every voter has restarted, it may be the only one that could show their disks to be old.
// If the directory lists it as a voter and nobody leads, their roster may be.
func (g *Group) mayKnowBetter(c *census) bool {
	led := c.count(func(_ uint64, m *Standing) bool { return m.Leading }) > 0
	return slices.ContainsFunc(g.peers, func(p *peer) bool {
		return p.standing == nil && (c.running() == 0 || !led && !c.view.Has(p.id) && c.view.Settled.Roster.Serial < g.Listed.Serial && slices.Contains(g.Listed.Voters, p.name))
	})
}

// A Weight is what the registrars' heads say of a vouch.
type Weight uint8

const (
	Unweighed Weight = iota // They may yet answer.
	Upheld
	Refuted
)

// concludeVouched needs only a majority, as raft would. Their answers show that the disk is of the ledger's own history.
func (g *Group) concludeVouched() {
	g.siftAnswers()
	c := g.census()
	if !c.view.Quorum(func(id uint64) bool { return c.disk(id) != nil }) {
		return
	}
	if why := g.rivals(&c); why != nil && !g.OldMachinesOff {
		g.survey.spent = true
		g.hesitate(fmt.Errorf("a vouch says nothing of old machines, so give both flags: %w", why))
		return
	}
	switch weight := g.WeighVouch(c.best.Index); {
	case weight == Unweighed:
		return
	case weight == Refuted && !c.beginning():
		g.Vouched = false
		g.hesitate(ErrVouchRefuted)
		g.askAll(nil)
		return
	}
	g.view.Settle(c.view.Settled)
	g.overruled = !c.view.Quorum(c.those(func(id uint64, _ *Standing) bool { return g.view.Counts(id) }))
	if g.overruled && g.ticks-g.surveyTick < graceTicks {
		g.overruled = false // A voter may only be slower to answer.
		return
	}
	if g.Log.End().Behind(c.best) { // If the operator is wrong, it must not outvote the log that has what it forgot.
		g.makeGood(&c)
		return
	}
	g.allowMoves(&c)
	g.rejoin(false)
}

// StartsAlone reports whether this replica is starting, with no other voter to ask and no word from its operator.
func (g *Group) StartsAlone() bool {
	return g.survey != nil && g.Alone() && g.view.Settled.Roster.Has(g.id) && slices.Equal(g.Listed.Voters, []string{g.Self}) && !g.Vouched && !g.block.Past.Restored
}

// Reconsider goes on with the start, if it now can.
func (g *Group) Reconsider() { g.concludeSurvey() }

func (g *Group) concludeSurvey() {
	switch {
	case g.survey == nil || g.survey.spent || g.founding || g.copy != nil || g.waking != nil:
		return
	case g.Vouched:
		g.concludeVouched()
		return
	}
	c := g.census()
	if p, _ := g.provisoDue(&c); p != nil {
		g.enquire(p, 0, g.incarnation())
	}
	if len(g.silent(&c)) > 0 || g.StartsAlone() && g.DoubtListing() != nil {
		return
	}
	// If every voter has restarted, a demoted peer may be the only one that could show their disks to be old.
	if g.mayKnowBetter(&c) && g.ticks-g.surveyTick < graceTicks {
		return
	}
	// Where two replicas may be empty at once, one peer can answer while empty and
	// recover before the next is emptied. Two rounds with no restart between them
	// show that there was a moment when all who answered were running.
	if lives := g.lives(&c); len(c.view.Names()) > 3 && !slices.Equal(lives, g.survey.lives) {
		g.askAll(lives)
		return
	}
	if why := g.misgiving(&c); why != nil {
		g.survey.spent = true
		g.hesitate(why)
		return
	}
	switch {
	case !g.siftAnswers():
		g.concludeSurvey()
	case len(g.block.Past.Founders) == 0:
		g.takeFounders(&c)
	default:
		g.makeGood(&c)
	}
}

// lives are those of the peers that the survey needs.
func (g *Group) lives(c *census) (lives []uint64) {
	for _, p := range g.peers {
		if !c.view.Skips(p.id) && p.standing != nil {
			lives = append(lives, p.standing.Life)
		}
	}
	return lives
}

// makeGood takes the highest term and the best log that the survey found.
func (g *Group) makeGood(c *census) {
	term, leaderless := g.Term(), true
	var source *peer
	for _, p := range g.answered() {
		term, leaderless = max(term, p.standing.Term), leaderless && !p.standing.Leading
		// Of equal logs, one that was being copied is the best.
		if p.standing.End == c.best && (source == nil || !c.view.Has(source.id) || g.progress != nil && g.progress.source == p) {
			source = p
		}
	}
	g.doubt = nil
	g.allowMoves(c)
	g.adopt(term)
	g.view.Settle(c.view.Settled)
	if g.Log.End().Behind(c.best) {
		g.startCopy(cmp.Or(g.idleSource(c), source), c.best, leaderless)
	} else {
		g.rejoin(leaderless)
	}
}

// idleSource is a follower from which an empty disk can copy the whole ledger, so that payments do not wait while the leader reads it.
// That will have the best log by the time that the copy ends, or the survey begins again. It is nil if there is none.
func (g *Group) idleSource(c *census) *peer {
	const near = 256 // Entries.
	for _, p := range g.answered() {
		if m := p.standing; g.Log.End().Index == 0 && m.Sure && !m.Leading && c.view.Counts(p.id) &&
			m.End.Term == c.best.Term && m.End.Index > near && m.End.Index+near > c.best.Index && (g.progress == nil || g.progress.source == p && g.progress.received > 0) {
			return p
		}
	}
	return nil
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
			g.hesitate(ErrSetAside)
			return
		}
		g.Remains, g.view.Settled.Guessed = nil, false
		g.joinedAt, g.Vouched, g.doubt = g.Log.End(), false, nil
		if g.block.Past.Unfilled {
			g.block.Past.Unfilled, g.blockDirty = false, true
		}
	}
	g.join(leaderless)
}
