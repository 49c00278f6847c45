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

// A roundRunner is the one faulty member of four. It hears only what is sent to it, signs only with its own key, and never
// signs two things for one step. The turns to propose go: the runner, a, b, z. It votes nil for seven rounds, tells
// only a and b, and is then silent for good.
type roundRunner struct {
	me, a, b, z int
	key         ed25519.PrivKey
	chain       *chain
	height      int64
	send        func(to int, p *packet)
	after       func(time.Duration, func())
}

func (r *roundRunner) tell(m consensus.Message) {
	for _, to := range []int{r.a, r.b} {
		r.send(to, &packet{consensusPacket, uint64(r.height - 1), [][]byte{encode(m)}})
	}
}

// proposeJunk spares a and b the wait for a proposal.
func (r *roundRunner) proposeJunk(round int32) {
	state, commit, err := r.chain.state()
	must(err)
	block := sure(state.MakeBlock(r.height, types.Txs{wire.Encode(&payload{})}, commit, nil, r.key.PubKey().Address()))
	block.ChainID = "another"
	parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
	p := types.NewProposal(r.height, round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	p.Signature = sure(r.key.Sign(types.ProposalSignBytes(r.chain.genesis.ChainID, p.ToProto())))
	r.tell(&consensus.ProposalMessage{Proposal: p})
	r.tell(&consensus.BlockPartMessage{Height: r.height, Round: round, Part: parts.GetPart(0)})
}

func (r *roundRunner) hear(from int, message consensus.Message) {
	m, ok := message.(*consensus.VoteMessage)
	if !ok || from != r.a || r.chain.turns[m.Vote.ValidatorIndex] != r.a || m.Vote.Height != r.height || m.Vote.Round > 6 {
		return
	}
	v := &types.Vote{
		Type: m.Vote.Type, Height: r.height, Round: m.Vote.Round, Timestamp: blockTime(r.height + 1),
		ValidatorAddress: r.key.PubKey().Address(), ValidatorIndex: int32(slices.Index(r.chain.turns, r.me)),
	}
	v.Signature = sure(r.key.Sign(types.VoteSignBytes(r.chain.genesis.ChainID, v.ToProto())))
	r.tell(&consensus.VoteMessage{Vote: v})
	switch {
	case v.Type == cmtproto.PrecommitType && v.Round == 2:
		// z's turn lasts 325 ms. A member looks for a stall when a packet comes, and 50 ms after that, so it does not notice this one.
		r.after(precommitTimeout+2*roundDelta+290*time.Millisecond, func() {
			r.send(r.a, &packet{kind: statusPacket, height: uint64(r.height - 1)})
			r.send(r.b, &packet{kind: statusPacket, height: uint64(r.height - 1)})
		})
	case v.Type == cmtproto.PrecommitType && v.Round == 3:
		r.proposeJunk(4)
	}
}

// z misses the start of a height, because one packet is lost or because it restarts with its disk intact. From then on every packet takes
// 1 ms and none is lost. The faulty member speaks for under two seconds, and might as well be dead afterwards.
// With "lost relays", z also loses every packet of several votes for 3 s, so that passing on quorums does not hide the fault.
func TestAMemberThatMissedOneVoteRejoinsItsHeight(t *testing.T) {
	bugs.Open(t, 31, bugs.Always)
	const delay, bound, watched = time.Millisecond, 10 * time.Second, 10 * time.Minute
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	for _, world := range []struct {
		mishap string
		lying  bool // Otherwise it proposes, and then is silent.
	}{{"none", true}, {"one lost packet", false}, {"one lost packet", true}, {"restart", false}, {"restart", true}, {"lost relays", true}} {
		t.Run(fmt.Sprintf("mishap=%s/lying=%v", world.mishap, world.lying), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := newCommittee(t)
				c.commit("first")
				time.Sleep(1100 * time.Millisecond)
				synctest.Wait()

				height := int64(c.logs[0].chain.height() + 1)
				turn := func(round int32) int { return c.logs[0].chain.proposer(height, round) }
				r := &roundRunner{me: turn(0), a: turn(1), b: turn(2), z: turn(3), height: height}
				r.key, r.chain = c.signer(r.me), c.logs[r.me].chain
				c.stops[r.me]()
				c.delayIf(func(int, int) bool { return true }, delay)
				carry, over, toLose := c.lose, false, world.mishap == "one lost packet" || world.mishap == "lost relays"
				healed := time.Now().Add(3 * time.Second)
				r.send = func(to int, p *packet) { carry(r.me, to, wire.Encode(p)) }
				r.after = func(wait time.Duration, do func()) {
					time.AfterFunc(wait, func() {
						c.mu.Lock()
						defer c.mu.Unlock()
						if !over {
							do()
						}
					})
				}
				c.setLoss(func(from, to int, data []byte) bool {
					if toLose && from == r.a && to == r.z && slices.ContainsFunc(messages(data), func(m consensus.Message) bool { return m != nil }) {
						toLose = false
						return true
					}
					if world.mishap == "lost relays" && to == r.z && len(messages(data)) > 1 && time.Now().Before(healed) {
						return true
					}
					if over || to != r.me {
						return over || carry(from, to, data)
					}
					r.after(delay, func() {
						for _, m := range messages(data) {
							if world.lying {
								r.hear(from, m)
							}
						}
					})
					return true
				})
				if world.mishap == "restart" {
					must(c.disks[r.z].Sync())
					c.cut(r.z)
				}
				r.after(0, func() { r.proposeJunk(0) })
				if time.Sleep(10 * time.Millisecond); world.mishap == "restart" {
					c.start(r.z)
				}

				for _, member := range []int{r.a, r.b, r.z} {
					c.logs[member].Offer(r.a, []byte("a lapse"))
				}
				began, logged := time.Now(), false
				for !over {
					time.Sleep(10 * time.Millisecond)
					c.mu.Lock()
					logged = c.has[r.a]["a lapse"] && c.has[r.b]["a lapse"] && c.has[r.z]["a lapse"]
					over = logged || time.Since(began) >= watched
					c.mu.Unlock()
				}
				synctest.Wait()
				if waited := time.Since(began); !logged || waited > bound {
					at := func(member int) int32 { return c.logs[member].position.round }
					t.Errorf("after %v the entry is in the log: %v; the honest members are in rounds %d, %d and %d", waited, logged, at(r.a), at(r.b), at(r.z))
				} else {
					t.Logf("the entry reached the log after %v", waited)
				}
				time.Sleep(time.Second) // For the packets on their way.
			})
		})
	}
}
