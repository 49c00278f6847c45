package comet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A journal holds the member's key, and releases no signature until the disk has
// what that commits the member to: never to sign another at that step or before
// it, and to keep its lock.
//
// It records the engine's state, where CometBFT would record its inputs and replay
// them. A replay restores the lock only if it misses nothing that the engine ever
// acted on, and its size is for the other members to choose.
type journal struct {
	engine *engine
	key    ed25519.PrivKey
	last   signed
	locked *types.Block // The block that is on disk.
}

// The journal's rows.
const (
	votedRow = iota
	lockedBlockRow
)

// signed is the last thing that the member signed.
type signed struct {
	height, round, step int64 // A proposal is step 0, and a vote's step is its type.
	digest              protocol.Hash
}

func (s *signed) Code(c *wire.Coder) { c.Fields(&s.height, &s.round, &s.step, &s.digest) }

// voted is the engine's state as it signed its last vote.
type voted struct {
	signed
	lockedRound int64 // Negative if it held no lock.
	// That vote, and those that justify its round and its lock. After a power
	// cut at every member, nobody else may have them.
	votes [][]byte
}

func (v *voted) Code(c *wire.Coder) { c.Fields(&v.signed, &v.lockedRound, &v.votes) }

func openJournal(e *engine) *journal {
	seed := e.log.Key.Seed()
	j := &journal{engine: e, key: ed25519.PrivKey(voi.NewKeyFromSeed(seed[:]))}
	if data := e.log.Store.Get(store.LastSigned.Key(e.log.id)); data != nil {
		must(wire.Decode(data, &j.last))
	}
	return j
}

// restore puts an engine that has not started where it was at its last vote, and
// returns the votes that it held. The round matters as much as the lock: a
// quorum of prevotes from an earlier round would release it.
func (j *journal) restore(s *cstypes.RoundState) (votes []consensus.Message, err error) {
	l := j.engine.log
	var v voted
	if data := l.Store.Get(store.Journal.Key(l.id, votedRow)); data != nil {
		must(wire.Decode(data, &v))
	}
	if v.height != s.Height {
		return nil, l.Store.Err()
	}
	s.Round, s.Step = int32(v.round), cstypes.RoundStepPrevote
	if v.step == int64(cmtproto.PrecommitType) {
		s.Step = cstypes.RoundStepPrecommit
	}
	s.Validators = l.chain.validators(l.chain.turn(s.Height, s.Round))
	s.Votes.SetRound(s.Round + 1)
	if v.lockedRound >= 0 {
		data := l.chain.resolve(l.Store.Get, uint64(s.Height), l.Store.Get(store.Journal.Key(l.id, lockedBlockRow)))
		j.locked, err = l.chain.decodeBlock(data)
		if err != nil {
			return nil, fmt.Errorf("reading the locked block: %w", errors.Join(err, l.Store.Err()))
		}
		parts := types.NewPartSetFromData(data, types.BlockPartSizeBytes)
		s.LockedRound, s.LockedBlock, s.LockedBlockParts = int32(v.lockedRound), j.locked, parts
		s.ValidRound, s.ValidBlock, s.ValidBlockParts = int32(v.lockedRound), j.locked, parts
	}
	for _, item := range v.votes {
		message, _, _ := decode(item)
		votes = append(votes, message)
	}
	return votes, nil
}

func (j *journal) GetPubKey() (crypto.PubKey, error) { return j.key.PubKey(), nil }

func (j *journal) SignProposal(chain string, p *cmtproto.Proposal) error {
	message := types.ProposalSignBytes(chain, p)
	if err := j.save(signed{p.Height, int64(p.Round), 0, sha256.Sum256(message)}); err != nil {
		return err
	}
	p.Signature = sure(j.key.Sign(message))
	return nil
}

// SignVote runs on the engine's goroutine, after the engine has taken the lock that the vote implies.
// The engine's messages are longer than a Hash, so they cannot pass for the protocol's own.
func (j *journal) SignVote(chain string, v *cmtproto.Vote) error {
	if err := j.recall(v); err != nil {
		return err
	}
	v.Timestamp = blockTime(v.Height + 1)
	l, s, message := j.engine.log, &j.engine.state.RoundState, types.VoteSignBytes(chain, v)
	own := sure(types.VoteFromProto(v))
	own.Signature = sure(j.key.Sign(message))

	state := voted{signed: signed{v.Height, int64(v.Round), int64(v.Type), sha256.Sum256(message)}, lockedRound: int64(s.LockedRound)}
	for _, set := range justification(s) {
		state.votes = append(state.votes, encodeVotes(set)...)
	}
	state.votes = append(state.votes, encode(&consensus.VoteMessage{Vote: own}))
	changes := []store.Change{{Key: store.Journal.Key(l.id, votedRow), Value: wire.Encode(&state)}}
	if s.LockedBlock != nil && s.LockedBlock != j.locked {
		changes = append(changes, l.chain.lock(uint64(v.Height), whole(s.LockedBlockParts))...)
	}
	if err := j.save(state.signed, changes...); err != nil {
		return err
	}
	j.locked, v.Signature = s.LockedBlock, own.Signature
	return nil
}

// whole joins the parts of a block, which must all be there.
func whole(parts *types.PartSet) []byte {
	block := make([]byte, 0, parts.ByteSize())
	for i := range int(parts.Total()) {
		block = append(block, parts.GetPart(i).Bytes...)
	}
	return block
}

// recall looks for a vote of this member's at the step that it is about to sign. The others
// repeat such votes to a member that has lost its journal, and what it signed then stands.
func (j *journal) recall(v *cmtproto.Vote) error {
	s := &j.engine.state.RoundState
	votes := votesAt(s, v.Round, v.Type)
	old := votes.GetByIndex(v.ValidatorIndex)
	if old == nil {
		return nil
	}
	if v.Type == cmtproto.PrevoteType && votes.HasTwoThirdsAny() {
		j.engine.endPrevotes(s)
	}
	if !old.BlockID.Equals(*sure(types.BlockIDFromProto(&v.BlockID))) {
		return errSignedOther
	}
	return nil
}

var errSignedOther = errors.New("something else was signed at or after this step")

// save makes a signature safe to release, in one write and one sync.
func (j *journal) save(next signed, changes ...store.Change) error {
	order := cmp.Or(cmp.Compare(next.height, j.last.height), cmp.Compare(next.round, j.last.round), cmp.Compare(next.step, j.last.step))
	if order < 0 || order == 0 && next.digest != j.last.digest {
		return errSignedOther
	}
	l := j.engine.log
	l.Store.Write(append(changes, store.Change{Key: store.LastSigned.Key(l.id), Value: wire.Encode(&next)})...)
	j.last = next
	return l.Store.Sync()
}
