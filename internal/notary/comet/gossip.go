package comet

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// A member that has not moved for lagAfter asks for blocks, if anyone claims
	// to have more. After stallAfter it repeats what it knows of its height.
	lagAfter   = 100 * time.Millisecond
	stallAfter = 300 * time.Millisecond
	// These bound what is kept of one member's messages for a later round or height.
	maxEarly      = 64
	maxEarlyBytes = 4 << 20
	// A reply to a fetch stops after this many bytes.
	maxFetchBytes = 1 << 20
	maxFetchWait  = time.Second // Before another member is asked.
	// answerRate is the bytes a second of blocks that one member is sent because it asks.
	answerRate = 8 << 20
)

// A peer is what is known of another member.
type peer struct {
	heard  bool
	height uint64
	level  bool    // Since this member started, it has been as far as that one said it was.
	early  []input // What it sent for a round or height that the engine has not reached.
	held   int     // The size of that.
	block  assembly
	asked  time.Time     // For blocks. Zero once it has answered.
	took   time.Duration // To answer, the last time.
}

// An input is a message for the engine, which its sender has paid for.
type input struct {
	message consensus.Message
	height  int64
	round   int32
	block   []byte // The whole block, if the message is its last part.
}

// everyone stands for all the other members.
const everyone = -1

func (l *Log) send(to int, k kind, height uint64, items ...[]byte) {
	data := wire.Encode(&packet{k, height, items})
	for member := range l.Committee.Members {
		if member != l.me && (to == member || to == everyone) {
			l.Send(member, data)
		}
	}
}

func (l *Log) receive(now time.Time, from int, data []byte) {
	var p packet
	if from == l.me || wire.Decode(data, &p) != nil {
		return
	}
	l.peers[from].heard, l.peers[from].height = true, p.height
	switch p.kind {
	case helloPacket:
		l.send(from, statusPacket, l.chain.height())
	case consensusPacket:
		for _, item := range p.items {
			l.hear(now, from, item)
		}
	case fetchPacket:
		l.serve(now, from, p.height)
	case blocksPacket:
		l.adopt(now, from, p)
	case lackPacket:
		l.lend(now, from, p)
	}
}

// hear decodes a message, and charges its sender for the signatures in it.
func (l *Log) hear(now time.Time, from int, item []byte) {
	message, height, round := decode(item)
	if message != nil && height >= l.position.height-1 {
		l.suspects.heard(now, from)
	}
	if m, ok := message.(*consensus.VoteMessage); ok && m.Vote.Type == cmtproto.PrecommitType && int(m.Vote.ValidatorIndex) == slices.Index(l.chain.turns, from) {
		l.conduct.precommitted(from, m.Vote)
	}
	l.spoke[from].Store(max(l.spoke[from].Load(), min(height, l.position.height)))
	if message == nil || height < l.position.height {
		return
	}
	in, checks := input{message: message, height: height, round: round}, 1
	if m, ok := message.(*consensus.BlockPartMessage); ok {
		in.block, checks = l.peers[from].block.add(m.Part), 2+len(l.peers) // Its last commit, and its header's hashes.
		if in.block == nil {
			return
		}
	}
	if l.inbox.charge(now, from, time.Duration(checks)*checkCost) {
		l.feed(from, in)
	}
}

// feed gives the engine a message, or keeps it if the engine would drop it as early.
func (l *Log) feed(from int, in input) {
	at, sender := l.position, &l.peers[from]
	_, isVote := in.message.(*consensus.VoteMessage) // Votes of a later round are how the engine learns of it.
	running := l.engine != nil && at.height > 0
	switch {
	case in.height < at.height || running && in.height > at.height+2:
		return
	case !running || in.height > at.height || in.round > at.round && !isVote:
		if len(sender.early) < maxEarly && sender.held+len(in.block) <= maxEarlyBytes {
			sender.early, sender.held = append(sender.early, in), sender.held+len(in.block)
		}
		return
	}
	// The engine follows each name into only two later rounds, so names change with the round.
	name := p2p.ID(fmt.Sprint(from, "/", at.round))
	if in.block == nil {
		l.engine.give(in.message, name)
	} else {
		for _, part := range l.chain.canonical(in.block) {
			l.engine.give(&consensus.BlockPartMessage{Height: in.height, Round: in.round, Part: part}, name)
		}
	}
	if at.step <= cstypes.RoundStepNewRound {
		l.engine.wake()
	}
}

// follow notices that the engine has moved, and gives it what it is now ready for.
func (l *Log) follow(now time.Time) {
	if l.engine == nil {
		return
	}
	was, at := l.position, *l.engine.position.Load()
	if at != was {
		l.position, l.since = at, now
	}
	if at.height != was.height || at.round != was.round {
		for i := range l.peers {
			early := l.peers[i].early
			l.peers[i].early, l.peers[i].held = nil, 0
			for _, in := range early {
				l.feed(i, in)
			}
		}
	}
	if at.step <= cstypes.RoundStepNewRound && !l.pool.empty() {
		l.engine.wake()
	}
}

// chase makes up for lost messages, and reports whether to look again soon.
func (l *Log) chase(now time.Time) (busy bool) {
	have, still := l.have(), now.Sub(l.since)
	lag := l.laden(lagAfter) // The block may be on its way, and a second copy would delay it.
	if l.engine == nil && now.Sub(l.announced) >= lagAfter {
		l.announced = now
		l.send(everyone, helloPacket, l.chain.height())
	} else if now.Sub(l.announced) >= heartbeat {
		l.announced = now
		l.send(everyone, statusPacket, l.chain.height())
	}
	for i := range l.peers {
		next := (l.source + 1 + i) % len(l.peers)
		ahead := l.peers[next].height
		if ahead <= have {
			continue
		}
		busy = true
		if (l.engine == nil || still >= lag || ahead > have+2) && now.Sub(l.fetched) >= max(lag, l.fetchWait()) {
			l.source, l.fetched, l.peers[next].asked = next, now, now
			l.send(next, fetchPacket, have)
			break
		}
	}
	voting := l.engine != nil && l.position.step > cstypes.RoundStepNewRound
	// Repeats ignore the tempo, which counts the wait for them: each loss would make the next cost more.
	if voting && min(still, now.Sub(l.repeated)) >= stallAfter {
		l.repeated = now
		l.repeat(now)
	}
	return busy || voting || l.engine == nil
}

// fetchWait is how long an answer to a fetch is given. Late answers slow the asking,
// since more answers would only make each other later. It goes by the
// (f+1)-th slowest member, so that faulty ones cannot hold up a member that is behind.
func (l *Log) fetchWait() time.Duration {
	var took []time.Duration
	for i := range l.peers {
		took = append(took, l.peers[i].took)
	}
	slices.Sort(took)
	return min(2*took[len(took)-1-l.Committee.F()], maxFetchWait)
}

// have is the height after which blocks are wanted. After a snapshot that
// includes the snapshot's own, for the engine to start from.
func (l *Log) have() uint64 { return max(l.chain.height()+1, l.delivered) - 1 }

// repeat sends all that could let the others reach this member's round and
// share its lock, whoever said it first: a faulty member may have told only some.
//
// The block is left out, and whoever lacks it asks one member at a time. A stall mostly means
// that members are slow to read, and copies of a block would bury the votes that end it.
func (l *Log) repeat(now time.Time) {
	s := l.engine.state.GetRoundState()
	var items [][]byte
	for _, votes := range justification(s) {
		// The claim lets a receiver count a vote whose author told it something else.
		if block, ok := votes.TwoThirdsMajority(); ok {
			claim := consensus.VoteSetMaj23Message{Height: s.Height, Round: votes.GetRound(), BlockID: block}
			claim.Type = cmtproto.SignedMsgType(votes.Type())
			items = append(items, encode(&claim))
		}
		items = append(items, encodeVotes(votes)...)
	}
	if s.Proposal != nil {
		items = append(items, encode(&consensus.ProposalMessage{Proposal: s.Proposal}))
	}
	for some := range slices.Chunk(items, maxItems) {
		l.send(everyone, consensusPacket, uint64(s.Height-1), some...)
	}
	if s.ProposalBlock == nil && s.ProposalBlockParts != nil && min(now.Sub(l.since), now.Sub(l.lacked)) >= l.laden(stallAfter) {
		l.lacked = now
		l.lender = (l.lender + 1) % (len(l.peers) - 1)
		l.send((l.me+1+l.lender)%len(l.peers), lackPacket, uint64(s.Height-1), s.ProposalBlockParts.Hash())
	}
}

// justification is the votes that brought the engine to its round, and gave it its lock.
func justification(s *cstypes.RoundState) (sets []*types.VoteSet) {
	rounds := []int32{s.LockedRound, s.ValidRound, s.CommitRound, s.Round - 1, s.Round}
	slices.Sort(rounds)
	for _, round := range slices.Compact(rounds) {
		if round >= 0 {
			sets = append(sets, s.Votes.Prevotes(round), s.Votes.Precommits(round))
		}
	}
	return sets
}

// lend sends a member a block that is being voted on.
func (l *Log) lend(now time.Time, to int, p packet) {
	if l.engine == nil || len(p.items) != 1 {
		return
	}
	s := l.engine.state.GetRoundState()
	held := []*types.PartSet{s.LockedBlockParts, s.ValidBlockParts}
	if s.ProposalBlock != nil {
		held = append(held, s.ProposalBlockParts)
	}
	i := slices.IndexFunc(held, func(parts *types.PartSet) bool { return parts != nil && bytes.Equal(parts.Hash(), p.items[0]) })
	if i < 0 || !l.answer(now, to, int(held[i].ByteSize())) {
		return
	}
	var items [][]byte
	for j := range int(held[i].Total()) { // With no round, they suit whichever the member is in.
		items = append(items, encode(&consensus.BlockPartMessage{Height: s.Height, Part: held[i].GetPart(j)}))
	}
	l.send(to, consensusPacket, uint64(s.Height-1), items...)
}

// answer reports whether a member may be sent a block that it has asked for, and charges it.
func (l *Log) answer(now time.Time, to, size int) bool {
	const lookup = 4 << 10 // Finding a block costs about as much as sending this many bytes.
	at, name := protocol.InstantOf(now), strconv.Itoa(to)
	if l.answers.Wait(at, name, 0) > 0 {
		return false
	}
	l.answers.Charge(at, name, size+lookup)
	return true
}

func (l *Log) serve(now time.Time, to int, after uint64) {
	last := l.chain.height()
	if after >= last || !l.answer(now, to, 0) {
		return
	}
	var blocks [][]byte
	for size := 0; after < last && size < maxFetchBytes && len(blocks) < maxItems; after++ {
		block := l.chain.load(after + 1)
		if block == nil {
			break
		}
		blocks, size = append(blocks, block), size+len(block)
		if !l.answer(now, to, len(block)) {
			break
		}
	}
	l.send(to, blocksPacket, last, blocks...)
}

// adopt takes blocks that were decided without this member. A late answer is as good as any.
func (l *Log) adopt(now time.Time, from int, p packet) {
	sender := &l.peers[from]
	if sender.asked.IsZero() {
		return
	}
	sender.took, sender.asked = now.Sub(sender.asked), time.Time{}
	if len(p.items) == 0 {
		l.Pruned()
	}
	for _, data := range p.items {
		if !l.inbox.charge(now, from, time.Duration(2+len(l.peers))*checkCost) {
			return
		}
		block, commit, err := l.chain.verify(data)
		if err != nil {
			return
		}
		if uint64(block.Height) == l.have()+1 {
			l.stopEngine() // Which may just have decided this very block.
		}
		if uint64(block.Height) == l.have()+1 {
			l.pool.remove(payloadOf(block.Txs.ToSliceOfBytes()).entries)
			l.keepBlock(block, commit)
			l.fetched = time.Time{}
		}
	}
}
