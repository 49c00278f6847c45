package comet

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol/wire"
)

// A fetchThief is the one faulty member of four. It hears only what is sent to it, signs only with its own key, has
// no hold on the network, and never signs two things for one step. The turns to propose go: the thief, a, b, c.
//
// It has a and b decide an empty block, and keeps that from c. To c it claims to be far ahead, so c asks it for blocks at once,
// and then asks nobody else for a while. Meanwhile it votes nil in the rounds of a, b and c, which all fail for want
// of c. When its own turn comes again it answers c, and has a and b decide another empty block.
type fetchThief struct {
	me, a, b, c int
	key         ed25519.PrivKey
	chain       *chain
	send        func(to int, p *packet)
	after       func(time.Duration, func())

	last   *types.Block // Its own.
	parts  assembly     // From a,
	honest []byte       // and the last block that those made.
}

const thiefsBoast = 1 << 40

func (f *fetchThief) tellAB(height int64, m consensus.Message) {
	for _, to := range []int{f.a, f.b} {
		f.send(to, &packet{consensusPacket, uint64(height - 1), [][]byte{encode(m)}})
	}
}

func (f *fetchThief) vote(height int64, round int32, block types.BlockID) {
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		v := &types.Vote{
			Type: kind, Height: height, Round: round, BlockID: block, Timestamp: blockTime(height + 1),
			ValidatorAddress: f.key.PubKey().Address(), ValidatorIndex: int32(slices.Index(f.chain.turns, f.me)),
		}
		v.Signature = sure(f.key.Sign(types.VoteSignBytes(f.chain.genesis.ChainID, v.ToProto())))
		f.tellAB(height, &consensus.VoteMessage{Vote: v})
	}
}

func (f *fetchThief) decide(block *types.Block, round int32) {
	parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	p := types.NewProposal(block.Height, round, -1, id)
	p.Signature = sure(f.key.Sign(types.ProposalSignBytes(f.chain.genesis.ChainID, p.ToProto())))
	f.tellAB(block.Height, &consensus.ProposalMessage{Proposal: p})
	f.tellAB(block.Height, &consensus.BlockPartMessage{Height: block.Height, Round: round, Part: parts.GetPart(0)})
	f.vote(block.Height, round, id)
	f.last = block
}

func (f *fetchThief) hear(from int, p packet) {
	for _, item := range p.items {
		switch message, height, round := decode(item); m := message.(type) {
		case *consensus.BlockPartMessage:
			if from == f.a {
				f.honest = f.parts.add(m.Part)
			}
		case *consensus.VoteMessage:
			switch {
			case from != f.a || f.chain.turns[m.Vote.ValidatorIndex] != f.a || height != f.last.Height+1 || round > 2:
			case m.Vote.Type == cmtproto.PrevoteType:
				f.vote(height, round, types.BlockID{})
			case round == 2:
				f.takeTurn()
			}
		}
	}
}

func (f *fetchThief) takeTurn() {
	var raw cmtproto.Block
	if raw.Unmarshal(f.honest) != nil || raw.LastCommit == nil {
		return
	}
	withheld := decided{sure(sure(f.last.ToProto()).Marshal()), sure(raw.LastCommit.Marshal())}
	f.send(f.c, &packet{blocksPacket, thiefsBoast, [][]byte{wire.Encode(&withheld)}})
	raw.Header.ProposerAddress = f.key.PubKey().Address()
	f.decide(sure(f.chain.decodeBlock(holding(&raw, wire.Encode(&payload{})))), 3)
}

// Each honest member has 256 KiB of entries waiting, which is some 600 acceptances: a second's work for a busy
// committee whose faulty member withholds its fast votes. Every packet takes the same time, and none is lost.
func TestOneFaultyMemberCannotKeepABusyLogToItselfByWithholdingBlocks(t *testing.T) {
	bugs.Open(t, 32, bugs.Always)
	const watched = time.Minute
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	for _, world := range []struct {
		delay, bound time.Duration
		attack       bool // In the control it is silent.
	}{
		{time.Millisecond, 2 * time.Second, false},
		{time.Millisecond, 2 * time.Second, true},
		{40 * time.Millisecond, 5 * time.Second, false},
		{40 * time.Millisecond, 5 * time.Second, true},
	} {
		t.Run(fmt.Sprintf("delay=%v/attack=%v", world.delay, world.attack), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newCommittee(t)
				c.commit("first")
				time.Sleep(500 * time.Millisecond)
				synctest.Wait()

				// Whoever proposes next turns faulty.
				last := c.logs[0].chain.height()
				turn := func(round int32) int { return c.logs[0].chain.proposer(int64(last+1), round) }
				f := &fetchThief{me: turn(0), a: turn(1), b: turn(2), c: turn(3)}
				f.key, f.chain = c.signer(f.me), c.logs[f.me].chain
				c.stops[f.me]()
				c.delayIf(func(int, int) bool { return true }, world.delay)
				carry, over := c.lose, false
				f.send = func(to int, p *packet) { carry(f.me, to, wire.Encode(p)) }
				f.after = func(wait time.Duration, do func()) {
					time.AfterFunc(wait, func() {
						c.mu.Lock()
						defer c.mu.Unlock()
						if !over {
							do()
						}
					})
				}
				var heard []func() // In order.
				c.setLoss(func(from, to int, data []byte) bool {
					if over || to != f.me {
						return over || carry(from, to, data)
					}
					if p := new(packet); world.attack && wire.Decode(data, p) == nil {
						heard = append(heard, func() { f.hear(from, *p) })
						f.after(world.delay, func() { heard[0](); heard = heard[1:] })
					}
					return true
				})
				state, commit, err := f.chain.state()
				must(err)
				f.after(0, func() {
					if world.attack {
						f.decide(sure(state.MakeBlock(int64(last+1), types.Txs{wire.Encode(&payload{})}, commit, nil, f.key.PubKey().Address())), 0)
						f.send(f.c, &packet{kind: statusPacket, height: thiefsBoast})
					}
				})

				honest, before := []int{f.a, f.b, f.c}, len(c.has[f.a])
				for _, author := range honest {
					for i := range 4 {
						for _, member := range honest {
							c.logs[member].Offer(author, append(make([]byte, 64<<10), byte(author), byte(i)))
						}
					}
				}
				began, logged := time.Now(), false
				for !over {
					time.Sleep(10 * time.Millisecond)
					c.mu.Lock()
					logged = len(c.has[f.a]) > before
					over = logged || time.Since(began) >= watched
					c.mu.Unlock()
				}
				switch waited := time.Since(began); {
				case !logged:
					t.Errorf("no honest entry is in the log after %v: all %d blocks since were the faulty member's", waited, c.logs[f.a].chain.height()-last)
				case waited > world.bound:
					t.Errorf("the first honest entry reached the log after %v", waited)
				default:
					t.Logf("the first honest entry reached the log after %v", waited)
				}
				time.Sleep(time.Second) // For the packets on their way.
			})
		})
	}
}
