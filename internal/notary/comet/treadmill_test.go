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

// A treadmill is the one faulty member of four. It hears only what is sent to it, signs only with its own key, never signs
// two things for one step, and never lies about its height. The turns to propose go: the treadmill, a, b, c.
//
// It lets a alone decide its block. It then keeps b and c going through rounds of the height that is already decided, with nil
// votes that come just often enough for them never to stand still, so they do not ask a for the block.
type treadmill struct {
	me, a, b, c int
	key         ed25519.PrivKey
	chain       *chain
	height      int64
	send        func(to int, p *packet)
	after       func(time.Duration, func())
	answered    map[[2]int32]bool
}

func (m *treadmill) tell(message consensus.Message, to ...int) {
	for _, member := range to {
		m.send(member, &packet{consensusPacket, uint64(m.height - 1), [][]byte{encode(message)}})
	}
}

func (m *treadmill) vote(kind cmtproto.SignedMsgType, round int32, block types.BlockID, to ...int) {
	v := &types.Vote{
		Type: kind, Height: m.height, Round: round, BlockID: block, Timestamp: blockTime(m.height + 1),
		ValidatorAddress: m.key.PubKey().Address(), ValidatorIndex: int32(slices.Index(m.chain.turns, m.me)),
	}
	v.Signature = sure(m.key.Sign(types.VoteSignBytes(m.chain.genesis.ChainID, v.ToProto())))
	m.tell(&consensus.VoteMessage{Vote: v}, to...)
}

func (m *treadmill) propose(round int32, to ...int) types.BlockID {
	state, commit, err := m.chain.state()
	must(err)
	block := sure(state.MakeBlock(m.height, types.Txs{wire.Encode(&payload{})}, commit, nil, m.key.PubKey().Address()))
	parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	p := types.NewProposal(m.height, round, -1, id)
	p.Signature = sure(m.key.Sign(types.ProposalSignBytes(m.chain.genesis.ChainID, p.ToProto())))
	m.tell(&consensus.ProposalMessage{Proposal: p}, to...)
	m.tell(&consensus.BlockPartMessage{Height: m.height, Round: round, Part: parts.GetPart(0)}, to...)
	return id
}

func (m *treadmill) begin() {
	id := m.propose(0, m.a, m.b)
	m.vote(cmtproto.PrevoteType, 0, id, m.a, m.b)
	m.vote(cmtproto.PrecommitType, 0, id, m.a)
}

// hear answers each of b's later votes with a nil, 400 ms on.
func (m *treadmill) hear(from int, message consensus.Message) {
	heard, ok := message.(*consensus.VoteMessage)
	if !ok {
		return
	}
	v := heard.Vote
	step := [2]int32{v.Round, int32(v.Type)}
	if from != m.b || m.chain.turns[v.ValidatorIndex] != m.b || v.Height != m.height || v.Round == 0 || m.answered[step] {
		return
	}
	m.answered[step] = true
	m.after(400*time.Millisecond, func() {
		if m.vote(v.Type, v.Round, types.BlockID{}, m.b, m.c); v.Type == cmtproto.PrecommitType && v.Round%4 == 3 {
			m.propose(v.Round+1, m.b, m.c)
		}
	})
}

// Each honest member has 256 KiB of entries waiting, which is some 600 acceptances. Every packet takes 1 ms, and none is lost.
func TestMembersThatAreKeptMovingStillLearnOfADecision(t *testing.T) {
	bugs.Open(t, 32, bugs.Always)
	const delay, bound, watched = time.Millisecond, 3 * time.Second, time.Minute
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	for _, attack := range []bool{false, true} {                          // In the control it lets a alone decide, and is then silent.
		t.Run(fmt.Sprint("attack=", attack), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newCommittee(t)
				c.commit("first")
				time.Sleep(time.Second)
				synctest.Wait()

				height := int64(c.logs[0].chain.height() + 1)
				turn := func(round int32) int { return c.logs[0].chain.proposer(height, round) }
				m := &treadmill{me: turn(0), a: turn(1), b: turn(2), c: turn(3), height: height, answered: map[[2]int32]bool{}}
				m.key, m.chain = c.signer(m.me), c.logs[m.me].chain
				c.stops[m.me]()
				c.delayIf(func(int, int) bool { return true }, delay)
				carry, over := c.lose, false
				m.send = func(to int, p *packet) { carry(m.me, to, wire.Encode(p)) }
				m.after = func(wait time.Duration, do func()) {
					time.AfterFunc(wait, func() {
						c.mu.Lock()
						defer c.mu.Unlock()
						if !over {
							do()
						}
					})
				}
				c.setLoss(func(from, to int, data []byte) bool {
					if over || to != m.me {
						return over || carry(from, to, data)
					}
					m.after(delay, func() {
						for _, message := range messages(data) {
							if attack {
								m.hear(from, message)
							}
						}
					})
					return true
				})
				m.after(0, m.begin)

				honest, before := []int{m.a, m.b, m.c}, len(c.has[m.a])
				for _, author := range honest {
					for i := range 4 {
						for _, member := range honest {
							c.logs[member].Offer(author, append(make([]byte, 64<<10), byte(author), byte(i)))
						}
					}
				}
				began := time.Now()
				for !over {
					time.Sleep(10 * time.Millisecond)
					c.mu.Lock()
					over = len(c.has[m.a]) > before || time.Since(began) >= watched
					c.mu.Unlock()
				}
				if waited := time.Since(began); waited > bound {
					t.Errorf("the first honest entry waited %v for the log", waited)
				} else {
					t.Logf("the first honest entry reached the log after %v", waited)
				}
				time.Sleep(time.Second) // For the packets on their way.
			})
		})
	}
}
