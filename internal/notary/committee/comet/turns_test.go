package comet

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/lab/testkit/slow"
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
	slow.Test(t)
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
			simulate(t, func(t *testing.T) {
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

// Two members of seven censor every entry, and every packet takes 100 ms. Once each has been
// seen to spoil a turn, 99% of the next half minute's entries should wait only for two heights.
func TestKnownCensorsFarAwayDelayFewEntries(t *testing.T) {
	slow.Test(t)
	const delay = 100 * time.Millisecond
	simulate(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		time.Sleep(time.Second)
		synctest.Wait()
		turns := c.logs[0].chain.turns
		for _, censor := range turns[:2] {
			for author := range c.keys {
				c.logs[censor].space.authors.Charge(protocol.InstantOf(time.Now()), strconv.Itoa(author), 1<<30)
			}
		}
		c.delayIf(func(int, int) bool { return true }, delay)
		for i := range 200 {
			c.offer(fmt.Sprint("learning ", i))
			time.Sleep(30 * time.Millisecond)
		}
		waits := c.waits(turns[6], 1000, 30*time.Millisecond)
		if usual := waits[len(waits)*99/100]; usual > 6*delay+blockGap {
			t.Errorf("a hundredth of the entries took over %v", usual)
		}
	})
}

// The same, but the two vote as they should and show nobody a block, so that their rounds fail.
func TestKnownSpoilersFarAwayDelayFewEntries(t *testing.T) {
	slow.Test(t)
	const delay = 100 * time.Millisecond
	simulate(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		time.Sleep(time.Second)
		synctest.Wait()
		turns := c.logs[0].chain.turns
		c.delayIf(func(int, int) bool { return true }, delay)
		carry := c.lose
		c.setLoss(func(from, to int, data []byte) bool {
			return slices.Contains(turns[:2], from) && slices.ContainsFunc(messages(data), isPart) || carry(from, to, data)
		})
		for i := range 200 {
			c.offer(fmt.Sprint("learning ", i))
			time.Sleep(30 * time.Millisecond)
		}
		waits := c.waits(turns[6], 1000, 30*time.Millisecond)
		if usual := waits[len(waits)*99/100]; usual > 6*delay+blockGap {
			t.Errorf("a hundredth of the entries took over %v", usual)
		}
	})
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
}

func TestOnlyAFirstRoundsBlockMaySkip(t *testing.T) {
	c := newGeneration(t, 7, 0)
	l := c.logs[0]
	c.cut(0, 1, 2, 3, 4, 5, 6)
	genesis := l.chain.genesis
	for _, it := range []struct {
		round, named, skip, seconders int
		want                          bool
	}{
		{0, 0, 2, 0, true}, {0, 1, 0, 0, false},
		{1, 1, 0, 0, true}, {1, 1, 1, 0, false}, {1, 2, 0, 0, false},
		{1, 0, 0, 2, false}, {1, 0, 2, 3, true},
	} {
		txs := [][]byte{wire.Encode(&payload{skip: uint64(it.skip)})}
		block := types.MakeBlock(1, types.ToTxs(txs), new(types.Commit), nil)
		block.ProposerAddress, block.ValidatorsHash = genesis.Validators.Validators[it.named].Address, genesis.Validators.Hash()
		id := types.BlockID{Hash: block.Hash(), PartSetHeader: sure(block.MakePartSet(types.BlockPartSizeBytes)).Header()}
		s := new(consensus.State)
		s.Round, s.ProposalBlock, s.Votes = int32(it.round), block, cstypes.NewHeightVoteSet(genesis.ChainID, 1, genesis.Validators)
		for turn := range it.seconders {
			key := c.signer(l.chain.turns[turn])
			vote := &types.Vote{Type: cmtproto.PrevoteType, Height: 1, BlockID: id, ValidatorAddress: key.PubKey().Address(), ValidatorIndex: int32(turn)}
			vote.Signature = sure(key.Sign(types.VoteSignBytes(genesis.ChainID, vote.ToProto())))
			sure(s.Votes.AddVote(vote, "", false))
		}
		app := application{engine: &engine{log: l, state: s}}
		if got := sure(app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 1, Txs: txs})).IsAccepted(); got != it.want {
			t.Errorf("%+v: accepted is %v", it, got)
		}
	}
}

// Two censors, three turns apart, skip to each other and to the honest member before the first. They keep
// their blocks from that one, so that its round fails and the turn comes straight back.
func TestCensorsCannotKeepTheTurnByStarvingOneMember(t *testing.T) {
	slow.Medium(t)
	const delay, every = 80 * time.Millisecond, 20 * time.Millisecond
	simulate(t, func(t *testing.T) {
		c := newGeneration(t, 7, 0)
		c.commit("first")
		turns, chainID := c.logs[0].chain.turns, c.logs[0].chain.genesis.ChainID
		censors, starved := []int{turns[0], turns[3]}, turns[6]
		c.delayIf(func(int, int) bool { return true }, delay)
		carry := c.lose
		c.setLoss(func(from, to int, data []byte) bool {
			var p packet
			if must(wire.Decode(data, &p)); !slices.Contains(censors, from) || slices.Contains(censors, to) || p.kind == statusPacket {
				return carry(from, to, data)
			}
			var items [][]byte
			for _, item := range p.items {
				m, height, round := decode(item)
				proposer := c.logs[from].chain.proposer(height, round)
				vote, isVote := m.(*consensus.VoteMessage)
				switch theirs := slices.Contains(censors, proposer); {
				case p.kind != consensusPacket || uint64(height) != p.height+1, isVote && turns[vote.Vote.ValidatorIndex] != from:
				case isVote && !theirs:
					vote.Vote.BlockID = types.BlockID{}
					vote.Vote.Signature = sure(c.signer(from).Sign(types.VoteSignBytes(chainID, vote.Vote.ToProto())))
					items = append(items, encode(vote))
				case isVote, theirs && (proposer != censors[1] || to != starved):
					items = append(items, item)
				}
			}
			return p.kind == blocksPacket || carry(from, to, wire.Encode(&packet{p.kind, p.height, items}))
		})
		defer time.Sleep(time.Second) // For the packets on their way.
		defer c.setLoss(nil)

		for offered, decided := 0, 0; offered < 300; offered++ {
			for member, l := range c.logs {
				if !slices.Contains(censors, member) {
					l.Offer(turns[4+offered%3], fmt.Append(nil, offered))
					continue
				}
				l.Offer(member, fmt.Append(nil, "junk ", offered))
				l.conduct.mu.Lock()
				for turn, other := range turns {
					l.conduct.until[other] = time.Now().Add(time.Duration(turn%3) * time.Hour)
					l.spoke[other].Store(math.MaxInt32)
				}
				l.conduct.mu.Unlock()
			}
			time.Sleep(every)
			c.mu.Lock()
			for c.has[turns[5]][fmt.Sprint(decided)] {
				decided++
			}
			c.mu.Unlock()
			if waited := time.Duration(offered-decided) * every; waited > 2*time.Second {
				t.Fatalf("entry %d has been kept out for %v", decided, waited)
			}
		}
	})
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
	slow.Test(t)
	simulate(t, func(t *testing.T) {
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
				} else if ok && !slices.Contains(liars, turns[vote.Vote.ValidatorIndex]) && vote.Vote.Type == cmtproto.PrecommitType && vote.Vote.BlockID.IsZero() {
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

// One member hears nothing for a moment, as when it takes its seat late or stalls. It misses votes, and a turn.
// Later it has an entry that nobody else has, which must wait for its own turn.
func TestAMemberThatWasAwayOnceSoonHasTurnsAgain(t *testing.T) {
	slow.Medium(t)
	simulate(t, func(t *testing.T) {
		c := newCommittee(t)
		c.commit("first")
		time.Sleep(time.Second)
		synctest.Wait()
		away := c.logs[0].chain.proposer(int64(c.logs[0].chain.height()+1), 0)
		c.setLoss(func(from, to int, _ []byte) bool { return from == away || to == away })
		for i := range 10 {
			c.offer(fmt.Sprint("meanwhile ", i))
			time.Sleep(30 * time.Millisecond)
		}
		c.setLoss(nil)
		c.logs[away].Offer(away, []byte("its own"))
		for start, i, logged := time.Now(), 0, false; !logged; i++ {
			c.commit(fmt.Sprint(i))
			if time.Since(start) > 3*time.Second {
				t.Fatal("it is still being skipped")
			}
			c.mu.Lock()
			logged = c.has[away]["its own"]
			c.mu.Unlock()
		}
	})
}

// Stalls are common on a busy machine, and in a near committee a failed round costs little.
func TestTwoBadTurnsCostANearMemberOnlySeconds(t *testing.T) {
	c, now := newConduct(4), time.Now()
	c.judge(now, choice{}, []int{0})
	now = now.Add(badTurn)
	c.judge(now, choice{}, []int{0})
	if blamed := c.blamed(now, 0); blamed > 6*time.Second {
		t.Errorf("it is skipped for %v", blamed)
	}
}

func TestAMemberThatSpoilsEveryTurnGetsFew(t *testing.T) {
	c, now, turns := newConduct(4), time.Now(), 0
	for range 6000 { // Ten minutes.
		now = now.Add(100 * time.Millisecond)
		if c.blamed(now, 0) == 0 {
			turns++
			c.judge(now, choice{}, []int{0})
		}
	}
	if turns > 10 {
		t.Errorf("it had %d turns", turns)
	}
}
