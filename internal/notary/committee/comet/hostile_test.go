package comet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol/wire"
)

const traitor, victim = 3, 0

// A forgery makes the bytes that one member is sent in place of the traitor's block.
type forgery func(to int, block *cmtproto.Block) []byte

// betray leaves the traitor's engine honest, and rewrites all that it says with its
// key. The victim gets prevotes for a block that nobody has, and everyone gets
// precommits dated far ahead. It returns a count of the forged proposals.
func (c *committee) betray(forge forgery) *int {
	key, chain, forged := c.signer(traitor), c.logs[traitor].chain, new(int)
	rewrite := func(to int, item []byte) (items [][]byte) {
		switch message, height, round := decode(item); m := message.(type) {
		case *consensus.VoteMessage:
			if string(m.Vote.ValidatorAddress) != string(key.PubKey().Address()) {
				return nil
			}
			if to == victim && m.Vote.Type == cmtproto.PrevoteType && m.Vote.BlockID.IsComplete() {
				m.Vote.BlockID.Hash[0]++
			}
			m.Vote.Timestamp = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
			m.Vote.Signature = sure(key.Sign(types.VoteSignBytes(chain.genesis.ChainID, m.Vote.ToProto())))
			return [][]byte{encode(m)}
		case *consensus.BlockPartMessage:
			var block cmtproto.Block
			if chain.proposer(height, round) != traitor || block.Unmarshal(m.Part.Bytes) != nil {
				return nil
			}
			*forged++
			id := types.BlockID{Hash: sure(types.BlockFromProto(&block)).Hash()}
			parts := types.NewPartSetFromData(forge(to, &block), types.BlockPartSizeBytes)
			id.PartSetHeader = parts.Header()
			proposal := types.NewProposal(height, round, -1, id)
			proposal.Signature = sure(key.Sign(types.ProposalSignBytes(chain.genesis.ChainID, proposal.ToProto())))
			items = append(items, encode(&consensus.ProposalMessage{Proposal: proposal}))
			for i := range int(parts.Total()) {
				items = append(items, encode(&consensus.BlockPartMessage{Height: height, Round: round, Part: parts.GetPart(i)}))
			}
		}
		return items
	}
	c.setLoss(func(from, to int, data []byte) bool {
		var p packet
		if must(wire.Decode(data, &p)); from != traitor || p.kind != consensusPacket {
			return false
		}
		for _, item := range p.items {
			c.logs[to].Receive(traitor, wire.Encode(&packet{p.kind, p.height, rewrite(to, item)}))
		}
		return true
	})
	return forged
}

func (c *committee) signer(member int) ed25519.PrivKey {
	seed := c.keys[member].Seed()
	return ed25519.PrivKey(voi.NewKeyFromSeed(seed[:]))
}

// holding returns a well-formed block with other transactions.
func holding(block *cmtproto.Block, txs ...[]byte) []byte {
	block.Data.Txs, block.Header.DataHash = txs, types.ToTxs(txs).Hash()
	return sure(block.Marshal())
}

// withHollowEvidence returns a block with evidence that lacks most of its fields.
func withHollowEvidence(block *cmtproto.Block) []byte {
	hollow := &cmtproto.LightClientAttackEvidence{ConflictingBlock: new(cmtproto.LightBlock)}
	block.Evidence.Evidence = []cmtproto.Evidence{{Sum: &cmtproto.Evidence_LightClientAttackEvidence{LightClientAttackEvidence: hollow}}}
	return sure(block.Marshal())
}

// padding is a field that protobuf skips.
var padding = []byte{15<<3 | 2, 1, 0}

func TestATraitorInsideConsensusOnlyCostsTime(t *testing.T) {
	slow.Test(t)
	for name, forge := range map[string]forgery{
		"no block":         func(int, *cmtproto.Block) []byte { return []byte("garbage") },
		"no entries":       func(_ int, b *cmtproto.Block) []byte { return holding(b, wire.Encode(&payload{})) },
		"no payload":       func(_ int, b *cmtproto.Block) []byte { return holding(b, []byte("garbage")) },
		"two transactions": func(_ int, b *cmtproto.Block) []byte { return holding(b, b.Data.Txs[0], b.Data.Txs[0]) },
		"too much":         func(_ int, b *cmtproto.Block) []byte { return holding(b, make([]byte, maxBlock+128<<10)) },
		"hollow evidence":  func(_ int, b *cmtproto.Block) []byte { return withHollowEvidence(b) },
		"a block for each": func(to int, b *cmtproto.Block) []byte {
			return holding(b, wire.Encode(&payload{entries: [][]byte{{byte(to)}}}))
		},
		"one hash, two encodings": func(to int, b *cmtproto.Block) []byte {
			if to == victim {
				return append(sure(b.Marshal()), padding...)
			}
			return sure(b.Marshal())
		},
		"one hash, two last commits": func(to int, b *cmtproto.Block) []byte {
			if to == victim {
				b.LastCommit.Round++
			}
			return sure(b.Marshal())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommittee(t)
			forged := c.betray(forge)
			for i, enough := 0, false; !enough && !t.Failed(); i++ {
				c.forgive()
				c.commit(fmt.Sprint(i))
				c.mu.Lock()
				enough = *forged >= 9 // Three turns, to three members.
				c.mu.Unlock()
			}
			c.commit("last")
		})
	}
}

func TestAFetchedBlockIsKeptInItsOwnForm(t *testing.T) {
	c := newCommittee(t)
	c.commit("one")
	honest, config := c.logs[victim].chain.load(1), c.logs[victim].Config
	c.cut(0, 1, 2, 3)
	var d decided
	var block cmtproto.Block
	must(wire.Decode(honest, &d))
	must(block.Unmarshal(d.block))

	config.Store = memstore.New()
	l := New(config)
	for _, forged := range [][]byte{withHollowEvidence(&block), slices.Concat(d.block, slices.Repeat(padding, 1<<20)), slices.Concat(d.block, padding)} {
		l.peers[traitor].asked = time.Now()
		l.adopt(time.Now(), traitor, packet{items: [][]byte{wire.Encode(&decided{forged, d.commit})}})
	}
	// A block that was kept as it came would not match its commit, and might be too large to pass on.
	if kept := l.chain.load(1); !slices.Equal(kept, honest) {
		t.Errorf("a block of %d bytes was kept as %d", len(honest), len(kept))
	}
}

func TestABlockOfManyPartsIsDecided(t *testing.T) {
	c := newCommittee(t)
	c.commit(string(make([]byte, 5*types.BlockPartSizeBytes)))
}

// FuzzDecoders runs much faster than FuzzPacket, since it needs no engine.
func FuzzDecoders(f *testing.F) {
	c := newCommittee(f)
	c.setLoss(func(_, to int, data []byte) bool {
		var p packet
		if must(wire.Decode(data, &p)); to == victim && len(p.items) > 0 {
			f.Add(p.items[0])
		}
		return false
	})
	c.commit("one")
	c.commit("two")
	chain := c.logs[victim].chain
	c.cut(0, 1, 2, 3)
	var d decided
	must(wire.Decode(chain.load(2), &d))
	f.Add(chain.load(2))
	f.Add(d.block)
	f.Fuzz(func(_ *testing.T, data []byte) {
		decode(data)
		chain.canonical(data)
		_, _, _ = chain.verify(data)
	})
}
