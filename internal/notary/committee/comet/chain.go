package comet

import (
	"encoding/base64"
	"errors"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A chain is the recent blocks. The members never change and the engine is told
// of no application state, so any one block with its commit proves itself, and
// is all that the engine needs in order to go on from there.
type chain struct {
	id      protocol.CommitteeID
	disk    store.Store
	genesis sm.State
	turns   []int // The members, in the order in which they propose.

	mu      sync.Mutex
	opening opening
	ends
}

// A decided block is stored and sent with its commit, both in CometBFT's encoding.
type decided struct{ block, commit []byte }

func (d *decided) Code(c *wire.Coder) { c.Fields(&d.block, &d.commit) }

// A payload is a block's only transaction.
type payload struct {
	entries [][]byte
	skip    uint64 // How many members after its author lose their turn to open the next height.
}

func (p *payload) Code(c *wire.Coder) { c.Fields(&p.entries, &p.skip) }

// payloadOf reads a block's transactions. One that breaks the rules is empty.
func payloadOf(txs [][]byte) (p payload) {
	if len(txs) != 1 || count(txs[0], 0) > maxEntries || wire.DecodeInPlace(txs[0], &p) != nil {
		return payload{}
	}
	return p
}

type ends struct{ first, last uint64 }

func (e *ends) Code(c *wire.Coder) { c.Fields(&e.first, &e.last) }

// blockTime counts blocks. With no clock in it, no clock can stall the log,
// and a vote that is signed again comes out the same.
func blockTime(height int64) time.Time { return time.Unix(height, 0).UTC() }

func openChain(committee *protocol.Committee, disk store.Store) *chain {
	c := &chain{id: committee.ID(), disk: disk, opening: opening{height: 1}, ends: ends{first: 1}}
	var validators []*types.Validator
	places := map[string]int{}
	for i, member := range committee.Members {
		key := member.Key
		// With a power of 1, rounding would let a liar set the median of the votes' times.
		validators = append(validators, types.NewValidator(ed25519.PubKey(key[:]), 10))
		places[string(validators[i].Address)] = i
	}
	params := types.DefaultConsensusParams()
	params.Block.MaxBytes, params.Evidence.MaxBytes = maxBlock+64<<10, 0
	c.genesis = sm.State{
		Version: sm.InitStateVersion, ChainID: base64.RawURLEncoding.EncodeToString(c.id[:]),
		InitialHeight: 1, LastBlockTime: blockTime(1), ConsensusParams: *params,
		Validators: types.NewValidatorSet(validators), LastValidators: types.NewValidatorSet(nil),
	}
	c.genesis.NextValidators = c.validators(1)
	for turn := range validators {
		c.turns = append(c.turns, places[string(c.validators(turn).GetProposer().Address)])
	}
	if data := disk.Get(store.Ends.Key(c.id)); data != nil {
		must(wire.Decode(data, &c.ends))
	}
	return c
}

// validators returns the members with the turn to propose at some place in the order.
func (c *chain) validators(turn int) *types.ValidatorSet {
	set := c.genesis.Validators.Copy()
	for range turn {
		set.IncrementProposerPriority(1)
	}
	return set
}

func (c *chain) height() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

// state is the engine's state after the last block, with that block's commit.
func (c *chain) state() (sm.State, *types.Commit, error) {
	state := c.genesis.Copy()
	if c.height() == 0 {
		return state, nil, nil
	}
	block, commit, err := c.verify(c.load(c.height()))
	if err != nil {
		return state, nil, err
	}
	c.pass(block)
	h := block.Height
	state.LastBlockHeight, state.LastBlockID, state.LastBlockTime = h, commit.BlockID, block.Time
	state.LastValidators = c.validators(0)
	state.LastResultsHash = sm.TxResultsHash([]*abci.ExecTxResult{{}})
	return state, commit, nil
}

func (c *chain) maxCommit() int { return int(types.MaxCommitBytes(len(c.turns))) }

// verify decodes a block, if a quorum has committed it.
func (c *chain) verify(data []byte) (*types.Block, *types.Commit, error) {
	var (
		d         decided
		rawCommit cmtproto.Commit
	)
	if wire.Decode(data, &d) != nil || len(d.commit) > c.maxCommit() {
		return nil, nil, wire.ErrMalformed
	}
	if err := rawCommit.Unmarshal(d.commit); err != nil {
		return nil, nil, err
	}
	block, err := c.decodeBlock(d.block)
	if err != nil {
		return nil, nil, err
	}
	commit, err := types.CommitFromProto(&rawCommit)
	if err != nil {
		return nil, nil, err
	}
	members := c.genesis.Validators.Copy()
	if !block.HashesTo(commit.BlockID.Hash) || len(commit.Signatures) != members.Size() {
		return nil, nil, errors.New("the commit is for another block")
	}
	// The engine panics at a commit with any flaw, even in a vote that is not needed.
	for i, vote := range commit.Signatures {
		if vote.BlockIDFlag != types.BlockIDFlagAbsent && string(vote.ValidatorAddress) != string(members.Validators[i].Address) {
			return nil, nil, errors.New("the commit names a stranger")
		}
	}
	return block, commit, members.VerifyCommit(c.genesis.ChainID, commit.BlockID, block.Height, commit)
}

func (c *chain) load(height uint64) []byte { return c.read(c.disk.Get, height) }

func (c *chain) entries(height uint64) ([][]byte, bool) { return entriesIn(c.load(height)) }

func entriesIn(row []byte) ([][]byte, bool) {
	var (
		d     decided
		block cmtproto.Block
	)
	if wire.DecodeInPlace(row, &d) != nil || block.Unmarshal(d.block) != nil {
		return nil, false
	}
	return payloadOf(block.Data.Txs).entries, true
}

// save needs no sync: the block is durable before anything is signed at the next height.
func (c *chain) save(height uint64, d decided) {
	if height > c.height()+1 {
		c.drop(c.height() + 1)
	}
	data := c.rowOf(height, d)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first > c.last {
		c.first = height
	}
	c.last = height
	c.disk.Write(store.Change{Key: store.Blocks.Key(c.id, height), Value: data}, c.endsRow())
}

// prune drops the blocks below a height, but never the last.
func (c *chain) prune(below uint64) { c.drop(min(below, c.height())) }

func (c *chain) drop(below uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first < below {
		c.first = below
		c.disk.Write(c.endsRow())
		c.disk.Drop(store.Blocks.Key(c.id), store.Blocks.Key(c.id, below)) // With any that a crash just here once left.
	}
}

func (c *chain) endsRow() store.Change {
	return store.Change{Key: store.Ends.Key(c.id), Value: wire.Encode(&c.ends)}
}

// must is for errors that only a bug can cause, such as in coding our own values.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func sure[T any](value T, err error) T {
	must(err)
	return value
}
