package comet

import (
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/internal/wire"
)

const (
	// A member that has not moved for lagAfter asks for blocks, if anyone claims
	// to have more. After stallAfter it repeats what it knows of its height.
	lagAfter   = 100 * time.Millisecond
	stallAfter = 300 * time.Millisecond
	// maxFed bounds the bytes that one member can give the engine in one step,
	// and those kept for a later round or height.
	maxFed = 4 << 20
	// A reply to a fetch stops after this many bytes or blocks.
	maxFetchBytes  = 1 << 20
	maxFetchBlocks = 64
	maxFetchWait   = time.Second // Before another member is asked.
)

type kind uint8

const (
	statusPacket    kind = iota
	helloPacket          // A status that asks for one in return.
	consensusPacket      // Each item is a proposal, a part of a block, a vote or a claim of a quorum.
	fetchPacket          // Asks for the blocks after Height.
	blocksPacket         // Each item is a decided block. None means that they were pruned.
	lackPacket           // Asks for the block that is being voted on.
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

// A peer is what is known of another member.
type peer struct {
	heard  bool
	height uint64
	level  bool // Since this member started, it has been as far as that one said it was.
	fed    int
	early  [][]byte // Its messages for a round or height that the engine has not reached.
	held   int      // Their size.
	block  assembly
	served time.Time
	lent   position  // The last round whose block it asked for, and got.
	asked  time.Time // For blocks. Zero once it has answered.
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
			l.feed(from, item)
		}
	case fetchPacket:
		l.serve(now, from, p.height)
	case blocksPacket:
		l.adopt(now, from, p)
	case lackPacket:
		l.lend(from, p.height)
	}
}

// feed gives the engine a message, or keeps it if the engine would drop it as early.
func (l *Log) feed(from int, item []byte) {
	message, height, round := decode(item)
	at, sender, cost := l.position, &l.peers[from], len(item)+overhead*16
	if _, ok := message.(*consensus.ProposalMessage); ok && l.chain.proposer(height, round) == from {
		l.suspects[from].Store(false)
	}
	l.spoke[from].Store(max(l.spoke[from].Load(), min(height, at.height)))
	_, isVote := message.(*consensus.VoteMessage) // Votes of a later round are how the engine learns of it.
	running := l.engine != nil && at.height > 0
	switch {
	case message == nil || height < at.height || running && height > at.height+2:
		return
	case !running || height > at.height || round > at.round && !isVote:
		if sender.held+cost <= maxFed {
			sender.early, sender.held = append(sender.early, item), sender.held+cost
		}
		return
	}
	mark := fingerprint(item) + uint64(from)
	if l.seen[mark] || sender.fed+cost > maxFed {
		return
	}
	l.seen[mark], sender.fed = true, sender.fed+cost
	// The engine follows each name into only two later rounds, so names change with the round.
	name, state := p2p.ID(fmt.Sprint(from, "/", at.round)), l.engine.state
	switch m := message.(type) {
	case *consensus.ProposalMessage:
		_ = state.SetProposal(m.Proposal, name) // These only queue the message.
	case *consensus.BlockPartMessage:
		if whole := sender.block.add(m.Part); whole != nil {
			for _, part := range l.chain.canonical(whole) {
				_ = state.AddProposalBlockPart(m.Height, m.Round, part, name)
			}
		}
	case *consensus.VoteMessage:
		_, _ = state.AddVote(m.Vote, name)
	case *consensus.VoteSetMaj23Message:
		if s := state.GetRoundState(); s.Height == m.Height {
			_ = s.Votes.SetPeerMaj23(m.Round, m.Type, name, m.BlockID) // A false claim is only ignored.
		}
	}
	if at.step <= cstypes.RoundStepNewRound {
		l.engine.wake()
	}
}

func decode(item []byte) (message consensus.Message, height int64, round int32) {
	var raw cmtcons.Message
	if len(item) > 2*int(types.BlockPartSizeBytes) || raw.Unmarshal(item) != nil {
		return nil, 0, 0
	}
	inner, err := raw.Unwrap()
	if err == nil {
		message, err = consensus.MsgFromProto(inner)
	}
	switch m := message.(type) {
	case *consensus.ProposalMessage:
		height, round = m.Proposal.Height, m.Proposal.Round
	case *consensus.BlockPartMessage:
		height, round = m.Height, m.Round
	case *consensus.VoteMessage:
		height, round = m.Vote.Height, m.Vote.Round
	case *consensus.VoteSetMaj23Message:
		height, round = m.Height, m.Round
	}
	if err != nil || height < 1 || height > 1<<60 {
		return nil, 0, 0
	}
	return message, height, round
}

func encode(m consensus.Message) []byte {
	return sure(sure(consensus.MsgToProto(m)).(p2p.Wrapper).Wrap().(*cmtcons.Message).Marshal())
}

// follow notices that the engine has moved, and gives it what it is now ready for.
func (l *Log) follow(now time.Time) {
	if l.engine == nil {
		return
	}
	was, at := l.position, *l.engine.position.Load()
	if at != was {
		l.position, l.since = at, now
		clear(l.seen)
		for i := range l.peers {
			l.peers[i].fed = 0
		}
	}
	if at.height != was.height || at.round != was.round {
		for i := range l.peers {
			early := l.peers[i].early
			l.peers[i].early, l.peers[i].held = nil, 0
			for _, item := range early {
				l.feed(i, item)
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
		if (l.engine == nil || still >= lag || ahead > have+2) && now.Sub(l.fetched) >= max(lag, l.fetchWait) {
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
	rounds := []int32{s.LockedRound, s.ValidRound, s.Round - 1, s.Round}
	slices.Sort(rounds)
	for _, round := range slices.Compact(rounds) {
		for _, votes := range []*types.VoteSet{s.Votes.Prevotes(round), s.Votes.Precommits(round)} {
			// The claim lets a receiver count a vote whose author told it something else.
			if block, ok := votes.TwoThirdsMajority(); ok {
				claim := consensus.VoteSetMaj23Message{Height: s.Height, Round: round, BlockID: block}
				claim.Type = cmtproto.SignedMsgType(votes.Type())
				items = append(items, encode(&claim))
			}
			for i := range int32(votes.Size()) { // Unlike List, GetByIndex takes the set's lock.
				if vote := votes.GetByIndex(i); vote != nil {
					items = append(items, encode(&consensus.VoteMessage{Vote: vote}))
				}
			}
		}
	}
	if s.Proposal != nil {
		items = append(items, encode(&consensus.ProposalMessage{Proposal: s.Proposal}))
	}
	l.send(everyone, consensusPacket, uint64(s.Height-1), items...)
	if s.ProposalBlock == nil && s.ProposalBlockParts != nil && min(now.Sub(l.since), now.Sub(l.lacked)) >= l.laden(stallAfter) {
		l.lacked = now
		l.lender = (l.lender + 1) % (len(l.peers) - 1)
		l.send((l.me+1+l.lender)%len(l.peers), lackPacket, uint64(s.Height-1))
	}
}

// lend sends a member the block that is being voted on, once in a round.
func (l *Log) lend(to int, after uint64) {
	if l.engine == nil {
		return
	}
	s := l.engine.state.GetRoundState()
	round := position{height: s.Height, round: s.Round}
	if s.ProposalBlock == nil || uint64(s.Height-1) != after || l.peers[to].lent == round {
		return
	}
	l.peers[to].lent = round
	var items [][]byte
	for i := range int(s.ProposalBlockParts.Total()) {
		part := consensus.BlockPartMessage{Height: s.Height, Round: s.Round, Part: s.ProposalBlockParts.GetPart(i)}
		items = append(items, encode(&part))
	}
	l.send(to, consensusPacket, after, items...)
}

func (l *Log) serve(now time.Time, to int, after uint64) {
	last := l.chain.height()
	if after >= last || now.Sub(l.peers[to].served) < time.Millisecond {
		return
	}
	l.peers[to].served = now
	var blocks [][]byte
	for size := 0; after < last && size < maxFetchBytes && len(blocks) < maxFetchBlocks; after++ {
		block := l.chain.load(after + 1)
		if block == nil {
			break
		}
		blocks, size = append(blocks, block), size+len(block)
	}
	l.send(to, blocksPacket, last, blocks...)
}

// adopt takes blocks that were decided without this member. A late answer is as
// good as any, and slows the asking: more answers would only make each other later.
func (l *Log) adopt(now time.Time, from int, p packet) {
	sender := &l.peers[from]
	if sender.asked.IsZero() || len(p.items) > maxFetchBlocks {
		return
	}
	l.fetchWait, sender.asked = min(2*now.Sub(sender.asked), maxFetchWait), time.Time{}
	if len(p.items) == 0 {
		l.Pruned()
	}
	for _, data := range p.items {
		block, commit, err := l.chain.verify(data)
		if err != nil {
			return
		}
		if uint64(block.Height) == l.have()+1 {
			l.stopEngine() // Which may just have decided this very block.
		}
		if uint64(block.Height) == l.have()+1 {
			l.keepBlock(block, commit)
			l.fetched = time.Time{}
		}
	}
}
