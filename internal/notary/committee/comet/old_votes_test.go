package comet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
)

// votesOf picks one member's votes from a packet.
func votesOf(member int, c *chain, data []byte) (votes []*types.Vote) {
	for _, message := range messages(data) {
		if m, ok := message.(*consensus.VoteMessage); ok && c.turns[m.Vote.ValidatorIndex] == member {
			votes = append(votes, m.Vote)
		}
	}
	return votes
}

// One member is down, so the height waits for another, whose votes are lost from some step on.
// That one comes back without its journal, and the others repeat to it what it had signed.
func TestAMemberGoesOnFromVotesThatItHasForgotten(t *testing.T) {
	slow.Medium(t)
	for _, disk := range []string{"empty", "old"} {
		for member := range 3 {
			for lostFrom := range int32(4) { // The prevote and the precommit of round 0, and then of round 1.
				t.Run(fmt.Sprintf("%s/member=%d/step=%d", disk, member, lostFrom), func(t *testing.T) {
					simulate(t, func(t *testing.T) { forgetVotes(t, disk, member, lostFrom) })
				})
			}
		}
	}
}

func forgetVotes(t *testing.T, disk string, member int, lostFrom int32) {
	c := newCommittee(t)
	c.commit("first")
	time.Sleep(time.Second)
	c.cut(3)
	replacement := memstore.New()
	if disk == "old" {
		replacement = c.disks[member].Synced()
	}
	c.setLoss(func(from, to int, data []byte) bool {
		return slices.ContainsFunc(messages(data), func(message consensus.Message) bool {
			switch m := message.(type) {
			case *consensus.ProposalMessage: // Earlier rounds fail.
				return m.Proposal.Round < lostFrom/2
			case *consensus.VoteMessage:
				return (from == member || to == member) && 2*m.Vote.Round+int32(m.Vote.Type-cmtproto.PrevoteType) >= lostFrom
			}
			return false
		})
	})
	c.offer("second")
	time.Sleep(2 * time.Second)
	c.cut(member)
	c.disks[member] = replacement
	c.setLoss(nil)
	c.start(member)
	time.Sleep(time.Second) // With no entry of its own, it hears the others before it votes.
	c.commit("second")
	c.commit("third")
}

// A member prevotes and precommits a block, and is wiped. The others remind it of both votes, but it never gets the block again.
func TestAMemberDoesNotContradictVotesThatItIsRemindedOf(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := newCommittee(t)
		c.commit("first")
		time.Sleep(time.Second)
		chain := c.logs[0].chain
		height := int64(chain.height() + 1)
		proposer := chain.proposer(height, 0)
		wiped, slow, down := (proposer+1)%4, (proposer+2)%4, (proposer+3)%4
		c.cut(down)
		signed, back := map[step]types.BlockID{}, false
		c.setLoss(func(_, to int, data []byte) bool {
			for _, v := range votesOf(wiped, chain, data) {
				at := step{v.Height, v.Round, v.Type}
				if before, ok := signed[at]; ok && !before.Equals(v.BlockID) {
					t.Errorf("it signed both %v and %v", before, v)
				}
				signed[at] = v.BlockID
			}
			held := to == slow && len(votesOf(wiped, chain, data)) > 0 // So that one never precommits, and the height stays open.
			return held || back && to == wiped && slices.ContainsFunc(messages(data), isPart)
		})
		c.offer("second")
		time.Sleep(2 * time.Second)
		c.cut(wiped)
		c.mu.Lock()
		c.disks[wiped], back = memstore.New(), true
		if !signed[step{height, 0, cmtproto.PrecommitType}].IsComplete() {
			t.Error("it did not precommit the block")
		}
		c.mu.Unlock()
		c.start(wiped)
		time.Sleep(5 * time.Second)
		c.setLoss(nil)
		c.commit("second")
	})
}
