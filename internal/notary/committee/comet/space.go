package comet

import (
	"slices"
	"strconv"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// blockRate is the bytes a second that each member may propose, and that the others will propose for it.
	// That is 14,000 receivers' signatures, which take about a third of a core to count.
	blockRate = 2 * maxBlock
	// A smallBlock needs no allowance, so that light members' entries never wait for one.
	smallBlock = 32 << 10
	// A nearBlock is the most that a quick committee's members propose. No one entry can fill it.
	nearBlock = MaxEntry + 64<<10
)

// space shares the log among the members, since each must count all that is in it. A faulty one
// can fill its own blocks with entries that no quota has seen, and give each other
// proposer different entries. It belongs to the engine's goroutine, and to the log's while no engine runs.
type space struct {
	authors flow.Limit // In this member's proposals.
	equal   flow.Limit // The part of that which an author has however busy the others are: 1/n of the rate.
	own     flow.Limit // All the authors together.
	seen    flow.Limit // By proposer's turn. It is more lenient, since blocks may arrive closer together than they were sent.
	paid    []string   // The hashes of the blocks that have been charged to that at this height.
	recent  []string   // The authors of the last blocks, twice as many as there are members.
	size    int        // The most that this member now puts in a block.
	crowded bool       // This member's latest proposal left entries out for want of an allowance.
}

func newSpace(members int) space {
	return space{
		size:    maxBlock,
		authors: flow.Limit{PerSecond: blockRate / members, Burst: maxBlock / 2},
		equal:   flow.Limit{PerSecond: blockRate / members, Burst: maxBlock / 2},
		own:     flow.Limit{PerSecond: blockRate, Burst: 2 * maxBlock},
		seen:    flow.Limit{PerSecond: blockRate, Burst: 4 * maxBlock},
	}
}

// decided notes who made a block.
func (s *space) decided(proposer []byte, members int) {
	s.recent = append(s.recent, string(proposer))
	s.recent = s.recent[max(len(s.recent)-2*members, 0):]
}

// idle reports whether a member has made no block while each could have made two, so that its allowance goes unused.
func (s *space) idle(proposer []byte, members int) bool {
	return len(s.recent) == 2*members && !slices.Contains(s.recent, string(proposer))
}

// weigh returns what an entry costs its author. An author's allowance is 1/n of the rate, as if all n members proposed
// its entries. But some may get no turns, and f of the rest may censor, so those that remain must each give it more.
func (s *space) weigh(members int) func(size int) int {
	carriers := members
	if len(s.recent) >= members {
		last := s.recent[len(s.recent)-members:]
		proposers := len(slices.Compact(slices.Sorted(slices.Values(last))))
		carriers = max(proposers-(members-1)/3, 1)
	}
	return func(size int) int { return size * carriers / members }
}

// fill returns the payload of a block that no honest member will find too large.
// It asks how many members to skip once it knows whether there is a backlog, which f authors alone cannot keep up.
// Their weighed allowances can add up to this member's own, so they get more than an equal part only while that is whole.
func (s *space) fill(now time.Time, from *pool, first int, skip func(backlog bool) uint64) []byte {
	at, room := protocol.InstantOf(now), s.size
	spent, limited := s.own.Wait(at, "", 0) > 0, 0
	if spent {
		room = smallBlock - overhead
	}
	cost, whole := s.weigh(len(from.queues)), s.own.Wait(at, "", s.own.Burst) == 0
	entries := from.pack(first, room, func(author, size int) bool {
		name := strconv.Itoa(author)
		beyond := s.equal.Wait(at, name, 0) > 0
		if s.authors.Wait(at, name, 0) > 0 || beyond && !whole {
			limited++
			return false
		}
		if !beyond {
			s.equal.Charge(at, name, size)
		}
		s.authors.Charge(at, name, cost(size))
		return true
	})
	s.crowded = spent || limited > 0
	block := wire.Encode(&payload{entries, skip(spent || 3*limited >= len(from.queues))})
	if len(block) > smallBlock {
		s.own.Charge(at, "", len(block))
	}
	return block
}

// allow reports whether a proposer may have a vote for a block, and charges it.
func (s *space) allow(now time.Time, proposer, size int) bool {
	return size <= smallBlock || s.seen.Allow(protocol.InstantOf(now), strconv.Itoa(proposer), size)
}

// settle charges a decided block that this member has not voted for. A block needs only f+1 honest votes, so its
// proposer could otherwise spend each member's allowance in turn. A debt does not grow, or one that
// has caught up would refuse honest blocks for long. That is no loophole, since nobody in debt is among the f+1.
func (s *space) settle(now time.Time, proposer int, hash []byte, size int) {
	at, name := protocol.InstantOf(now), strconv.Itoa(proposer)
	if size > smallBlock && !slices.Contains(s.paid, string(hash)) && s.seen.Wait(at, name, 0) == 0 {
		s.seen.Charge(at, name, size)
	}
	s.paid = nil
}
