package comet

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Tendermint makes progress only if whatever moves one honest member soon reaches the others, and a faulty
// member may tell only some. Four things move a member: a quorum, a decision, the start of a height, and a
// block to lock on. This file spreads each of them. docs/notary.md derives the bound on a verdict from that.

// remindAfter lets an entry reach the proposer by itself, which would otherwise be hurried into an empty block.
const remindAfter = blockGap

// A quorum is 2f+1 votes of one kind in one round, which may or may not agree.
type quorum struct {
	round  int32
	kind   byte
	agreed bool
}

// passOn sends each of the height's quorums to all, once. It runs on the engine's goroutine after each
// step, so a quorum leaves before the vote or the proposal that rests on it.
func (e *engine) passOn(s *cstypes.RoundState) {
	if s.Step == cstypes.RoundStepNewHeight {
		clear(e.passed)
		return
	}
	if s.Step == cstypes.RoundStepCommit && s.ProposalBlock != nil {
		return // It is about to be announced.
	}
	for round := range s.Round + 1 {
		for _, votes := range []*types.VoteSet{s.Votes.Prevotes(round), s.Votes.Precommits(round)} {
			q := quorum{round, votes.Type(), votes.HasTwoThirdsMajority()}
			if votes.HasTwoThirdsAny() && !e.passed[q] {
				e.passed[q] = true
				e.log.broadcast(uint64(s.Height-1), encodeClaimed(votes))
			}
		}
	}
}

// announce sends all the precommits that decided this member's last block.
func (l *Log) announce(commit *types.Commit) {
	claim := consensus.VoteSetMaj23Message{Height: commit.Height, Round: commit.Round, Type: cmtproto.PrecommitType, BlockID: commit.BlockID}
	items := [][]byte{encode(&claim)}
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			items = append(items, encode(&consensus.VoteMessage{Vote: commit.GetVote(int32(i))}))
		}
	}
	l.broadcast(uint64(commit.Height), items)
}

// remind tells a height's first proposer that this member is waiting for it. That one may know of no reason
// to begin, and this member's prevote, which its round may need, would then have gone to nil.
func (l *Log) remind(now time.Time) {
	at := l.position
	if at.round == 0 && at.step == cstypes.RoundStepPropose && at.height > l.reminded && now.Sub(l.since) >= remindAfter {
		l.reminded = at.height
		l.send(l.chain.proposer(at.height, 0), consensusPacket, uint64(at.height-1))
	}
}

// A search is the members that have been asked for one block.
type search struct {
	height int64
	round  int32
	asked  []int
}

// ask reports whether to ask a member too. Of f+1 that say that they have the block one is honest, so nobody's answer need be waited for.
func (s *search) ask(member, f int) bool {
	if len(s.asked) > f || slices.Contains(s.asked, member) {
		return false
	}
	s.asked = append(s.asked, member)
	return true
}

// fetchDecided asks for a block that the engine knows to be decided, and lacks.
func (l *Log) fetchDecided(now time.Time) {
	// In a backlog the block is large, and most likely on its way. The others will wait longer than this for the member's next vote.
	// The backlog is read before the view, since the engine ends it by saving that block.
	if now.Sub(l.since) < min(l.laden(prevoteTimeout), fullPrevoteTimeout)-prevoteTimeout-blockGap {
		return
	}
	s, have := l.engine.view.Load(), l.have()
	if s.CommitRound < 0 || s.Height != int64(have+1) || s.Step == cstypes.RoundStepCommit && s.ProposalBlock != nil {
		return
	}
	if l.decided.height != s.Height {
		l.decided = search{height: s.Height}
	}
	for member := range l.peers {
		if l.peers[member].height > have && l.decided.ask(member, l.Committee.F()) {
			l.fetch(now, member)
		}
	}
}

// A missed block had a quorum of prevotes in a round that the engine left without it. A member may be locked on
// it, and would prevote nothing else. Every round would then fail until that member's own turn.
type missed struct {
	search
	id types.BlockID
}

// A found block is a missed one, which the engine is to propose.
type found struct {
	round int32
	block *types.Block
	parts *types.PartSet
}

// seekMissed asks for the latest missed block if this member proposes next. It asks those that have precommitted
// it: if none of them is honest then nobody is locked on it, and its quorum releases every older lock.
func (l *Log) seekMissed() {
	s := l.engine.view.Load()
	if l.chain.proposer(s.Height, s.Round+1) != l.me {
		return
	}
	for round := s.Round - 1; round > s.ValidRound; round-- {
		id, ok := s.Votes.Prevotes(round).TwoThirdsMajority()
		if !ok || id.IsZero() {
			continue
		}
		if l.missed.height != s.Height || l.missed.round != round {
			l.missed = missed{search{height: s.Height, round: round}, id}
		}
		for turn, member := range l.chain.turns {
			vote := s.Votes.Precommits(round).GetByIndex(int32(turn))
			if member != l.me && vote != nil && vote.BlockID.Equals(id) && l.missed.ask(member, l.Committee.F()) {
				l.send(member, lackPacket, uint64(s.Height-1), id.PartSetHeader.Hash)
			}
		}
		return
	}
}

// findMissed is shown each whole block that comes for the engine's height.
func (l *Log) findMissed(data []byte) {
	if l.missed.height != l.position.height {
		return
	}
	parts := types.NewPartSetFromData(data, types.BlockPartSizeBytes)
	if !parts.HasHeader(l.missed.id.PartSetHeader) {
		return
	}
	if block, err := l.chain.decodeBlock(data); err == nil {
		l.engine.found.Store(&found{l.missed.round, block, parts})
	}
}

// favourFound runs on the engine's goroutine, just before it proposes. Safety does not depend on what a member proposes.
func (e *engine) favourFound(s *cstypes.RoundState) {
	if f := e.found.Load(); f != nil && f.block.Height == s.Height && s.ValidRound < f.round && f.round < s.Round {
		s.ValidRound, s.ValidBlock, s.ValidBlockParts = f.round, f.block, f.parts
	}
}
