package comet

import (
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A forger has the faulty members' keys, and overhears the whole network. It knows
// the formats and no attack: it says things at random about what it has lately heard.
type forger struct {
	dice
	chain  *chain
	faulty []int
	keys   map[int]ed25519.PrivKey
	silent bool

	answer, meddle float64         // That it speaks to the member that has just spoken, and to each other one.
	stray          float64         // That it changes each field of what was being spoken of.
	moves          []func() packet // Some more than once, and some not at all.

	me      int // The member that it is speaking as.
	packets map[kind][]packet
	topics  []topic
	blocks  [][]byte
}

// A topic is what a vote, a claim or a proposal is about.
type topic struct {
	step
	block types.BlockID
}

func newForger(d dice, chain *chain, keys []protocol.PrivateKey, faulty []int) *forger {
	f := &forger{
		dice: d, chain: chain, faulty: faulty, keys: map[int]ed25519.PrivKey{}, packets: map[kind][]packet{},
		answer: pick(d, 0, 0.5, 1, 1, 1), meddle: pick(d, 0, 0, 0.1, 0.5), stray: pick(d, 0.05, 0.2, 0.4),
	}
	for _, member := range faulty {
		seed := keys[member].Seed()
		f.keys[member] = ed25519.PrivKey(voi.NewKeyFromSeed(seed[:]))
	}
	f.moves = append(f.moves, f.vote)
	for _, move := range []func() packet{f.vote, f.claim, f.propose, f.replay, f.mutant} {
		f.moves = append(f.moves, slices.Repeat([]func() packet{move}, pick(d, 0, 0, 1, 2))...)
	}
	return f
}

func (f *forger) overhear(data []byte) {
	var p packet
	must(wire.Decode(data, &p))
	f.packets[p.kind] = append(f.packets[p.kind], p)
	for _, item := range p.items {
		switch message, height, round := decode(item); m := message.(type) {
		case *consensus.VoteMessage:
			f.topics = append(f.topics, topic{step{height, round, m.Vote.Type}, m.Vote.BlockID})
		case *consensus.ProposalMessage:
			f.topics = append(f.topics, topic{step{height, round, cmtproto.PrevoteType}, m.Proposal.BlockID})
		case *consensus.BlockPartMessage:
			f.blocks = append(f.blocks, m.Part.Bytes)
		}
	}
}

// say returns what a faulty member sends to another just now.
func (f *forger) say(answering bool) (from int, packets [][]byte) {
	if f.silent || len(f.topics) == 0 || answering && !f.chance(f.answer) || !answering && !f.chance(f.meddle) {
		return 0, nil
	}
	f.me = pick(f.dice, f.faulty...)
	for range 1 + f.IntN(6) {
		p := pick(f.dice, f.moves...)()
		data := wire.Encode(&p)
		if f.chance(f.stray / 10) {
			f.mutate(&data)
		}
		packets = append(packets, data)
	}
	return f.me, packets
}

// lately picks from a history, mostly near its end.
func lately[T any](d dice, history []T) T {
	return history[len(history)-1-d.IntN(min(len(history), pick(d, 1, 10, 50, 1000)))]
}

func (f *forger) topic() topic {
	t := f.topics[len(f.topics)-1]
	if f.chance(f.stray / 2) {
		t = lately(f.dice, f.topics)
	}
	if f.chance(f.stray) {
		t.block = pick(f.dice, types.BlockID{}, lately(f.dice, f.topics).block)
	}
	if f.chance(f.stray) {
		t.kind = pick(f.dice, cmtproto.PrevoteType, cmtproto.PrecommitType)
	}
	if f.chance(f.stray / 2) {
		t.round = max(0, t.round+pick[int32](f.dice, -1, 1, 1, 2, 1000))
	}
	if f.chance(f.stray / 4) {
		t.height += pick[int64](f.dice, 1, 2, 1000)
	}
	return t
}

func (f *forger) consensus(t topic, messages ...consensus.Message) packet {
	p := packet{kind: consensusPacket, height: uint64(t.height - 1)}
	for _, m := range messages {
		p.items = append(p.items, encode(m))
	}
	return p
}

func (f *forger) vote() packet {
	t := f.topic()
	raw := &cmtproto.Vote{Type: t.kind, Height: t.height, Round: t.round, BlockID: t.block.ToProto(), Timestamp: blockTime(t.height + 1)}
	if f.chance(f.stray / 4) {
		f.mutate(&raw.Timestamp)
	}
	f.signVote(raw)
	return f.consensus(t, &consensus.VoteMessage{Vote: sure(types.VoteFromProto(raw))})
}

func (f *forger) signVote(v *cmtproto.Vote) {
	v.ValidatorAddress, v.ValidatorIndex = f.keys[f.me].PubKey().Address(), int32(slices.Index(f.chain.turns, f.me))
	if _, err := types.BlockIDFromProto(&v.BlockID); err == nil {
		v.Signature = sure(f.keys[f.me].Sign(types.VoteSignBytes(f.chain.genesis.ChainID, v)))
	}
}

func (f *forger) claim() packet {
	t := f.topic()
	return f.consensus(t, &consensus.VoteSetMaj23Message{Height: t.height, Round: t.round, Type: t.kind, BlockID: t.block})
}

// propose offers a block that it has heard, perhaps changed, for its member's next turn.
func (f *forger) propose() packet {
	var raw cmtproto.Block
	if len(f.blocks) == 0 || raw.Unmarshal(lately(f.dice, f.blocks)) != nil || raw.LastCommit == nil {
		return f.vote()
	}
	t := f.topic()
	for f.chain.proposer(t.height, t.round) != f.me {
		t.round++
	}
	if f.chance(0.7) { // A new block gets no votes under another's name.
		raw.Header.ProposerAddress = f.keys[f.me].PubKey().Address()
	}
	t.block.Hash = f.alter(&raw)
	parts := types.NewPartSetFromData(sure(raw.Marshal()), types.BlockPartSizeBytes)
	t.block.PartSetHeader = parts.Header()
	p := types.NewProposal(t.height, t.round, pick(f.dice, -1, f.Int32N(t.round+2)-1), t.block)
	p.Signature = sure(f.keys[f.me].Sign(types.ProposalSignBytes(f.chain.genesis.ChainID, p.ToProto())))
	return f.consensus(t, &consensus.ProposalMessage{Proposal: p}, &consensus.BlockPartMessage{Height: t.height, Round: t.round, Part: parts.GetPart(0)})
}

// alter changes a block's entries or any other field, mends its hashes if it can, and returns the block's.
func (f *forger) alter(raw *cmtproto.Block) []byte {
	if f.chance(0.5) {
		raw.Data.Txs = [][]byte{wire.Encode(&payload{[][]byte{{byte(f.IntN(3))}}, pick[uint64](f.dice, 0, 1, 2, math.MaxUint64)})}
	}
	if f.chance(0.5) {
		f.mutate(raw)
	}
	raw.Header.DataHash = types.ToTxs(raw.Data.Txs).Hash()
	if commit, err := types.CommitFromProto(raw.LastCommit); err == nil {
		raw.Header.LastCommitHash = commit.Hash()
	}
	if header, err := types.HeaderFromProto(&raw.Header); err == nil && header.Hash() != nil {
		return header.Hash()
	}
	return raw.Header.DataHash
}

// replay repeats anyone's packet, of any kind.
func (f *forger) replay() packet {
	heard := f.packets[kind(f.IntN(int(lackPacket)+1))]
	if len(heard) == 0 {
		heard = f.packets[consensusPacket]
	}
	return lately(f.dice, heard)
}

// mutant changes a field of such a packet, at any depth, and may sign the result.
func (f *forger) mutant() packet {
	p := f.replay()
	p.items = slices.Clone(p.items)
	if len(p.items) == 0 || f.chance(0.2) {
		f.mutate(pick[any](f.dice, &p.kind, &p.height, &p.height, &p.items))
		return p
	}
	item := &p.items[f.IntN(len(p.items))]
	var (
		message cmtcons.Message
		d       decided
	)
	switch {
	case p.kind == consensusPacket && message.Unmarshal(*item) == nil:
		f.mutate(&message)
		if v := message.GetVote().GetVote(); v != nil && f.chance(0.7) {
			f.signVote(v)
		}
		*item = sure(message.Marshal())
	case p.kind == blocksPacket && wire.Decode(*item, &d) == nil:
		var block cmtproto.Block
		var commit cmtproto.Commit
		must(block.Unmarshal(d.block))
		must(commit.Unmarshal(d.commit))
		f.mutate(pick[any](f.dice, &block, block.LastCommit, &commit))
		*item = wire.Encode(&decided{sure(block.Marshal()), sure(commit.Marshal())})
	default:
		f.mutate(item)
	}
	return p
}

// mutate changes one field of whatever it is pointed at.
func (f *forger) mutate(pointer any) {
	v := pick(f.dice, fields(reflect.ValueOf(pointer))...)
	switch old := v.Interface().(type) {
	case time.Time:
		v.Set(reflect.ValueOf(pick(f.dice, old.Add(time.Nanosecond), old.AddDate(500, 0, 0), time.Unix(0, 0).UTC(), time.Time{})))
	case string:
		v.SetString(old + "x")
	case []byte:
		flipped := append(slices.Clone(old), 0)
		flipped[f.IntN(len(flipped))] ^= 1 << f.IntN(8)
		v.SetBytes(pick(f.dice, nil, old[:len(old)/2], flipped, flipped[:len(old)], flipped[:len(old)]))
	default:
		switch {
		case v.CanInt():
			v.SetInt(pick(f.dice, v.Int()-1, v.Int()+1, 0, -1, math.MaxInt32, math.MaxInt64))
		case v.CanUint():
			v.SetUint(pick(f.dice, v.Uint()-1, v.Uint()+1, v.Uint()+3, 0, math.MaxUint64))
		case v.Kind() == reflect.Slice && v.Len() > 0:
			v.Set(pick(f.dice, v.Slice(1, v.Len()), v.Slice(0, v.Len()-1), reflect.Append(v, v.Index(0))))
		}
	}
}

func fields(v reflect.Value) (all []reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface:
		if !v.IsNil() {
			return fields(v.Elem())
		}
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[time.Time]():
		for i := range v.NumField() {
			all = append(all, fields(v.Field(i))...)
		}
	case v.Kind() == reflect.Slice && v.Type() != reflect.TypeFor[[]byte]():
		for i := range v.Len() {
			all = append(all, fields(v.Index(i))...)
		}
		fallthrough
	default:
		all = append(all, v)
	}
	return all
}
