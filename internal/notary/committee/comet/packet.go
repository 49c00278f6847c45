package comet

import (
	"encoding/binary"
	"math"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/relay/protocol/wire"
)

const (
	// maxItems bounds a packet, which is one turn of its sender's.
	maxItems = 32
	// maxFraming bounds all of a message but a part's bytes, and all of a block but its payload and last commit.
	maxFraming = 1 << 10
)

// A status, a hello or a fetch has an item only if its sender is unfilled.
type kind uint8

const (
	statusPacket    kind = iota
	helloPacket          // A status that asks for one in return.
	consensusPacket      // Each item is a proposal, a part of a block, a vote or a claim of a quorum. None asks for a proposal.
	fetchPacket          // Asks for the blocks after Height.
	blocksPacket         // Each item is a decided block. None means that they were pruned.
	lackPacket           // Asks for a block that is being voted on. The item is the hash of its parts.
)

type packet struct {
	kind   kind
	height uint64 // Of the sender's last block.
	items  [][]byte
}

func (p *packet) Code(c *wire.Coder) {
	wire.Enum(c, &p.kind, lackPacket)
	c.Fields(&p.height, &p.items)
}

// count reads the length of a list that follows some integers, without decoding the list.
func count(data []byte, integers int) (length uint64) {
	for range integers + 1 {
		n, size := binary.Uvarint(data)
		if size <= 0 {
			return math.MaxUint64
		}
		length, data = n, data[size:]
	}
	return length
}

// bulk is the size of the string at a path of field numbers in a protobuf. Only a
// string is as cheap as its size suggests: two bytes of a list may cost a hundred
// to decode, and a hash. So all but one string must be small, or nothing is decoded.
func bulk(data []byte, path ...protowire.Number) int {
	if len(path) == 0 {
		return len(data)
	}
	for range path[0] { // Fields come in order.
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if number == path[0] && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			return bulk(inner, path[1:]...)
		}
		data = data[size:]
	}
	return 0
}

// decode returns nil for anything but the four messages that members exchange.
func decode(item []byte) (message consensus.Message, height int64, round int32) {
	var raw cmtcons.Message
	if len(item)-bulk(item, 5, 3, 2) > maxFraming || raw.Unmarshal(item) != nil { // block_part.part.bytes
		return nil, 0, 0
	}
	switch m := raw.Sum.(type) {
	case *cmtcons.Message_Proposal:
		height, round = m.Proposal.Proposal.Height, m.Proposal.Proposal.Round
	case *cmtcons.Message_BlockPart:
		height, round = m.BlockPart.Height, m.BlockPart.Round
	case *cmtcons.Message_Vote:
		height, round = m.Vote.Vote.GetHeight(), m.Vote.Vote.GetRound()
	case *cmtcons.Message_VoteSetMaj23:
		height, round = m.VoteSetMaj23.Height, m.VoteSetMaj23.Round
	}
	if height < 1 || height > 1<<60 || round < 0 {
		return nil, 0, 0
	}
	message, err := consensus.MsgFromProto(sure(raw.Unwrap()))
	if err != nil {
		return nil, 0, 0
	}
	return message, height, round
}

func encode(m consensus.Message) []byte {
	return sure(sure(consensus.MsgToProto(m)).(p2p.Wrapper).Wrap().(*cmtcons.Message).Marshal())
}

// encodeClaimed begins with a claim of the votes' quorum, which lets a receiver count a vote whose author told it something else.
func encodeClaimed(votes *types.VoteSet) (items [][]byte) {
	if block, ok := votes.TwoThirdsMajority(); ok {
		claim := consensus.VoteSetMaj23Message{Height: votes.GetHeight(), Round: votes.GetRound(), BlockID: block}
		claim.Type = cmtproto.SignedMsgType(votes.Type())
		items = append(items, encode(&claim))
	}
	return append(items, encodeVotes(votes)...)
}

func encodeVotes(set *types.VoteSet) (items [][]byte) {
	for i := range int32(set.Size()) { // Unlike List, GetByIndex takes the set's lock.
		if vote := set.GetByIndex(i); vote != nil {
			items = append(items, encode(&consensus.VoteMessage{Vote: vote}))
		}
	}
	return items
}
