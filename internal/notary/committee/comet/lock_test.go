package comet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/protocol/wire"
)

// A puppet is one real member that has just locked its own block in round 0. The test votes for all the others.
type puppet struct {
	*committee
	me     int
	height int64
	block  types.BlockID
	votes  map[step]types.BlockID
}

func newPuppet(t *testing.T) *puppet {
	p := &puppet{committee: newCommittee(t), votes: map[step]types.BlockID{}}
	p.commit("first")
	time.Sleep(time.Second)
	chain := p.logs[0].chain
	p.height = int64(chain.height() + 1)
	p.me = chain.proposer(p.height, 0)
	p.setLoss(func(from, _ int, data []byte) bool {
		for _, message := range messages(data) {
			if m, ok := message.(*consensus.VoteMessage); ok && from == p.me && chain.turns[m.Vote.ValidatorIndex] == p.me {
				p.votes[step{m.Vote.Height, m.Vote.Round, m.Vote.Type}] = m.Vote.BlockID
			}
		}
		return len(messages(data)) > 0
	})
	p.logs[p.me].Offer(p.me, []byte("second"))
	p.block = p.voted(0, cmtproto.PrevoteType)
	p.prevote(0, p.block, p.block)
	if !p.block.IsComplete() || !p.voted(0, cmtproto.PrecommitType).Equals(p.block) {
		t.Fatal("it did not lock")
	}
	return p
}

// prevote has the other members each prevote a block.
func (p *puppet) prevote(round int32, blocks ...types.BlockID) {
	others := slices.Delete([]int{0, 1, 2, 3}, p.me, p.me+1)
	f := newForger(dice{rand.New(rand.NewPCG(0, 0))}, p.logs[p.me].chain, p.keys, others)
	for i, block := range blocks {
		f.me = others[i]
		v := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: p.height, Round: round, BlockID: block.ToProto(), Timestamp: blockTime(p.height + 1)}
		f.signVote(v)
		item := encode(&consensus.VoteMessage{Vote: sure(types.VoteFromProto(v))})
		p.logs[p.me].Receive(f.me, wire.Encode(&packet{consensusPacket, uint64(p.height - 1), [][]byte{item}}))
		synctest.Wait()
	}
}

func (p *puppet) voted(round int32, kind cmtproto.SignedMsgType) types.BlockID {
	p.t.Helper()
	time.Sleep(2 * time.Second)
	p.mu.Lock()
	defer p.mu.Unlock()
	block, ok := p.votes[step{p.height, round, kind}]
	if !ok {
		p.t.Fatalf("no %v in round %d", kind, round)
	}
	return block
}

// split is prevotes that move a member to a round, and are a quorum for nothing.
func (p *puppet) split() []types.BlockID {
	other := p.block
	other.Hash = make([]byte, len(other.Hash))
	return []types.BlockID{{}, other, p.block}
}

func TestAQuorumInASkippedRoundReleasesALock(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPuppet(t)
		p.prevote(2, make([]types.BlockID, 3)...)
		p.prevote(3, p.split()...)
		if p.voted(3, cmtproto.PrevoteType).Equals(p.block) {
			t.Error("it kept its lock")
		}
	})
}

func TestALockOutlivesRestartsInLaterRounds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		p := newPuppet(t)
		for round := int32(1); round < 4; round++ {
			p.cut(p.me)
			p.start(p.me)
			time.Sleep(time.Second)
			p.prevote(round, p.split()...)
			if !p.voted(round, cmtproto.PrevoteType).Equals(p.block) {
				t.Fatalf("it had no lock in round %d", round)
			}
		}
	})
}

func TestTimeoutsAreNotTakenForSlowness(t *testing.T) {
	tempo, now := tempo{voting: make([]time.Duration, 4)}, time.Now()
	for proposer := range 4 {
		for _, s := range []struct {
			cstypes.RoundState
			lasts time.Duration
		}{
			{cstypes.RoundState{Step: cstypes.RoundStepPrevote}, time.Millisecond},
			{cstypes.RoundState{Step: cstypes.RoundStepPrevoteWait}, time.Second},
			{cstypes.RoundState{Step: cstypes.RoundStepPrecommit}, time.Millisecond},
			{cstypes.RoundState{Step: cstypes.RoundStepPrecommit, TriggeredTimeoutPrecommit: true}, time.Second},
			{cstypes.RoundState{Step: cstypes.RoundStepPropose}, time.Second},
		} {
			tempo.step(now, &s.RoundState, proposer)
			now = now.Add(s.lasts)
		}
	}
	if usual := time.Duration(tempo.usual.Load()).Round(time.Millisecond); usual != 2*time.Millisecond {
		t.Errorf("votes that took 2ms were timed at %v", usual)
	}
}
