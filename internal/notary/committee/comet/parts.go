package comet

import (
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A block's hash covers neither its encoding nor all of its last commit. A faulty
// proposer could give one member a second form of the block that the others
// decide, and CometBFT panics when it finds that it holds the wrong one. So the
// engine never sees a member's own parts: only those of a block's one valid form.

const maxParts = int(maxBlock/types.BlockPartSizeBytes) + 1

// An assembly is the block that a member is sending, as far as it has come.
type assembly struct {
	parts int
	data  []byte
}

// add returns the whole block after its last part. Members send parts in order.
func (a *assembly) add(part *types.Part) (whole []byte) {
	if part.Index == 0 {
		*a = assembly{}
	}
	if int(part.Index) != a.parts || a.parts >= maxParts {
		return nil
	}
	a.parts, a.data = a.parts+1, append(a.data, part.Bytes...)
	if int64(a.parts) == part.Proof.Total {
		whole, *a = a.data, assembly{}
	}
	return whole
}

// canonical returns the parts that an honest proposer would make of a block, or none.
func (c *chain) canonical(data []byte) (parts []*types.Part) {
	block, err := c.decodeBlock(data)
	if err != nil {
		return nil
	}
	if block.Height == 1 {
		block.LastCommit = &types.Commit{Signatures: block.LastCommit.Signatures}
	} else if c.genesis.Validators.Copy().VerifyCommit(c.genesis.ChainID, block.LastBlockID, block.Height-1, block.LastCommit) != nil {
		return nil
	}
	set := sure(block.MakePartSet(types.BlockPartSizeBytes))
	for i := range int(set.Total()) {
		parts = append(parts, set.GetPart(i))
	}
	return parts
}

func (c *chain) decodeBlock(data []byte) (*types.Block, error) {
	if len(data)-bulk(data, 2, 1) > maxFraming+c.maxCommit() { // data.txs
		return nil, errors.New("the block is large, and not for its payload")
	}
	var raw cmtproto.Block
	if err := raw.Unmarshal(data); err != nil {
		return nil, err
	}
	if len(raw.Evidence.Evidence) > 0 { // We allow none, so its many decoders need not face a liar.
		return nil, errors.New("the block holds evidence")
	}
	return types.BlockFromProto(&raw)
}
