package cheats

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Consensus makes a notary cheat in its committees' logs. Their packets go round
// the core, so they are rewritten on the link to each other member. The links
// need a Will each, with one Seed: the dice, thrown for each height, then agree.
func Consensus(link net.Conn, peer string, key protocol.PrivateKey, will Will) net.Conn {
	seed := key.Seed()
	private := cmted25519.PrivKey(ed25519.NewKeyFromSeed(seed[:]))
	return &crookedLink{Conn: link, peer: peer, key: private, will: will, voters: map[protocol.CommitteeID]*voter{}}
}

type crookedLink struct {
	net.Conn
	peer   string
	key    cmted25519.PrivKey
	will   Will
	voters map[protocol.CommitteeID]*voter
}

// Write is given whole messages, each after its length.
func (l *crookedLink) Write(batch []byte) (int, error) {
	wants := l.will.Wants()
	if len(wants) == 0 {
		return l.Conn.Write(batch)
	}
	var out []byte
	for rest := batch; len(rest) > 0; {
		end := 4 + binary.BigEndian.Uint32(rest)
		data := rest[4:end]
		message, err := wire.DecodeMessage(data)
		must(err)
		if m, ok := message.(*notary.Packet); ok {
			m.Data = l.voter(m.Committee).rewrite(wants, m.Data)
			data = wire.EncodeMessage(message)
		}
		out, rest = append(binary.BigEndian.AppendUint32(out, uint32(len(data))), data...), rest[end:]
	}
	_, err := l.Conn.Write(out)
	return len(batch), err
}

func (l *crookedLink) voter(committee protocol.CommitteeID) *voter {
	if l.voters[committee] == nil {
		l.voters[committee] = &voter{crookedLink: l, committee: committee, chain: base64.RawURLEncoding.EncodeToString(committee[:])}
	}
	return l.voters[committee]
}

// A packet is as package comet encodes it.
type packet struct {
	kind, height uint64
	items        [][]byte
}

const statusPacket, consensusPacket = 0, 2

func (p *packet) Code(c *wire.Coder) { c.Fields(&p.kind, &p.height, &p.items) }

// A payload is a block's only transaction.
type payload struct {
	entries [][]byte
	skip    uint64
}

func (p *payload) Code(c *wire.Coder) { c.Fields(&p.entries, &p.skip) }

// A voter is the cheat as one other member of one committee sees it.
type voter struct {
	*crookedLink
	committee protocol.CommitteeID
	chain     string

	held    *types.Proposal // Its own, which waits for its block,
	block   []byte          // as far as that has come.
	swapped *types.Proposal // The latest that the peer was given in place of one.

	censored bool // It has left something out of a block.
}

func (v *voter) dice(height uint64, purpose string, sides int) int {
	return v.will.dice(protocol.PaymentID(v.committee), fmt.Sprint(purpose, height), sides)
}

// rewrite returns the packet that the peer gets.
func (v *voter) rewrite(wants []How, data []byte) []byte {
	var p packet
	must(wire.Decode(data, &p))
	how := wants[v.dice(p.height, "how", len(wants))]
	// The log skips the turns of a member whose votes go missing, so one that censors does nothing else until it has done so once.
	if slices.Contains(wants, Censor) && !v.censored {
		how = Censor
	}
	if p.kind != consensusPacket || how == Equivocate && v.dice(p.height, v.peer, 2) == 0 {
		return data
	}
	items := p.items
	p.items = nil
	for _, item := range items {
		if how == Silent {
			v.will.Count("consensus_messages_withheld")
			continue
		}
		for _, m := range v.twist(how, decode(item)) {
			p.items = append(p.items, encode(m))
		}
	}
	if len(p.items) == 0 { // Or it would ask for a proposal.
		p.kind = statusPacket
	}
	return wire.Encode(&p)
}

// twist returns what is sent in place of a message. Those of other members pass.
func (v *voter) twist(how How, message consensus.Message) []consensus.Message {
	switch m := message.(type) {
	case *consensus.ProposalMessage:
		own := v.key.PubKey().VerifySignature(types.ProposalSignBytes(v.chain, m.Proposal.ToProto()), m.Proposal.Signature)
		if own && how != Lie {
			v.held, v.block = m.Proposal, nil
			return nil
		}
	case *consensus.BlockPartMessage:
		if v.held == nil || !bytes.Equal(m.Part.Proof.ComputeRootHash(), v.held.BlockID.PartSetHeader.Hash) {
			break
		}
		if m.Part.Index == 0 {
			v.block = nil
		}
		v.block = append(v.block, m.Part.Bytes...)
		if m.Part.Index+1 < v.held.BlockID.PartSetHeader.Total {
			return nil
		}
		return v.propose(how)
	case *consensus.VoteMessage:
		if bytes.Equal(m.Vote.ValidatorAddress, v.key.PubKey().Address()) {
			return v.vote(how, m.Vote)
		}
	}
	return []consensus.Message{message}
}

// propose signs another block than the one that the engine proposed. A censor leaves
// out the entries that hold acceptances. One that equivocates leaves out the first, or adds one.
func (v *voter) propose(how How) []consensus.Message {
	var raw cmtproto.Block
	var p payload
	must(raw.Unmarshal(v.block))
	block := sure(types.BlockFromProto(&raw))
	must(wire.Decode(block.Txs[0], &p))
	switch had := len(p.entries); {
	case how == Censor:
		p.entries = slices.DeleteFunc(p.entries, holdsAcceptance)
		if len(p.entries) < had {
			v.censored = true
			if v.will.Censored != nil {
				v.will.Censored.Store(v.committee, true)
			}
			v.will.Count("blocks_censored")
		}
	case had > 0:
		p.entries = p.entries[1:]
		v.will.Count("proposals_equivocated")
	default:
		p.entries = [][]byte{[]byte("no entry")}
		v.will.Count("proposals_equivocated")
	}
	block.Data = types.Data{Txs: types.Txs{wire.Encode(&p)}}
	block.DataHash = block.Data.Hash()
	parts := sure(block.MakePartSet(types.BlockPartSizeBytes))

	proposal := v.held
	v.held, v.swapped = nil, proposal
	proposal.BlockID, proposal.POLRound = types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, -1
	proposal.Signature = sure(v.key.Sign(types.ProposalSignBytes(v.chain, proposal.ToProto())))
	messages := []consensus.Message{&consensus.ProposalMessage{Proposal: proposal}}
	for i := range int(parts.Total()) {
		messages = append(messages, &consensus.BlockPartMessage{Height: proposal.Height, Round: proposal.Round, Part: parts.GetPart(i)})
	}
	return messages
}

func holdsAcceptance(data []byte) bool {
	var e tally.Entry
	accepted := func(o tally.Observation) bool { return o.Finding == tally.Accepted }
	return tally.Decode(data, &e) && (len(e.Carried.Batches) > 0 || slices.ContainsFunc(e.Said(), accepted))
}

// vote backs the block that this peer was given. Failing that, one that equivocates votes
// the other way, and a liar votes for a block that nobody proposed and claims a quorum for it.
func (v *voter) vote(how How, vote *types.Vote) []consensus.Message {
	madeUp := protocol.Digest("relay/lab block", &vote.Height)
	nobodys := types.BlockID{Hash: madeUp[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: madeUp[:]}}
	var messages []consensus.Message
	switch {
	case how == Lie:
		vote.BlockID = nobodys
		messages = append(messages, &consensus.VoteSetMaj23Message{Height: vote.Height, Round: vote.Round, Type: vote.Type, BlockID: nobodys})
		v.will.Count("votes_made_up")
	case v.swapped != nil && v.swapped.Height == vote.Height && v.swapped.Round == vote.Round:
		vote.BlockID = v.swapped.BlockID
	case how == Censor:
	case vote.BlockID.IsZero():
		vote.BlockID = nobodys
	default:
		vote.BlockID = types.BlockID{}
	}
	if how == Equivocate {
		v.will.Count("votes_equivocated")
	}
	vote.Signature = sure(v.key.Sign(types.VoteSignBytes(v.chain, vote.ToProto())))
	return append(messages, &consensus.VoteMessage{Vote: vote})
}

func decode(item []byte) consensus.Message {
	var raw cmtcons.Message
	must(raw.Unmarshal(item))
	return sure(consensus.MsgFromProto(sure(raw.Unwrap())))
}

func encode(m consensus.Message) []byte {
	return sure(sure(consensus.MsgToProto(m)).(p2p.Wrapper).Wrap().(*cmtcons.Message).Marshal())
}

// must is for what the node itself encoded. If that has changed, so must the cheat.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func sure[T any](value T, err error) T {
	must(err)
	return value
}
