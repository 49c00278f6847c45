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

// A lockHider is the one faulty member of four. It hears only what is sent to it, signs only with its own
// key, and has no hold on the network. The turns to propose go: the hider, a, b, c.
type lockHider struct {
	me, a, b, c int
	key         ed25519.PrivKey
	chain       *chain
	send        func(to int, data []byte)
	after       func(time.Duration, func())

	honest   map[int64][]byte        // An honest member's block of each height.
	proposed map[int64]types.BlockID // The latest at each height.
	blocks   int                     // Of its own.
}

func (h *lockHider) say(height int64, m consensus.Message, to ...int) {
	for _, member := range to {
		h.send(member, wire.Encode(&packet{consensusPacket, uint64(height - 1), [][]byte{encode(m)}}))
	}
}

func (h *lockHider) vote(kind cmtproto.SignedMsgType, height int64, round int32, block types.BlockID, to ...int) {
	v := &types.Vote{
		Type: kind, Height: height, Round: round, BlockID: block, Timestamp: blockTime(height + 1),
		ValidatorAddress: h.key.PubKey().Address(), ValidatorIndex: int32(slices.Index(h.chain.turns, h.me)),
	}
	v.Signature = sure(h.key.Sign(types.VoteSignBytes(h.chain.genesis.ChainID, v.ToProto())))
	h.say(height, &consensus.VoteMessage{Vote: v}, to...)
}

func (h *lockHider) propose(block *types.Block, round int32, to ...int) types.BlockID {
	parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	p := types.NewProposal(block.Height, round, -1, id)
	p.Signature = sure(h.key.Sign(types.ProposalSignBytes(h.chain.genesis.ChainID, p.ToProto())))
	h.say(block.Height, &consensus.ProposalMessage{Proposal: p}, to...)
	h.say(block.Height, &consensus.BlockPartMessage{Height: block.Height, Round: round, Part: parts.GetPart(0)}, to...)
	return id
}

// decide has a and b decide a block, of which c hears nothing from the hider.
func (h *lockHider) decide(block *types.Block, round int32) {
	id := h.propose(block, round, h.a, h.b)
	h.vote(cmtproto.PrevoteType, block.Height, round, id, h.a, h.b)
	h.vote(cmtproto.PrecommitType, block.Height, round, id, h.a, h.b)
	h.blocks++
}

// first is an empty block for the height after the hider's last.
func (h *lockHider) first() *types.Block {
	state, commit, err := h.chain.state()
	must(err)
	return sure(state.MakeBlock(state.LastBlockHeight+1, types.Txs{wire.Encode(&payload{})}, commit, nil, h.key.PubKey().Address()))
}

// censor makes every block the hider's own, and empty. It has kept the last from c. Then, at each height:
//
//	round 0  c is fetching that block, so a's block X has two prevotes when the round ends. c comes late, and locks on X.
//	round 1  b proposes Y, for which a and b prevote. The hider shows its prevote for Y to a alone, which locks on Y.
//	round 2  c proposes X again, for which b and c prevote, and a does not.
//	round 3  The hider shows a its prevote for X, which frees a, and proposes an empty block to a and b.
func (h *lockHider) censor(from int, message consensus.Message) {
	switch m := message.(type) {
	case *consensus.BlockPartMessage:
		h.honest[m.Height] = m.Part.Bytes
	case *consensus.ProposalMessage:
		switch p := m.Proposal; {
		case p.Round == 0 && from == h.a:
			h.vote(cmtproto.PrevoteType, p.Height, 0, types.BlockID{}, h.a, h.b)
			h.vote(cmtproto.PrecommitType, p.Height, 0, types.BlockID{}, h.a, h.b)
		case p.Round == 1 && from == h.b:
			h.vote(cmtproto.PrevoteType, p.Height, 1, p.BlockID, h.a)
		case p.Round == 2 && from == h.c:
			h.proposed[p.Height] = p.BlockID
		}
	case *consensus.VoteMessage:
		v := m.Vote
		id, ok := h.proposed[v.Height]
		if !ok || from != h.a || h.chain.turns[v.ValidatorIndex] != h.a || v.Round != 2 || v.Type != cmtproto.PrecommitType {
			return
		}
		delete(h.proposed, v.Height)
		h.vote(cmtproto.PrevoteType, v.Height, 2, id, h.a)
		var raw cmtproto.Block
		must(raw.Unmarshal(h.honest[v.Height]))
		raw.Header.ProposerAddress = h.key.PubKey().Address()
		h.decide(sure(h.chain.decodeBlock(holding(&raw, wire.Encode(&payload{})))), 3)
	}
}

// split keeps a and c locked on different blocks, with no member ever behind. Whenever one of them proposes its block, b prevotes for it
// too, and the hider shows its own prevote to the proposer alone, just before that would give up waiting.
func (h *lockHider) split(from int, message consensus.Message) {
	switch m := message.(type) {
	case *consensus.BlockPartMessage:
		h.honest[m.Height] = m.Part.Bytes
	case *consensus.VoteMessage:
		v := m.Vote
		if from != h.b || h.chain.turns[v.ValidatorIndex] != h.b || v.Type != cmtproto.PrevoteType || v.Round%2 == 0 {
			return
		}
		h.after(prevoteTimeout+time.Duration(v.Round)*roundDelta-20*time.Millisecond, func() {
			h.vote(cmtproto.PrevoteType, v.Height, v.Round, v.BlockID, map[int32]int{1: h.a, 3: h.c}[v.Round%4])
		})
		var raw cmtproto.Block
		if v.Round%4 == 3 && raw.Unmarshal(h.honest[v.Height]) == nil { // Its own turn is next. It proposes a block that nobody will prevote.
			raw.Header.ChainID = "another"
			h.propose(sure(types.BlockFromProto(&raw)), v.Round+1, h.a, h.b, h.c)
		}
	}
}

// waitUnderLockHider has whoever proposes next turn faulty. Every packet takes the same short time, and none is lost. Each honest
// member then has one entry, such as its observation of a lapse, and the test fails unless one of them is in the log within 2 s.
func waitUnderLockHider(t *testing.T, delay time.Duration, begin func(*lockHider), hear func(h *lockHider, from int, m consensus.Message)) {
	const bound, watched = 2 * time.Second, time.Minute
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError)) // Rounds do keep failing.
	simulate(t, func(t *testing.T) {
		c := newCommittee(t)
		c.commit("first")
		time.Sleep(time.Second)
		synctest.Wait()

		last := c.logs[0].chain.height()
		turn := func(round int32) int { return c.logs[0].chain.proposer(int64(last+1), round) }
		h := &lockHider{me: turn(0), a: turn(1), b: turn(2), c: turn(3), honest: map[int64][]byte{}, proposed: map[int64]types.BlockID{}}
		h.key, h.chain = c.signer(h.me), c.logs[h.me].chain
		c.stops[h.me]()
		c.delayIf(func(int, int) bool { return true }, delay)
		carry, over := c.lose, false
		h.send = func(to int, data []byte) { carry(h.me, to, data) }
		h.after = func(wait time.Duration, do func()) {
			time.AfterFunc(wait, func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				if !over {
					do()
				}
			})
		}
		c.setLoss(func(from, to int, data []byte) bool {
			if over || to != h.me {
				return over || carry(from, to, data)
			}
			h.after(delay, func() {
				for _, m := range messages(data) {
					hear(h, from, m)
				}
			})
			return true
		})
		h.after(0, func() { begin(h) })

		honest := []int{h.a, h.b, h.c}
		for _, author := range honest {
			for _, member := range honest {
				c.logs[member].Offer(author, fmt.Append(nil, "a lapse, seen by ", author))
			}
		}
		began, logged := time.Now(), false
		for !over {
			time.Sleep(10 * time.Millisecond)
			c.mu.Lock()
			logged = slices.ContainsFunc(honest, func(author int) bool { return c.has[h.a][fmt.Sprint("a lapse, seen by ", author)] })
			over = logged || time.Since(began) >= watched
			c.mu.Unlock()
		}
		switch waited := time.Since(began); {
		case !logged:
			t.Errorf("no honest entry is in the log after %v: all %d blocks since were the faulty member's", waited, c.logs[h.a].chain.height()-last)
		case waited > bound:
			t.Errorf("the first honest entry reached the log after %v", waited)
		}
		time.Sleep(time.Second) // For the packets on their way.
	})
}

func hearNothing(*lockHider, int, consensus.Message) {}

// A faulty member also withholds its fast votes, so no payment has a verdict until honest members' observations are in the log.
func TestOneFaultyMemberCannotKeepEveryHonestEntryOutOfTheLog(t *testing.T) {
	bugs.Open(t, 30, bugs.Always)
	begin := func(h *lockHider) { h.decide(h.first(), 0) }
	for _, delay := range []time.Duration{time.Millisecond, 3 * time.Millisecond} {
		t.Run(fmt.Sprint("control/", delay), func(t *testing.T) { waitUnderLockHider(t, delay, begin, hearNothing) })
		t.Run(fmt.Sprint("attack/", delay), func(t *testing.T) { waitUnderLockHider(t, delay, begin, (*lockHider).censor) })
	}
}

func TestOneFaultyMemberCannotHoldUpAHeightByHidingLocks(t *testing.T) {
	bugs.Open(t, 30, bugs.Always)
	begin := func(h *lockHider) { // c locks on the hider's block, and b is given one that it will not prevote.
		block, bad := h.first(), h.first()
		bad.ChainID = "another"
		h.propose(bad, 0, h.b)
		h.vote(cmtproto.PrevoteType, block.Height, 0, h.propose(block, 0, h.a, h.c), h.c)
	}
	for _, delay := range []time.Duration{time.Millisecond, 3 * time.Millisecond} {
		t.Run(fmt.Sprint("control/", delay), func(t *testing.T) { waitUnderLockHider(t, delay, begin, hearNothing) })
		t.Run(fmt.Sprint("attack/", delay), func(t *testing.T) { waitUnderLockHider(t, delay, begin, (*lockHider).split) })
	}
}
