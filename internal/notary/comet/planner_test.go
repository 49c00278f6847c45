package comet

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol/wire"
)

var (
	searches = flag.Uint64("searches", 4, "how many searches TestPlanner runs for each size of committee")
	plans    = flag.Int("plans", 400, "how many plans each search tries")
	transit  = flag.Duration("transit", time.Millisecond, "how long every packet takes")
	laden    = flag.Bool("laden", false, "have the members' waits stretched as by a full block's backlog")
)

// A habit is something that the faulty members do in every round of one proposer's.
type habit struct {
	turn  int           // The proposer's place in the order, counting from the first faulty member.
	cue   int           // 0 is the round's start, and 1 and 2 its first honest prevote and precommit.
	wait  time.Duration // After the cue.
	grows bool          // The wait grows with the round, as the timeouts do.
	deed  deed
	to    uint // A bit for each place in the order.
}

type deed int

const (
	doPropose deed = iota
	doProposeJunk
	doPrevote // For the round's proposal.
	doPrevoteNil
	doPrecommit
	doPrecommitNil
	doBoast // Of being far ahead.
	deeds
)

// A plan is the same at every height, so one that wins a height wins them all.
type plan struct {
	members, second int // The place of the second faulty member, if there is one.
	skip            uint64
	habits          []habit
}

// vary makes a few changes at random.
func (p plan) vary(d dice) plan {
	p.habits = slices.Clone(p.habits)
	for range 1 + d.IntN(4) {
		fresh := habit{
			turn: pick(d, 0, p.second, d.IntN(p.members), d.IntN(p.members)), cue: d.IntN(3), grows: d.chance(0.3), deed: deed(d.IntN(int(deeds))),
			wait: pick[time.Duration](d, 0, 0, 0, 0, 2, 4, 6, 20, 45, 95, 145, 190, 240, 290, 540, 740) * time.Millisecond,
			to:   pick(d, 1<<d.IntN(p.members), d.UintN(1<<p.members), 1<<p.members-1-1<<d.IntN(p.members)),
		}
		i := d.IntN(len(p.habits) + 1)
		if i == len(p.habits) || len(p.habits) < 6*p.members && d.chance(0.3) {
			p.habits = append(p.habits, fresh)
			continue
		}
		switch h := &p.habits[i]; d.IntN(8) {
		case 0, 1:
			p.habits = slices.Delete(p.habits, i, i+1)
		case 2:
			h.cue = fresh.cue
		case 3, 4:
			h.wait, h.grows = fresh.wait, fresh.grows
		case 5:
			h.to ^= 1 << d.IntN(p.members)
		case 6:
			copied := *h
			copied.turn = fresh.turn
			p.habits = append(p.habits, copied)
		case 7:
			p.skip = d.Uint64N(3)
		}
	}
	return p
}

// play returns how long the plan keeps an entry that every honest member has out of the log. Every packet takes the same time, and none is lost.
func (p plan) play(t *testing.T, watched time.Duration) (waited time.Duration) {
	delay := *transit
	c := newGeneration(t, p.members, 0)
	for time.Sleep(time.Second); c.logs[0].chain.height() == 0; { // The engine always makes a first block.
		time.Sleep(time.Second)
	}
	synctest.Wait()
	first := int64(c.logs[0].chain.height() + 1)
	var order []int
	for round := range int32(p.members) {
		order = append(order, c.logs[0].chain.proposer(first, round))
	}
	faulty := slices.Compact([]int{order[0], order[p.second]})
	honest := slices.DeleteFunc(slices.Clone(order), func(m int) bool { return slices.Contains(faulty, m) })
	for _, member := range faulty {
		c.stops[member]()
	}
	c.delayIf(func(int, int) bool { return true }, delay)
	carry, over := c.lose, false
	after := func(wait time.Duration, do func()) {
		time.AfterFunc(wait, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if !over {
				do()
			}
		})
	}

	type cue struct {
		position
		number int
	}
	views, ids, cued := map[int64]*chain{}, map[position]types.BlockID{}, map[cue]bool{}
	blocks := map[position][2]*types.Block{}
	act := func(h habit, at position) {
		view := views[at.height]
		send := func(from int, p *packet) {
			data := wire.Encode(p)
			for place, to := range order {
				if h.to>>place&1 == 1 && !slices.Contains(faulty, to) {
					carry(from, to, data)
				}
			}
		}
		say := func(from int, m consensus.Message) {
			send(from, &packet{consensusPacket, uint64(at.height - 1), [][]byte{encode(m)}})
		}
		if proposer := view.proposer(at.height, at.round); h.deed <= doProposeJunk && slices.Contains(faulty, proposer) {
			block := blocks[at][h.deed]
			parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
			proposal := types.NewProposal(at.height, at.round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
			proposal.Signature = sure(c.signer(proposer).Sign(types.ProposalSignBytes(view.genesis.ChainID, proposal.ToProto())))
			say(proposer, &consensus.ProposalMessage{Proposal: proposal})
			say(proposer, &consensus.BlockPartMessage{Height: at.height, Round: at.round, Part: parts.GetPart(0)})
		}
		for _, me := range faulty {
			v := &types.Vote{Type: cmtproto.PrevoteType, Height: at.height, Round: at.round, Timestamp: blockTime(at.height + 1)}
			switch h.deed {
			case doPropose, doProposeJunk:
				continue
			case doBoast:
				send(me, &packet{kind: statusPacket, height: 1 << 40})
				continue
			case doPrevote:
				v.BlockID = ids[at]
			case doPrecommit:
				v.Type, v.BlockID = cmtproto.PrecommitType, ids[at]
			case doPrecommitNil:
				v.Type = cmtproto.PrecommitType
			}
			if !v.BlockID.IsZero() { // So that it counts even after a nil.
				say(me, &consensus.VoteSetMaj23Message{Height: at.height, Round: at.round, Type: v.Type, BlockID: v.BlockID})
			}
			key := c.signer(me)
			v.ValidatorAddress, v.ValidatorIndex = key.PubKey().Address(), int32(slices.Index(view.turns, me))
			v.Signature = sure(key.Sign(types.VoteSignBytes(view.genesis.ChainID, v.ToProto())))
			say(me, &consensus.VoteMessage{Vote: v})
		}
	}
	empties := map[int64]func(author int, skip uint64) *types.Block{}
	give := func(at position, number int, wait time.Duration) {
		view := views[at.height]
		if view == nil || cued[cue{at, number}] {
			return
		}
		cued[cue{at, number}] = true
		proposer := view.proposer(at.height, at.round)
		if _, ok := blocks[at]; !ok && slices.Contains(faulty, proposer) {
			good, junk := empties[at.height](proposer, p.skip*uint64(max(1-at.round, 0))), empties[at.height](proposer, 0)
			junk.ChainID = "another"
			blocks[at] = [2]*types.Block{good, junk}
			ids[at] = types.BlockID{Hash: good.Hash(), PartSetHeader: sure(good.MakePartSet(types.BlockPartSizeBytes)).Header()}
		}
		for i, h := range p.habits {
			if h.cue == number && order[h.turn] == proposer {
				if h.grows {
					h.wait += time.Duration(at.round) * roundDelta
				}
				after(wait+h.wait+time.Duration(i)*time.Microsecond, func() { act(h, at) })
			}
		}
	}
	// look notices a new height. The faulty members could make the last block and its commit from what they have heard, but read it off a disk.
	look := func() {
		for _, member := range honest {
			if height := int64(c.logs[member].chain.height() + 1); views[height] == nil {
				view := openChain(&c.logs[member].Committee, c.disks[member])
				state, commit, err := view.state()
				must(err)
				height = state.LastBlockHeight + 1
				views[height], empties[height] = view, func(author int, skip uint64) *types.Block {
					return sure(state.MakeBlock(height, types.Txs{wire.Encode(&payload{skip: skip})}, commit, nil, c.signer(author).PubKey().Address()))
				}
				give(position{height: height}, 0, blockGap*time.Duration(min(height-first, 1)))
			}
		}
	}
	c.setLoss(func(from, to int, data []byte) bool {
		if over || to != faulty[0] {
			return over || slices.Contains(faulty, to) || carry(from, to, data)
		}
		after(delay, func() {
			look()
			for _, message := range messages(data) {
				switch m := message.(type) {
				case *consensus.ProposalMessage:
					if at := (position{height: m.Proposal.Height, round: m.Proposal.Round}); ids[at].Hash == nil {
						ids[at] = m.Proposal.BlockID
					}
				case *consensus.VoteMessage:
					if v := m.Vote; c.logs[from].chain.turns[v.ValidatorIndex] == from {
						give(position{height: v.Height, round: v.Round}, int(v.Type), 0)
						if v.Type == cmtproto.PrecommitType {
							give(position{height: v.Height, round: v.Round + 1}, 0, precommitTimeout+time.Duration(v.Round)*roundDelta)
							after(2*delay, look)
						}
					}
				}
			}
		})
		return true
	})

	after(0, look)
	for _, member := range honest {
		if pool := c.logs[member].pool; *laden {
			pool.mu.Lock()
			pool.sizes[member] += maxBlock
			pool.mu.Unlock()
		}
		c.logs[member].Offer(honest[0], []byte("a lapse"))
	}
	for began := time.Now(); !over; {
		time.Sleep(10 * time.Millisecond)
		c.mu.Lock()
		waited = time.Since(began)
		over = waited >= watched || !slices.ContainsFunc(honest, func(member int) bool { return !c.has[member]["a lapse"] })
		c.mu.Unlock()
	}
	time.Sleep(2 * delay) // For the packets on their way.
	return waited
}

// TestPlanner holds the log to its bound while the faulty members are at work, with nothing else amiss. It knows no attack.
// It varies a plan at random, and keeps each change that makes an honest entry wait no less.
func TestPlanner(t *testing.T) {
	bugs.Open(t, 34, bugs.Sometimes)
	bound := 2 * time.Second
	if *laden {
		bound = 3 * time.Second
	}
	level := slog.SetLogLoggerLevel(slog.LevelError) // Rounds do keep failing.
	t.Cleanup(func() { slog.SetLogLoggerLevel(level) })
	oneThreadIfRacing(t)
	for _, members := range []int{4, 7} {
		for seed := *firstSeed; seed < *firstSeed+*searches; seed++ {
			t.Run(fmt.Sprint(members, "/", seed), func(t *testing.T) {
				t.Parallel()
				d, best, longest := dice{rand.New(rand.NewPCG(seed, 0))}, plan{members: members}, time.Duration(0)
				if members == 7 {
					best.second = 1 + int(seed%3)
				}
				tried := 0
				for ; tried < *plans && longest < 2*bound; tried++ {
					next := best.vary(d)
					synctest.Test(t, func(t *testing.T) {
						if waited := next.play(t, 2*bound); waited >= longest {
							best, longest = next, waited
						}
					})
				}
				if t.Logf("%d members: the longest wait in %d plans was %v", members, tried, longest); longest > bound {
					t.Errorf("the plan was %+v", best)
				}
			})
		}
	}
}
