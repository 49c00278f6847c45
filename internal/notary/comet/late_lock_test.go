package comet

import (
	"fmt"
	"log/slog"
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

// lateLockers are the two faulty members of seven, three turns apart. They hear only what is sent to them, and sign only with their own keys.
// When one of them opens a height, it has the honest member whose turn comes last lock on its empty block, just after the
// others have left the round. In their later turns they propose a block that nobody will prevote. Every honest round then fails, until that member proposes their block again.
type lateLockers struct {
	c      *committee
	faulty []int
	send   func(from, to int, data []byte)
	after  func(time.Duration, func())

	chain      *chain
	block, bad *types.Block
	honest     []int // In the order of their turns at that block's height.
	round      int32 // The next in which to hear a precommit.
}

func (l *lateLockers) tell(from int, m consensus.Message, to ...int) {
	for _, member := range to {
		l.send(from, member, wire.Encode(&packet{consensusPacket, uint64(l.block.Height - 1), [][]byte{encode(m)}}))
	}
}

func (l *lateLockers) vote(kind cmtproto.SignedMsgType, block types.BlockID, to ...int) {
	for _, me := range l.faulty {
		key := l.c.signer(me)
		v := &types.Vote{
			Type: kind, Height: l.block.Height, BlockID: block, Timestamp: blockTime(l.block.Height + 1),
			ValidatorAddress: key.PubKey().Address(), ValidatorIndex: int32(slices.Index(l.chain.turns, me)),
		}
		v.Signature = sure(key.Sign(types.VoteSignBytes(l.chain.genesis.ChainID, v.ToProto())))
		l.tell(l.faulty[0], &consensus.VoteMessage{Vote: v}, to...)
	}
}

func (l *lateLockers) propose(block *types.Block, round int32, to ...int) types.BlockID {
	me, parts := l.chain.proposer(block.Height, round), sure(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	p := types.NewProposal(block.Height, round, -1, id)
	p.Signature = sure(l.c.signer(me).Sign(types.ProposalSignBytes(l.chain.genesis.ChainID, p.ToProto())))
	l.tell(me, &consensus.ProposalMessage{Proposal: p}, to...)
	l.tell(me, &consensus.BlockPartMessage{Height: block.Height, Round: round, Part: parts.GetPart(0)}, to...)
	return id
}

// open begins a height, if it is theirs to open. They have heard the last block and its precommits, and here read those off a member's disk.
func (l *lateLockers) open(reader int) {
	l.chain = openChain(&l.c.logs[reader].Committee, l.c.disks[reader])
	state, commit, err := l.chain.state()
	must(err)
	height := state.LastBlockHeight + 1
	me := l.chain.proposer(height, 0)
	if !slices.Contains(l.faulty, me) {
		return
	}
	l.honest = nil
	for round := range int32(7) {
		if member := l.chain.proposer(height, round); !slices.Contains(l.faulty, member) {
			l.honest = append(l.honest, member)
		}
	}
	empty := func() *types.Block {
		return sure(state.MakeBlock(height, types.Txs{wire.Encode(&payload{skip: maxSkip})}, commit, nil, l.c.signer(me).PubKey().Address()))
	}
	l.block, l.bad, l.round = empty(), empty(), 0
	l.bad.ChainID = "another"
	id := l.propose(l.block, 0, l.honest[:3]...)
	l.propose(l.bad, 0, l.honest[3])
	l.vote(cmtproto.PrevoteType, types.BlockID{}, l.honest[:4]...)
	l.vote(cmtproto.PrecommitType, id, l.honest[:4]...)
}

func (l *lateLockers) hear(message consensus.Message, lock bool) {
	m, ok := message.(*consensus.VoteMessage)
	if !ok || l.block == nil || m.Vote.Height != l.block.Height || m.Vote.Type != cmtproto.PrecommitType || m.Vote.Round != l.round {
		return
	}
	l.round++
	switch next := l.round; {
	case next == 1 && lock:
		l.after(precommitTimeout-time.Millisecond/2, func() {
			last := l.honest[4]
			id := l.propose(l.block, 0, last)
			// The claim has their second prevotes counted, should anyone have passed on the first.
			l.tell(l.faulty[0], &consensus.VoteSetMaj23Message{Height: l.block.Height, Type: cmtproto.PrevoteType, BlockID: id}, last)
			l.vote(cmtproto.PrevoteType, id, last)
		})
	case slices.Contains(l.faulty, l.chain.proposer(m.Vote.Height, next)): // A proposer that says nothing would be hurried the next time.
		l.after(proposeTimeout, func() { l.propose(l.bad, next, l.honest...) })
	}
}

// Every packet takes 1 ms, none is lost, no member restarts, and there is no backlog. The formula of docs/notary.md then allows the log 1.1 s.
func TestALateLockDoesNotSpoilEveryHonestRound(t *testing.T) {
	bugs.Open(t, 34, bugs.Always)
	const delay, dawdle, bound, watched = time.Millisecond, 150 * time.Millisecond, 2 * time.Second, time.Minute
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	for _, attack := range []bool{false, true} {                          // In the control they do all but show the last member the block.
		t.Run(fmt.Sprint("attack=", attack), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newGeneration(t, 7, 0)
				c.commit("first")
				time.Sleep(time.Second)
				synctest.Wait()

				last := c.logs[0].chain.height()
				turn := func(round int32) int { return c.logs[0].chain.proposer(int64(last+1), round) }
				l, reader := &lateLockers{c: c, faulty: []int{turn(0), turn(3)}}, turn(1)
				c.stops[l.faulty[0]]()
				c.stops[l.faulty[1]]()
				c.delayIf(func(int, int) bool { return true }, delay)
				carry, over := c.lose, false
				l.send = func(from, to int, data []byte) { carry(from, to, data) }
				l.after = func(wait time.Duration, do func()) {
					time.AfterFunc(wait, func() {
						c.mu.Lock()
						defer c.mu.Unlock()
						if !over {
							do()
						}
					})
				}
				c.setLoss(func(from, to int, data []byte) bool {
					if over || !slices.Contains(l.faulty, to) {
						return over || carry(from, to, data)
					}
					l.after(delay, func() {
						for _, m := range messages(data) {
							l.hear(m, attack)
						}
					})
					return true
				})

				for _, log := range c.logs {
					log.Offer(reader, []byte("a lapse"))
				}
				began := time.Now()
				for opened := last - 1; !over; time.Sleep(10 * time.Millisecond) {
					if height := c.logs[reader].chain.height(); height > opened {
						opened = height
						l.after(dawdle, func() { l.open(reader) })
					}
					c.mu.Lock()
					over = c.has[reader]["a lapse"] || time.Since(began) >= watched
					c.mu.Unlock()
				}
				if waited := time.Since(began); waited > bound {
					t.Errorf("the entry waited %v for the log", waited)
				} else {
					t.Logf("the entry reached the log after %v", waited)
				}
				time.Sleep(time.Second) // For the packets on their way.
			})
		})
	}
}
