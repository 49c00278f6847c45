package comet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"example.com/relay/internal/node/counts"
)

// The engine's timeouts, before its tempo stretches them. docs/notary.md derives the bound on a verdict from them.
const (
	// blockGap is the least time between blocks. Each costs every member milliseconds of CPU.
	blockGap = 25 * time.Millisecond
	// proposeTimeout covers a proposer that is 60 ms away: it hears of the last block that much later, and its
	// own takes as long to arrive. Two faulty members can use it up three times before an entry is in the log.
	proposeTimeout = 150 * time.Millisecond
	prevoteTimeout = 50 * time.Millisecond
	// precommitTimeout lets the next proposer hear of a lock that was taken just as the others gave
	// up waiting for prevotes: two messages and a sync. Late precommits still decide a block.
	precommitTimeout = 20 * time.Millisecond
	// roundDelta is how much the timeouts grow with each round, and is never stretched. Members wait for
	// each other's timeouts, so long ones in late rounds would pass for slowness and keep themselves long.
	roundDelta = 25 * time.Millisecond
)

// growth is added to each of a round's timeouts. Faulty members can make 2f rounds fail
// however long those are, and would use all the time, so only later rounds get any.
func growth(round int32, f int) time.Duration {
	if int(round) <= 2*f {
		return 0
	}
	return time.Duration(round) * roundDelta
}

// window is how many messages may wait for the engine before the log stops reading packets.
const window = 8

// An engine is one run of CometBFT's state machine. To skip to a later block,
// the log stops it and starts another.
type engine struct {
	log      *Log
	state    *consensus.State
	config   *config.ConsensusConfig
	timer    consensus.TimeoutTicker
	work     chan struct{}
	stats    reflect.Value
	queued   atomic.Int32 // Messages that it has been given, and has not begun on.
	stopping atomic.Bool

	view   atomic.Pointer[cstypes.RoundState] // A copy from its last step, which can be read while it waits for the disk.
	found  atomic.Pointer[found]
	passed map[quorum]bool // At this height. It belongs to the engine's goroutine.
}

type position struct {
	height int64
	round  int32
	step   cstypes.RoundStepType
}

func startEngine(l *Log) (*engine, error) {
	state, commit, err := l.chain.state()
	if err != nil {
		return nil, fmt.Errorf("reading the log's last block: %w", err)
	}
	e := &engine{log: l, work: make(chan struct{}, 1), config: new(config.ConsensusConfig), passed: map[quorum]bool{}}
	blocks, evidence := &blockStore{engine: e, commit: commit}, sm.EmptyEvidencePool{}
	executor := sm.NewBlockExecutor(stateStore{members: state.Validators.Copy()}, cmtlog.NewNopLogger(),
		application{engine: e}, &mempool.NopMempool{}, evidence, blocks)
	e.state = consensus.NewState(e.config, state, executor, blocks, e, evidence)
	e.timer = consensus.NewTimeoutTicker()
	e.state.SetTimeoutTicker(steadied(lasting{e.timer}, e.timer.ScheduleTimeout))
	e.state.SetLogger(logger{cmtlog.NewNopLogger(), l})

	// The engine insists on an event bus. One that has stopped drops events at no cost.
	bus := types.NewEventBus()
	must(errors.Join(bus.Start(), bus.Stop()))
	e.state.SetEventBus(bus)

	journal := openJournal(e)
	votes, err := journal.restore(&e.state.RoundState)
	if err != nil {
		return nil, err
	}
	e.state.SetPrivValidator(journal)
	e.private("wal").Set(reflect.ValueOf(tap{e}))
	e.stats = e.private("statsMsgQueue")
	propose := e.private("decideProposal").Addr().Interface().(*func(int64, int32))
	usual := *propose
	*propose = func(height int64, round int32) {
		e.favourFound(&e.state.RoundState)
		usual(height, round)
	}
	e.stepped()
	if err := e.state.Start(); err != nil {
		return nil, fmt.Errorf("starting the log's engine: %w", err)
	}
	if commit != nil { // It may have fetched that block from a faulty member, which told nobody else.
		l.announce(commit)
	}
	if len(votes) > 0 { // The last is its own, and the power may have failed before that was sent.
		l.send(everyone, consensusPacket, l.chain.height(), encode(votes[len(votes)-1]))
	}
	for _, vote := range votes {
		e.give(vote, "journal")
	}
	go func() {
		e.state.Wait()
		if !e.stopping.Load() && !l.parted.Load() {
			l.Failed(errors.New("the log's engine stopped"))
		}
	}()
	return e, nil
}

// private reaches a field for which CometBFT has no accessor. There are four: the
// write-ahead log, whose place the tap takes, the function that proposes, the timer,
// and a queue of statistics that blocks the engine unless its gossip drains it.
func (e *engine) private(name string) reflect.Value {
	field := reflect.ValueOf(e.state).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// give queues a message for the engine.
func (e *engine) give(message consensus.Message, from p2p.ID) {
	if m, ok := message.(*consensus.VoteSetMaj23Message); ok {
		if s := e.view.Load(); s.Height == m.Height {
			_ = s.Votes.SetPeerMaj23(m.Round, m.Type, from, m.BlockID) // A false claim is only ignored.
		}
		return
	}
	e.queued.Add(1)
	switch m := message.(type) {
	case *consensus.ProposalMessage:
		must(e.state.SetProposal(m.Proposal, from))
	case *consensus.BlockPartMessage:
		must(e.state.AddProposalBlockPart(m.Height, m.Round, m.Part, from))
	case *consensus.VoteMessage:
		sure(e.state.AddVote(m.Vote, from))
	}
}

// holds reports whether the engine has counted a vote, as it has most of those that are passed on.
func (e *engine) holds(vote *types.Vote) bool {
	s := e.view.Load()
	votes := votesAt(s, vote.Round, vote.Type)
	if vote.Height != s.Height || int(vote.ValidatorIndex) >= votes.Size() {
		return false
	}
	held := votes.GetByIndex(vote.ValidatorIndex)
	return held != nil && held.BlockID.Equals(vote.BlockID)
}

func votesAt(s *cstypes.RoundState, round int32, kind cmtproto.SignedMsgType) *types.VoteSet {
	if kind == cmtproto.PrecommitType {
		return s.Votes.Precommits(round)
	}
	return s.Votes.Prevotes(round)
}

// endPrevotes starts the timeout that leads from a quorum of prevotes to the precommit. CometBFT starts it only as it
// adds a prevote in that step, and counts on the member's own when the quorum came first. A member that has lost its
// journal may have none to add, and would wait for good. Precommits need no such help, since they count in any step.
//
// It may also have precommitted, so the timeout is long enough for each of the others to repeat that to it.
func (e *engine) endPrevotes(s *cstypes.RoundState) {
	schedule := e.private("timeoutTicker").MethodByName("ScheduleTimeout")
	timeout := sure(consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_TimeoutInfo{TimeoutInfo: &cmtcons.TimeoutInfo{
		Duration: 2*stallAfter + e.config.Prevote(s.Round), Height: s.Height, Round: s.Round, Step: uint32(cstypes.RoundStepPrevoteWait),
	}}})) // Its type is private.
	schedule.Call([]reflect.Value{reflect.ValueOf(timeout)})
}

// A tap stands where the engine expects its write-ahead log, and so is shown each step
// and each message, on the engine's goroutine. It keeps nothing: see journal.
type tap struct{ *engine }

func (t tap) Write(m consensus.WALMessage) error {
	for t.stats.Len() > 0 {
		t.stats.Recv()
	}
	if _, ok := m.(types.EventDataRoundState); ok {
		t.stepped()
	} else if reflect.TypeOf(m).Name() == "msgInfo" && t.queued.Add(-1) == window-1 { // The type is private.
		t.log.poke()
	}
	return nil
}

// WriteSync is given the member's own proposals and votes, which the journal has already made safe to send.
func (t tap) WriteSync(m consensus.WALMessage) error {
	if own := sure(consensus.WALToProto(m)).GetMsgInfo(); own != nil {
		t.log.send(everyone, consensusPacket, t.log.chain.height(), sure(own.Msg.Marshal()))
	}
	return nil
}

func (tap) SearchForEndHeight(int64, *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	return nil, false, nil
}

func (tap) FlushAndSync() error { return nil }
func (tap) Start() error        { return nil }
func (tap) Stop() error         { return nil }
func (tap) Wait()               {}

func (e *engine) stop() {
	e.stopping.Store(true)
	must(e.state.Stop())
	e.state.Wait()
	must(e.timer.Stop())
}

// A lasting timer is stopped only after its engine. CometBFT would stop it first, and an engine
// that was waiting for room in the timer's queue would then wait for good.
type lasting struct{ consensus.TimeoutTicker }

func (lasting) Stop() error { return nil }

// TxsAvailable is how the engine hears that a height is worth starting.
func (e *engine) TxsAvailable() <-chan struct{} { return e.work }

func (e *engine) wake() {
	select {
	case e.work <- struct{}{}:
	default:
	}
}

// stepped runs on the engine's goroutine after each step.
func (e *engine) stepped() {
	l, s := e.log, &e.state.RoundState
	release(s)
	e.passOn(s)
	switch s.Step {
	case cstypes.RoundStepNewHeight:
		s.Validators = l.chain.validators(l.chain.turn(s.Height, 0))
	case cstypes.RoundStepPrecommit: // What this member has by now will reach the next proposer about as soon as its vote.
		l.pool.expect(s.Height + 1)
	}
	l.tempo.step(time.Now(), s, l.chain.proposer(s.Height, s.Round))
	e.setTimeouts(s)
	if s.Step == cstypes.RoundStepPropose && int(s.Round) > l.Committee.F()+1 {
		slog.Warn("the committee's rounds keep failing", "height", s.Height, "round", s.Round, "timeout", l.proposalWait())
	}
	e.show()
	l.poke()
}

// show renews the view. It runs on the engine's goroutine.
func (e *engine) show() {
	view := e.state.RoundState
	e.view.Store(&view)
}

// setTimeouts sets how long the engine will wait for the rest of this round's votes, and for the next proposer.
func (e *engine) setTimeouts(s *cstypes.RoundState) {
	l, c, f := e.log, e.config, e.log.Committee.F()
	c.TimeoutCommit = l.tempo.gap()
	c.TimeoutPrevote = l.prevoteWait() + growth(s.Round, f)
	c.TimeoutPrecommit = precommitTimeout + growth(s.Round, f)
	if cstypes.RoundStepPropose <= s.Step && s.Step < cstypes.RoundStepPrecommit { // To leave the round now would be to precommit nil.
		c.TimeoutPrecommit = max(precommitTimeout, l.tempo.stragglers()) + growth(s.Round, f)
	}
	next := s.Round
	if s.Step >= cstypes.RoundStepPropose {
		next++
	}
	c.TimeoutPropose = l.proposalWait() + growth(next, f)
	// Extra time is for one that is slow like the rest. Once all have had a turn, none is taken for absent.
	height := s.Height
	if next == 0 { // The last block has only just been decided, and the votes of f honest members may be on their way.
		height--
	}
	if int(next) < len(l.peers) && l.absent(l.chain.proposer(s.Height, next), height) {
		c.TimeoutPropose = proposeTimeout + growth(next, f)
	}
}

// release gives up a lock if a quorum has prevoted something else in a later round that the
// engine has reached. This is CometBFT's own rule, but it looks only as a prevote arrives,
// and so misses a quorum that was complete before it reached that round. Two members
// could then hold different locks, and with f others silent no round would ever succeed.
func release(s *cstypes.RoundState) {
	for round := s.Round; s.LockedBlock != nil && round > s.LockedRound; round-- {
		if block, ok := s.Votes.Prevotes(round).TwoThirdsMajority(); ok && !s.LockedBlock.HashesTo(block.Hash) {
			s.LockedRound, s.LockedBlock, s.LockedBlockParts = -1, nil, nil
		}
	}
}

// The types below are as much of CometBFT's application and stores as its state
// machine calls. Each embeds a nil interface for the rest.

type application struct {
	proxy.AppConnConsensus
	*engine
}

func (a application) PrepareProposal(_ context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	l, now := a.log, time.Now()
	skip := func(backlog bool) uint64 { return l.skip(now, r.Height, a.state.Round, backlog) }
	l.space.size = l.blockSize()
	block := l.space.fill(now, l.pool, int(r.Height%int64(len(l.peers))), skip)
	return &abci.ResponsePrepareProposal{Txs: [][]byte{block}}, nil
}

// ProcessProposal goes by the round's proposer, since a block's header may name another.
func (a application) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	proposer := a.log.chain.turn(r.Height, a.state.Round)
	inTurn := a.log.chain.inTurn(a.state.ProposalBlock, a.state.Round) || seconded(&a.state.RoundState, a.log.Committee.F())
	if !inTurn || len(r.Txs) != 1 || !a.log.space.allow(time.Now(), proposer, len(r.Txs[0])) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	a.log.space.paid = append(a.log.space.paid, string(r.Hash))
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (application) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	counts.Blocks.Add(1)
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}}, nil
}

func (application) Commit(context.Context) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, nil
}

type stateStore struct {
	sm.Store
	members *types.ValidatorSet
}

func (s stateStore) LoadValidators(int64) (*types.ValidatorSet, error)                { return s.members, nil }
func (stateStore) Save(sm.State) error                                                { return nil }
func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

type blockStore struct {
	sm.BlockStore
	*engine
	commit *types.Commit // Of the block that the engine started from.
}

func (b *blockStore) Height() int64                        { return int64(b.log.chain.height()) }
func (b *blockStore) LoadSeenCommit(int64) *types.Commit   { return b.commit }
func (b *blockStore) LoadBlockMeta(int64) *types.BlockMeta { return &types.BlockMeta{} }

func (b *blockStore) SaveBlock(block *types.Block, _ *types.PartSet, commit *types.Commit) {
	b.show() // A block that comes after its precommits makes no step, and the log would think that it is still missing.
	due := b.log.pool.due(block.Height)
	b.log.tempo.busy = b.log.backlogged()
	b.log.pool.remove(payloadOf(block.Txs.ToSliceOfBytes()).entries)
	b.log.judge(block, commit.Round, due)
	b.log.space.decided(block.ProposerAddress, len(b.log.peers))
	b.log.keepBlock(block, commit)
	b.log.announce(commit)
}

// keepBlock encodes it afresh: a liar may have padded it, until too large to pass on.
func (l *Log) keepBlock(block *types.Block, commit *types.Commit) {
	d := decided{sure(sure(block.ToProto()).Marshal()), sure(commit.ToProto().Marshal())}
	if l.started && len(block.Txs) == 1 { // What it fetches as it starts is old.
		l.space.settle(time.Now(), l.chain.turnOf(block.ProposerAddress), block.Hash(), len(block.Txs[0]))
	}
	l.chain.pass(block)
	l.chain.save(uint64(block.Height), d)
	l.poke()
}

// logger passes on the engine's last words. Its other errors are about what peers sent.
// Only those words tell a fork from a bug: the engine panics when a quorum votes for a block of another branch.
type logger struct {
	cmtlog.Logger
	log *Log
}

func (l logger) Error(message string, fields ...any) {
	if !strings.HasPrefix(message, "CONSENSUS FAILURE") {
		slog.Debug(message, fields...)
		return
	}
	slog.Error(message, fields...)
	if strings.Contains(fmt.Sprint(fields...), "invalid block: wrong Block.Header.LastBlockID") {
		l.log.parted.Store(true)
		l.log.poke()
	}
}
