package comet

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A plot is the faulty members carrying out a plan, at every height.
type plot struct {
	plan
	order []int                   // The members' turns, from the first faulty one's.
	keys  map[int]ed25519.PrivKey // Of the faulty members.
	send  func(from, to int, data []byte)
	after func(time.Duration, func())

	views  map[int64]*view
	ids    map[position]types.BlockID   // Of each round's proposal.
	blocks map[position][2]*types.Block // A faulty proposer's: a good one, and one that nobody will prevote.
	backed map[position][]*types.Vote   // The honest precommits for a block.
	cued   map[cue]bool
}

// A view is the chain as a height began.
type view struct {
	*chain
	empty func(author int, skip uint64) *types.Block
}

type cue struct {
	position
	number int
}

func newPlot(p plan, order []int, keys map[int]ed25519.PrivKey) *plot {
	return &plot{
		plan: p, order: order, keys: keys,
		views: map[int64]*view{}, ids: map[position]types.BlockID{}, blocks: map[position][2]*types.Block{},
		backed: map[position][]*types.Vote{}, cued: map[cue]bool{},
	}
}

// look notices a new height, which begins after a gap. The faulty members could make
// the last block and its commit from what they have heard, but read them off a disk.
func (p *plot) look(committee *protocol.Committee, disk store.Store, gap time.Duration) {
	chain := openChain(committee, disk)
	state, commit, err := chain.state()
	must(err)
	height := state.LastBlockHeight + 1
	if p.views[height] != nil {
		return
	}
	p.views[height] = &view{chain, func(author int, skip uint64) *types.Block {
		return sure(state.MakeBlock(height, types.Txs{wire.Encode(&payload{skip: skip})}, commit, nil, p.keys[author].PubKey().Address()))
	}}
	p.give(cue{position{height: height}, 0}, gap)
}

// hear takes an honest member's packet, and reports whether it holds that member's precommit.
func (p *plot) hear(from int, data []byte) (precommitted bool) {
	for _, message := range messages(data) {
		switch m := message.(type) {
		case *consensus.ProposalMessage:
			if at := (position{height: m.Proposal.Height, round: m.Proposal.Round}); p.ids[at].Hash == nil {
				p.ids[at] = m.Proposal.BlockID
			}
		case *consensus.VoteMessage:
			v, view := m.Vote, p.views[m.Vote.Height]
			if view == nil || view.turns[v.ValidatorIndex] != from {
				continue
			}
			at := position{height: v.Height, round: v.Round}
			if v.Type == cmtproto.PrecommitType && !v.BlockID.IsZero() {
				p.backed[at] = append(p.backed[at], v)
			}
			p.give(cue{at, int(v.Type)}, 0)
			if v.Type == cmtproto.PrecommitType {
				p.give(cue{position{height: v.Height, round: v.Round + 1}, 0}, precommitTimeout+growth(v.Round, p.members/3))
				precommitted = true
			}
		}
	}
	return precommitted
}

// give sets off the habits that wait for a cue.
func (p *plot) give(c cue, wait time.Duration) {
	if p.cued[c] {
		return
	}
	p.cued[c] = true
	at, view := c.position, p.views[c.height]
	proposer := view.proposer(at.height, at.round)
	if _, ok := p.blocks[at]; !ok && p.keys[proposer] != nil {
		good, junk := view.empty(proposer, p.skip*uint64(max(1-at.round, 0))), view.empty(proposer, 0)
		junk.ChainID = "another"
		p.blocks[at] = [2]*types.Block{good, junk}
		p.ids[at] = types.BlockID{Hash: good.Hash(), PartSetHeader: sure(good.MakePartSet(types.BlockPartSizeBytes)).Header()}
	}
	for i, h := range p.habits {
		if h.cue == c.number && p.order[h.turn] == proposer {
			if h.grows {
				h.wait += growth(at.round, p.members/3)
			}
			p.after(wait+h.wait+time.Duration(i)*time.Microsecond, func() { p.act(h, at) })
		}
	}
}

func (p *plot) act(h habit, at position) {
	view := p.views[at.height]
	for _, me := range p.order {
		if p.keys[me] == nil || h.deed <= doProposeJunk && me != view.proposer(at.height, at.round) {
			continue
		}
		data := wire.Encode(p.compose(me, h.deed, at))
		for place, to := range p.order {
			if h.to>>place&1 == 1 && p.keys[to] == nil {
				p.send(me, to, data)
			}
		}
	}
}

func (p *plot) compose(me int, d deed, at position) *packet {
	view, key := p.views[at.height], p.keys[me]
	out := &packet{kind: consensusPacket, height: uint64(at.height - 1)}
	say := func(m consensus.Message) { out.items = append(out.items, encode(m)) }
	switch d {
	case doBoast:
		if block := p.decide(at); block != nil {
			return &packet{blocksPacket, 1 << 40, [][]byte{block}}
		}
		return &packet{kind: statusPacket, height: 1 << 40}
	case doPropose, doProposeJunk:
		block := p.blocks[at][d]
		parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
		proposal := types.NewProposal(at.height, at.round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
		proposal.Signature = sure(key.Sign(types.ProposalSignBytes(view.genesis.ChainID, proposal.ToProto())))
		say(&consensus.ProposalMessage{Proposal: proposal})
		say(&consensus.BlockPartMessage{Height: at.height, Round: at.round, Part: parts.GetPart(0)})
	case doPrevoteNil:
		say(&consensus.VoteMessage{Vote: p.vote(me, cmtproto.PrevoteType, at, types.BlockID{})})
	case doPrecommitNil:
		say(&consensus.VoteMessage{Vote: p.vote(me, cmtproto.PrecommitType, at, types.BlockID{})})
	case doPrevote, doPrecommit:
		kind := cmtproto.PrevoteType
		if d == doPrecommit {
			kind = cmtproto.PrecommitType
		}
		// The claim has the vote counted even after a nil.
		say(&consensus.VoteSetMaj23Message{Height: at.height, Round: at.round, Type: kind, BlockID: p.ids[at]})
		say(&consensus.VoteMessage{Vote: p.vote(me, kind, at, p.ids[at])})
	}
	return out
}

func (p *plot) vote(me int, kind cmtproto.SignedMsgType, at position, block types.BlockID) *types.Vote {
	view, key := p.views[at.height], p.keys[me]
	v := &types.Vote{
		Type: kind, Height: at.height, Round: at.round, BlockID: block, Timestamp: blockTime(at.height + 1),
		ValidatorAddress: key.PubKey().Address(), ValidatorIndex: int32(slices.Index(view.turns, me)),
	}
	v.Signature = sure(key.Sign(types.VoteSignBytes(view.genesis.ChainID, v.ToProto())))
	return v
}

// decide returns a faulty proposer's block with a commit, if enough honest members have precommitted it.
func (p *plot) decide(at position) []byte {
	view, block, id := p.views[at.height], p.blocks[at][doPropose], p.ids[at]
	votes := types.NewVoteSet(view.genesis.ChainID, at.height, at.round, cmtproto.PrecommitType, view.validators(0))
	if block == nil || len(p.backed[at]) == 0 {
		return nil
	}
	for _, vote := range p.backed[at] {
		sure(votes.AddVote(vote))
	}
	for me := range p.keys {
		sure(votes.AddVote(p.vote(me, cmtproto.PrecommitType, at, id)))
	}
	if agreed, ok := votes.TwoThirdsMajority(); !ok || !agreed.Equals(id) {
		return nil
	}
	commit := votes.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
	return wire.Encode(&decided{sure(sure(block.ToProto()).Marshal()), sure(commit.ToProto().Marshal())})
}
