package comet

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// forgive has every member forget the others' bad turns, so that a traitor goes on getting its own.
func (c *committee) forgive() {
	for _, l := range c.logs {
		l.conduct.mu.Lock()
		clear(l.conduct.until)
		l.conduct.decided = choice{}
		l.conduct.mu.Unlock()
	}
}

func TestFaultyProposersFarAwayAreSkipped(t *testing.T) {
	const delay = 100 * time.Millisecond
	for name, spoil := range map[string]func(c *committee, member int){
		"dead": func(c *committee, member int) { c.cut(member) },
		"censors": func(c *committee, member int) {
			for author := range c.keys {
				c.logs[member].space.authors.Charge(protocol.InstantOf(time.Now()), strconv.Itoa(author), 1<<30)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newGeneration(t, 7, 0)
				c.commit("first")
				time.Sleep(time.Second)
				synctest.Wait()
				turns := c.logs[0].chain.turns
				spoil(c, turns[0])
				spoil(c, turns[1])
				c.delayIf(func(int, int) bool { return true }, delay)
				waits := c.waits(turns[6], 1000, 30*time.Millisecond)
				// All but those that met the first bad turns wait for two heights, of three delays each.
				if usual := waits[len(waits)*9/10]; usual > 6*delay+blockGap {
					t.Errorf("a tenth of the entries took over %v", usual)
				}
			})
		})
	}
}

func TestFaultyProposersCannotKeepTheTurn(t *testing.T) {
	c := newGeneration(t, 7, 0)
	chain := c.logs[0].chain
	c.cut(0, 1, 2, 3, 4, 5, 6)
	address := func(turn int) []byte { return chain.genesis.Validators.Validators[turn].Address }
	greedy := wire.Encode(&payload{skip: math.MaxUint64 / 2})
	chain.pass(&types.Block{Header: types.Header{Height: 1, ProposerAddress: address(0)}, Data: types.Data{Txs: types.Txs{greedy}}})
	if turn := chain.turn(2, 0); turn != 1+maxSkip {
		t.Fatalf("the turn moved on by %d", turn)
	}
	for turn := range 7 {
		if want := turn == 3 || turn == 4; chain.mayName(address(turn), 2, 1) != want {
			t.Errorf("in the second round, a block may name turn %d: %v", turn, !want)
		}
	}
}

func TestFaultyAuthorsAloneMakeNoBacklog(t *testing.T) {
	s, p, now := newSpace(7), newPool(7), time.Now()
	for author := range 3 {
		p.add(author, []byte{byte(author)})
		s.authors.Charge(protocol.InstantOf(now), strconv.Itoa(author), 1<<30)
		s.fill(now, p, 0, func(backlog bool) uint64 {
			if backlog != (author == 2) {
				t.Errorf("with %d authors beyond their allowances, backlog is %v", author+1, backlog)
			}
			return 0
		})
	}
}

// Two members that are near everyone vote nil at once. Every honest vote is then needed, and the last is much later than the third.
func TestContraryVotesDoNotEndARoundEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		turns, chainID := c.logs[0].chain.turns, c.logs[0].chain.genesis.ChainID
		liars, far := turns[:2], turns[2]
		c.delayBy(func(from, to int) time.Duration {
			if from == far || to == far {
				return 110 * time.Millisecond
			}
			return 45 * time.Millisecond
		})
		carry, failed := c.lose, map[int64]bool{}
		c.setLoss(func(from, to int, data []byte) bool {
			var p packet
			must(wire.Decode(data, &p))
			for i, m := range messages(data) {
				vote, ok := m.(*consensus.VoteMessage)
				if ok && slices.Contains(liars, from) && turns[vote.Vote.ValidatorIndex] == from {
					vote.Vote.BlockID = types.BlockID{}
					vote.Vote.Signature = sure(c.signer(from).Sign(types.VoteSignBytes(chainID, vote.Vote.ToProto())))
					p.items[i] = encode(vote)
				} else if ok && !slices.Contains(liars, from) && vote.Vote.Type == cmtproto.PrecommitType && vote.Vote.BlockID.IsZero() {
					failed[vote.Vote.Height] = true
				}
			}
			return carry(from, to, wire.Encode(&p))
		})
		waits := c.waits(turns[6], 500, 30*time.Millisecond)
		c.setLoss(nil)
		if t.Logf("median %v, %d heights failed", waits[len(waits)/2], len(failed)); len(failed) > 3 {
			t.Error("rounds went on failing once the members had timed a few")
		}
	})
}
