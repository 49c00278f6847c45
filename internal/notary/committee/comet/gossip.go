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
	// A member asks for blocks once another has claimed for lagAfter to have more.
	// When it has not moved for stallAfter, it repeats what it knows of its height.
	lagAfter   = 100 * time.Millisecond
	stallAfter = 300 * time.Millisecond
	// These bound what is kept of one member's messages for a later round or height.
	// The count is for each seat of the committee, since the quorums that are passed on grow with it.
	maxEarly      = 16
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
	level  bool // Since this member started, it has been as far as that one said it was.
	// unfilled is its word that it has yet to copy the log. A witness has been level while it did not say so.
	unfilled, witness bool

	early []input // What it sent for a round or height that the engine has not reached.
	held  int     // The size of that.
	block assembly
	asked time.Time     // For blocks. Zero once it has answered.
	after uint64        // The height after which it was asked for them.
	took  time.Duration // To answer, the last time.
}

// An input is a message for the engine, which its sender has paid for.
type input struct {
	message consensus.Message // Nil if the sender only asks for a proposal.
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

// report sends one of the packets that an unfilled member begins, and says in it whether this is one.
func (l *Log) report(to int, k kind, height uint64) {
	if l.unfilled {
		l.send(to, k, height, []byte{1})
	} else {
		l.send(to, k, height)
	}
}

// broadcast sends messages for the engine to all the other members.
func (l *Log) broadcast(height uint64, items [][]byte) {
	for some := range slices.Chunk(items, maxItems) {
		l.send(everyone, consensusPacket, height, some...)
	}
}

func (l *Log) receive(now time.Time, from int, data []byte) {
	var p packet
	if from == l.me || wire.Decode(data, &p) != nil {
		return
	}
	sender := &l.peers[from]
	sender.height = p.height
	switch p.kind {
	case statusPacket, helloPacket, fetchPacket:
		sender.heard, sender.unfilled = true, len(p.items) > 0
	case consensusPacket, lackPacket: // Its engine runs.
		sender.heard, sender.unfilled = true, false
	}
	switch p.kind {
	case helloPacket:
		l.report(from, statusPacket, l.chain.height())
	case consensusPacket:
		if len(p.items) == 0 {
			l.feed(from, input{height: int64(p.height + 1)})
		}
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
	if m, ok := message.(*consensus.VoteMessage); ok && m.Vote.Type == cmtproto.PrecommitType && int(m.Vote.ValidatorIndex) == slices.Index(l.chain.turns, from) {
		l.conduct.precommitted(from, m.Vote)
	}
	l.spoke[from].Store(max(l.spoke[from].Load(), min(height, l.position.height)))
	if message == nil || height < l.position.height {
		return
	}
	if m, ok := message.(*consensus.VoteMessage); ok && l.engine != nil && l.engine.holds(m.Vote) {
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
	// Votes of a later round are how the engine learns of it, and they may need their claim.
	_, isVote := in.message.(*consensus.VoteMessage)
	_, isClaim := in.message.(*consensus.VoteSetMaj23Message)
	running := l.engine != nil && at.height > 0
	switch {
	case in.height < at.height || running && in.height > at.height+2:
		return
	case !running || in.height > at.height || in.round > at.round && !isVote && !isClaim:
		if len(sender.early) < maxEarly*len(l.peers) && sender.held+len(in.block) <= maxEarlyBytes {
			sender.early, sender.held = append(sender.early, in), sender.held+len(in.block)
		}
		return
	}
	// The engine follows each name into only two later rounds. So names change with the round, and with each
	// repeat: a member that is stuck may have spent both on rounds whose quorums it will never hear.
	name := p2p.ID(fmt.Sprint(from, "/", at.round, "/", l.repeated.UnixNano()))
	switch {
	case in.message == nil:
	case in.block == nil:
		l.engine.give(in.message, name)
	default:
		l.findMissed(in.block)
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
	s := l.engine.view.Load()
	was, at := l.position, position{s.Height, s.Round, s.Step}
	if at != was {
		l.position, l.since = at, now
	}
	if at.height != was.height {
		l.behind = time.Time{}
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

// chase makes up for messages that were lost or withheld, and reports whether to look again soon.
func (l *Log) chase(now time.Time) (busy bool) {
	if l.engine == nil && now.Sub(l.announced) >= lagAfter {
		l.announced = now
		l.report(everyone, helloPacket, l.chain.height())
	} else if now.Sub(l.announced) >= heartbeat {
		l.announced = now
		l.report(everyone, statusPacket, l.chain.height())
	}
	if l.engine == nil {
		l.catchUp(now)
		return true
	}
	l.remind(now)
	l.seekMissed()
	l.fetchDecided(now)
	behind := l.catchUp(now)
	voting := l.position.step > cstypes.RoundStepNewRound
	// Repeats ignore the tempo, which counts the wait for them: each loss would make the next cost more.
	if voting && min(now.Sub(l.since), now.Sub(l.repeated)) >= stallAfter {
		l.repeated = now
		l.repeat(now)
	}
	return behind || voting
}

// catchUp asks the members that claim to be ahead, one at a time, and reports whether there are any.
// It does not wait for the engine to stand still, since a faulty member can keep that moving.
func (l *Log) catchUp(now time.Time) (behind bool) {
	have := l.have()
	if !slices.ContainsFunc(l.peers, func(p peer) bool { return p.height > have }) {
		l.behind = time.Time{}
		return false
	}
	if l.behind.IsZero() {
		l.behind = now
	}
	lag := l.laden(lagAfter) // The block may be on its way, and a second copy would delay it.
	if now.Sub(l.fetched) < max(lag, l.fetchWait()) {
		return true
	}
	overdue := l.engine == nil || now.Sub(l.behind) >= lag
	for i := range l.peers {
		next := (l.source + 1 + i) % len(l.peers)
		if ahead := l.peers[next].height; ahead > have && overdue || ahead > have+2 {
			l.source, l.fetched = next, now
			l.fetch(now, next)
			break
		}
	}
	return true
}

func (l *Log) fetch(now time.Time, from int) {
	l.peers[from].asked, l.peers[from].after = now, l.have()
	l.report(from, fetchPacket, l.have())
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
		items = append(items, encodeClaimed(votes)...)
	}
	if s.Proposal != nil {
		items = append(items, encode(&consensus.ProposalMessage{Proposal: s.Proposal}))
	}
	l.broadcast(uint64(s.Height-1), items)
	lacks := s.ProposalBlock == nil && s.ProposalBlockParts != nil
	// A committee of one has nobody to ask. Its next round makes another block.
	if lacks && len(l.peers) > 1 && min(now.Sub(l.since), now.Sub(l.lacked)) >= l.laden(stallAfter) {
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
	if l.answers.Wait(protocol.InstantOf(now), strconv.Itoa(to), 0) > 0 {
		return false
	}
	l.bill(now, to, size)
	return true
}

// bill charges a member for a block that it is sent, and reports whether it is now in debt.
func (l *Log) bill(now time.Time, to, size int) bool {
	const lookup = 4 << 10 // Finding a block costs about as much as sending this many bytes.
	return l.answers.Charge(protocol.InstantOf(now), strconv.Itoa(to), size+lookup) > 0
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
		if l.bill(now, to, len(block)) {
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
	for i, data := range p.items {
		if sender.after+uint64(i) < l.have() { // Another member's answer came first.
			continue
		}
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
