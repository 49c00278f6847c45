package comet

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
)

// Members propose in a fixed circular order. A turn that fails costs two crossings of the network even if nobody
// waits for it, and across continents that is most of a second. So a block may have the next height skip a few members.
// Whom to skip is its proposer's own opinion, on which nobody need agree, and a mistake costs only a turn.

const (
	// maxSkip is so small that f faulty proposers, who move the turn on by 3f at most, cannot keep it among themselves.
	maxSkip = 2
	// These are for how long a member is skipped. An honest one now and then misses a vote or a turn, by starting late or
	// being slow, and its entries may be waiting for its own turn. So only bad turns add up: each costs thrice the last.
	badVote   = 2 * time.Second
	badTurn   = 2 * time.Second
	mostBlame = 3 * time.Minute
	// Where a round's votes take over farVotes, a failed round costs most of a second, and a proposer has so long that
	// a stall seldom explains one. There even the first bad turn costs farTurn.
	farVotes = 100 * time.Millisecond
	farTurn  = time.Minute
	// censorship is for a member whose last two blocks each left out what was due. A stall does not explain that, as it does a failed round.
	censorship = time.Minute
	// probation is how long after its blame has ended a member's bad turns are remembered.
	probation = time.Minute
	// heightsKept allows for members that are ahead of this one.
	heightsKept = 4
)

// An opening is who proposes in a height's first round, as a place in the order of turns.
type opening struct {
	height int64
	turn   int
}

// turn is exact for the height after the last block. For others it assumes that nobody is skipped and no round fails.
func (c *chain) turn(height int64, round int32) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := int64(len(c.turns))
	return int((int64(c.opening.turn) + (height-c.opening.height)%n + n + int64(round)) % n)
}

func (c *chain) proposer(height int64, round int32) int { return c.turns[c.turn(height, round)] }

// address is that of a round's proposer.
func (c *chain) address(height int64, round int32) []byte {
	return c.genesis.Validators.Validators[c.turn(height, round)].Address
}

func (c *chain) mostSkipped() int { return min(maxSkip, (len(c.turns)-1)/3) }

// turnOf is a member's place in the order, which is that of their addresses.
func (c *chain) turnOf(address []byte) int {
	return slices.IndexFunc(c.genesis.Validators.Validators, func(v *types.Validator) bool { return string(v.Address) == string(address) })
}

// inTurn reports whether a new block names its round's proposer, and skips only if that round is the first.
// Faulty members can make the round after their own block fail, by keeping that block from a member. If they could
// skip after a failed round, or name its proposer, one such round would do to keep the turn among themselves.
func (c *chain) inTurn(block *types.Block, round int32) bool {
	named := c.turnOf(block.ProposerAddress) == c.turn(block.Height, round)
	return named && (round == 0 || payloadOf(block.Txs.ToSliceOfBytes()).skip == 0)
}

// seconded reports whether more than f members prevoted the proposed block in an earlier round, so that it was in turn once.
func seconded(s *cstypes.RoundState, f int) bool {
	for round := range s.Round {
		other := func(v types.Vote) bool { return !s.ProposalBlock.HashesTo(v.BlockID.Hash) }
		if len(slices.DeleteFunc(s.Votes.Prevotes(round).List(), other)) > f {
			return true
		}
	}
	return false
}

// pass gives the turn to whoever follows a decided block's author and those that it skips.
func (c *chain) pass(block *types.Block) {
	skip := min(payloadOf(block.Txs.ToSliceOfBytes()).skip, uint64(c.mostSkipped()))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opening = opening{block.Height + 1, (c.turnOf(block.ProposerAddress) + 1 + int(skip)) % len(c.turns)}
}

// conduct is for how much longer this member would skip each of the others.
type conduct struct {
	mu      sync.Mutex
	until   []time.Time
	turns   []badTurns
	ignored []bool                // Whether each member's last block left out what was due.
	backed  [][heightsKept]choice // Each member's latest precommits, by height.
	decided choice                // The last block that the engine decided.
	far     atomic.Bool           // Votes take over farVotes.
}

// badTurns is a member's latest bad turn, and what that cost it.
type badTurns struct {
	at   time.Time
	cost time.Duration
}

type choice struct {
	height int64
	block  string
}

func newConduct(members int) *conduct {
	return &conduct{
		until: make([]time.Time, members), turns: make([]badTurns, members),
		ignored: make([]bool, members), backed: make([][heightsKept]choice, members),
	}
}

func (c *conduct) blame(now time.Time, member int, by time.Duration) {
	if until := now.Add(by); until.After(c.until[member]) {
		c.until[member] = until
	}
}

// spoiled notes a bad turn.
func (c *conduct) spoiled(now time.Time, member int) {
	last := &c.turns[member]
	if now.Sub(last.at) > last.cost+probation {
		last.cost = 0
	}
	least := badTurn
	if c.far.Load() {
		least = farTurn
	}
	*last = badTurns{now, min(max(3*last.cost, least), mostBlame)}
	c.blame(now, member, last.cost)
}

// proposed notes whether a member's block left out what was due.
func (c *conduct) proposed(now time.Time, member int, ignored bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ignored && c.ignored[member] {
		c.blame(now, member, censorship)
	}
	c.ignored[member] = ignored
}

func (c *conduct) blamed(now time.Time, member int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.until[member].Sub(now), 0)
}

// precommitted needs no signature checked, since the member speaks only of itself.
func (c *conduct) precommitted(member int, v *types.Vote) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backed[member][v.Height%heightsKept] = choice{v.Height, string(v.BlockID.Hash)}
}

// judge takes a block that the engine has decided, and the proposers that spoiled their turns at its height.
// It also goes over the votes for the block before, which have now had time to come, so
// that most faulty members are known before they have had a turn to spoil.
func (c *conduct) judge(now time.Time, decided choice, spoilers []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, member := range spoilers {
		c.spoiled(now, member)
	}
	for member, backed := range c.backed {
		if last := c.decided; last.height > 0 && backed[last.height%heightsKept] != last {
			c.blame(now, member, badVote)
		}
	}
	c.decided = decided
}

// judge goes over the turns of a height that was decided in some round. A turn is bad if its
// round failed, or if its block took nothing from most of the authors that had entries due.
func (l *Log) judge(block *types.Block, round int32, due []int) {
	var spoilers []int
	for failed := range min(round, int32(len(l.peers))) {
		spoilers = append(spoilers, l.chain.proposer(block.Height, failed))
	}
	served, ignored := 0, 0
	for author, left := range l.pool.due(block.Height) {
		if left < due[author] {
			served++
		} else if left > 0 {
			ignored++
		}
	}
	proposer := l.chain.proposer(block.Height, round)
	censored := ignored > max(served, l.Committee.F()) // Faulty authors may have told only this member.
	if censored {
		spoilers = append(spoilers, proposer)
	}
	// A later round's proposer may be bound to another's block, and in a backlog one may have no allowance left.
	if round == 0 && !l.tempo.busy {
		l.conduct.proposed(time.Now(), proposer, censored)
	}
	l.conduct.far.Store(l.tempo.slowness() > farVotes)
	l.conduct.judge(time.Now(), choice{block.Height, string(block.Hash())}, spoilers)
}

// skip is how many members to pass over after this one's turn. Of those in reach it picks the first with the
// least blame. A backlog needs every proposer's allowance, so then it passes over only those that are absent.
// Faulty members can skip all the honest proposers but one. So one that is short of allowance first looks for a member that has been left out for nothing.
func (l *Log) skip(now time.Time, height int64, round int32, backlog bool) (skip uint64) {
	if round > 0 {
		return 0
	}
	least := time.Duration(math.MaxInt64)
	for i := range int32(l.chain.mostSkipped() + 1) {
		member := l.chain.proposer(height, 1+i)
		blamed := l.conduct.blamed(now, member)
		if l.absent(member, height) {
			continue
		}
		if l.space.crowded && blamed == 0 && l.space.idle(l.chain.address(height, 1+i), len(l.peers)) {
			return uint64(i)
		}
		if backlog {
			blamed = 0
		}
		if blamed < least {
			least, skip = blamed, uint64(i)
		}
	}
	return skip
}

// absent reports whether a member is dead, or too far behind to use its turn.
func (l *Log) absent(member int, height int64) bool {
	return member != l.me && l.spoke[member].Load() < height-1
}
