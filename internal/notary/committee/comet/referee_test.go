package comet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/protocol/wire"
)

// lastEntry is offered once the network has healed.
const lastEntry = "last"

// A referee judges a schedule by what honest members send and deliver. It looks inside none of them.
type referee struct {
	t      *testing.T
	chain  *chain
	faulty []int

	signed    map[signing]string // The signature.
	voters    map[ballot]int     // How many honest members have cast it.
	locks     map[signing]ballot // Each member's latest precommit for a block, by height.
	decided   map[int64]string
	delivered map[uint64]string
	last      uint64       // The height of the last entry,
	done      map[int]bool // and the members that have got that far.
}

type step struct {
	height int64
	round  int32
	kind   cmtproto.SignedMsgType
}

type signing struct {
	step
	member int
}

type ballot struct {
	step
	block string // Empty for nil.
}

func newReferee(t *testing.T, chain *chain, faulty []int) *referee {
	return &referee{
		t: t, chain: chain, faulty: faulty, signed: map[signing]string{}, voters: map[ballot]int{}, locks: map[signing]ballot{},
		decided: map[int64]string{}, delivered: map[uint64]string{}, done: map[int]bool{},
	}
}

func (r *referee) finished() bool { return len(r.done)+len(r.faulty) == len(r.chain.turns) }

// see takes an honest member's output, and reports whether it shows a new signature.
func (r *referee) see(member int, o output) (fresh bool) {
	switch {
	case o.failure != nil:
		r.t.Errorf("panic: member %d: %v", member, o.failure)
	case o.pruned:
	case o.packet == nil:
		r.deliver(member, o.height, o.entries)
	default:
		for _, message := range messages(o.packet) {
			fresh = r.overhear(member, message) || fresh
		}
	}
	return fresh
}

// deliver also shows that a block stays decided, since a member that restarts delivers them again.
func (r *referee) deliver(member int, height uint64, entries [][]byte) {
	block := fmt.Sprintf("%.20q", entries)
	if before, ok := r.delivered[height]; ok && before != block {
		r.t.Errorf("disagreement: height %d was delivered as %s, and by member %d as %s", height, before, member, block)
	}
	if r.decided[int64(height)] == "" {
		r.t.Errorf("undecided: member %d delivered height %d, which no quorum can have committed", member, height)
	}
	r.delivered[height] = block
	if r.last == 0 && slices.ContainsFunc(entries, func(e []byte) bool { return string(e) == lastEntry }) {
		r.last = height
	}
	r.reach(member, height)
}

// reach notes that a member has the effect of all the blocks up to a height.
func (r *referee) reach(member int, height uint64) {
	if r.last > 0 && height >= r.last {
		r.done[member] = true
	}
}

func (r *referee) overhear(member int, message consensus.Message) (fresh bool) {
	switch m := message.(type) {
	case *consensus.ProposalMessage:
		p := m.Proposal
		key := r.chain.genesis.Validators.Validators[slices.Index(r.chain.turns, member)].PubKey
		own := key.VerifySignature(types.ProposalSignBytes(r.chain.genesis.ChainID, p.ToProto()), p.Signature)
		return own && r.sign(signing{step{p.Height, p.Round, p.Type}, member}, p.Signature)
	case *consensus.VoteMessage:
		v := m.Vote
		at := step{v.Height, v.Round, v.Type}
		if r.chain.turns[v.ValidatorIndex] == member && r.sign(signing{at, member}, v.Signature) {
			r.vote(member, ballot{at, v.BlockID.Hash.String()})
			return true
		}
	}
	return false
}

func (r *referee) sign(at signing, signature []byte) (fresh bool) {
	before, ok := r.signed[at]
	if ok && before != string(signature) {
		r.t.Errorf("signed twice: %+v", at)
	}
	r.signed[at] = string(signature)
	return !ok
}

// vote takes it that the faulty members have signed everything. So f+1 honest votes are a quorum.
func (r *referee) vote(member int, b ballot) {
	r.voters[b]++
	holder := signing{step{height: b.height}, member}
	lock, locked := r.locks[holder]
	if b.kind == cmtproto.PrevoteType && locked && b.round > lock.round && b.block != lock.block && !r.released(lock, b.round) {
		r.t.Errorf("lost lock: member %d precommitted %+v, and then prevoted %+v", member, lock, b)
	}
	if b.kind != cmtproto.PrecommitType || b.block == "" {
		return
	}
	if !locked || b.round > lock.round {
		r.locks[holder] = b
	}
	if r.voters[b] > len(r.faulty) {
		if before := r.decided[b.height]; before != "" && before != b.block {
			r.t.Errorf("decided twice: height %d is both %s and %s", b.height, before, b.block)
		}
		r.decided[b.height] = b.block
	}
}

// released reports whether a quorum may have prevoted something else since a lock was taken, up to a round.
func (r *referee) released(lock ballot, round int32) bool {
	for b, voters := range r.voters {
		later := b.height == lock.height && lock.round < b.round && b.round <= round
		if later && b.kind == cmtproto.PrevoteType && b.block != lock.block && voters > len(r.faulty) {
			return true
		}
	}
	return false
}

func describe(data []byte) string {
	var p packet
	if wire.Decode(data, &p) != nil {
		return "junk"
	}
	words := []string{fmt.Sprintf("%s@%d", []string{"status", "hello", "consensus", "fetch", "blocks", "lack"}[p.kind], p.height)}
	for _, item := range p.items {
		word := fmt.Sprintf("(%d bytes)", len(item))
		switch message, height, round := decode(item); m := message.(type) {
		case *consensus.ProposalMessage:
			word = fmt.Sprintf("proposal(%d/%d %.2x from round %d)", height, round, []byte(m.Proposal.BlockID.Hash), m.Proposal.POLRound)
		case *consensus.BlockPartMessage:
			word = fmt.Sprintf("part(%d/%d)", height, round)
		case *consensus.VoteMessage:
			word = fmt.Sprintf("vote(%d/%d/%d %.2x by #%d)", height, round, m.Vote.Type, []byte(m.Vote.BlockID.Hash), m.Vote.ValidatorIndex)
		case *consensus.VoteSetMaj23Message:
			word = fmt.Sprintf("claim(%d/%d/%d %.2x)", height, round, m.Type, []byte(m.BlockID.Hash))
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}
