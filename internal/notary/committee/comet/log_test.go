package comet

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A committee is some logs joined in memory. It fails the test if two ever differ.
type committee struct {
	t          testing.TB
	generation uint64
	keys       []protocol.PrivateKey
	disks      []*memstore.Store
	stops      []func()

	mu     sync.Mutex
	logs   []*Log
	blocks map[uint64]string
	has    []map[string]bool // The entries that each member has been given.
	lose   func(from, to int, packet []byte) bool
	parted chan int // If set, it is sent each member that parts from the rest.

	offered int // Members take turns at being the author.
}

func newCommittee(t testing.TB) *committee { return newGeneration(t, 4, 0) }

func newGeneration(t testing.TB, members int, generation uint64) *committee {
	c := &committee{t: t, generation: generation, blocks: map[uint64]string{}, logs: make([]*Log, members), stops: make([]func(), members)}
	for i := range c.logs {
		c.keys = append(c.keys, protocol.KeyFromSeed(sha256.Sum256([]byte{byte(i)})))
		c.disks, c.has = append(c.disks, memstore.New()), append(c.has, map[string]bool{})
	}
	slices.SortFunc(c.keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	for i := range c.logs {
		c.start(i)
	}
	return c
}

// seatOf makes a spare log, if there is one, the twin of the last member.
func (c *committee) seatOf(log int) int { return min(log, len(c.keys)-1) }

func (c *committee) start(i int) {
	config := Config{Key: c.keys[c.seatOf(i)], Store: c.disks[i], Pruned: func() {}, Failed: func(err error) { c.t.Error(err) }}
	for _, key := range c.keys {
		config.Committee.Members = append(config.Committee.Members, firms.Member(key.Public()))
	}
	config.Committee.Founded = protocol.Instant(c.generation)
	config.Parted = func() {
		select {
		case c.parted <- i:
		default:
			c.t.Errorf("member %d has parted from the rest", i)
		}
	}
	var log *Log
	config.Send = func(to int, packet []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for j, other := range c.logs {
			addressed := j != i && to == c.seatOf(j)
			if addressed && c.logs[i] == log && other != nil && (c.lose == nil || !c.lose(i, j, packet)) {
				other.Receive(c.seatOf(i), packet)
			}
		}
	}
	config.Deliver = func(height uint64, entries [][]byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.logs[i] != log {
			return
		}
		block := fmt.Sprintf("%q", entries)
		if before, ok := c.blocks[height]; ok && before != block {
			c.t.Errorf("height %d is both %s and %s", height, before, block)
		}
		c.blocks[height] = block
		for _, entry := range entries {
			c.has[i][string(entry)] = true
		}
	}
	log = New(config)
	c.mu.Lock()
	c.logs[i], c.has[i] = log, map[string]bool{}
	c.mu.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { log.Run(ctx) })
	c.stops[i] = func() { cancel(); running.Wait() }
	c.t.Cleanup(c.stops[i])
}

// cut takes the power from some members at one instant.
func (c *committee) cut(members ...int) {
	c.mu.Lock()
	for _, i := range members {
		c.logs[i], c.disks[i] = nil, c.disks[i].Synced()
	}
	c.mu.Unlock()
	for _, i := range members {
		c.stops[i]()
	}
}

func (c *committee) offer(entry string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offered++
	for _, log := range c.logs {
		if log != nil {
			log.Offer(c.offered%len(c.keys), []byte(entry))
		}
	}
}

// commit waits until every running member has been given an entry.
func (c *committee) commit(entry string) {
	c.t.Helper()
	c.offer(entry)
	for start, i := time.Now(), 0; i < len(c.logs); time.Sleep(time.Millisecond) {
		c.mu.Lock()
		if c.logs[i] == nil || c.has[i][entry] {
			i++
		}
		c.mu.Unlock()
		if time.Since(start) > 2*time.Minute {
			c.t.Fatalf("member %d never got %q", i, entry)
		}
	}
}

func (c *committee) setLoss(lose func(from, to int, packet []byte) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lose = lose
}

func TestPowerCutsInMidHeightChangeNoBlock(t *testing.T) {
	slow.Test(t)
	c := newCommittee(t)
	for i := range 30 {
		c.commit(fmt.Sprint("before ", i))
		c.offer(fmt.Sprint("during ", i))
		time.Sleep(blockGap - 5*time.Millisecond + time.Duration(i)*400*time.Microsecond)
		c.cut(0, 1, 2, 3)
		for member := range c.logs {
			c.start(member)
		}
	}
	c.commit("after")
}

// Only member 0 hears the precommits, so only it learns that the block is
// decided. It never returns. The others must remember that they were locked.
func TestLocksOutliveAPowerCut(t *testing.T) {
	c := newCommittee(t)
	c.commit("first")
	c.setLoss(func(_, to int, data []byte) bool {
		var p packet
		must(wire.Decode(data, &p))
		return to != 0 && (p.kind == blocksPacket || slices.ContainsFunc(p.items, isPrecommit))
	})
	c.offer("known to one")
	for known := false; !known; time.Sleep(time.Millisecond) {
		c.mu.Lock()
		known = c.has[0]["known to one"]
		c.mu.Unlock()
	}
	c.cut(0, 1, 2, 3)
	c.setLoss(nil)
	for member := 1; member < 4; member++ {
		c.start(member)
	}
	c.commit("next")
}

// Two committees with the same keys stand for two branches. A member of one is given its disk from the other.
func TestAMemberOnAnotherBranchPartsAndDoesNotFail(t *testing.T) {
	c, other := newCommittee(t), newCommittee(t)
	height := func(c *committee) uint64 { return c.logs[0].chain.height() }
	c.commit("this branch")
	other.commit("the other")
	for i := 0; height(c) != height(other); i++ {
		if height(c) < height(other) {
			c.commit(fmt.Sprint(i))
		} else {
			other.commit(fmt.Sprint(i))
		}
	}
	other.stops[0]()
	c.cut(0)
	c.setLoss(func(_, to int, data []byte) bool { // So it meets the next block in a vote.
		var p packet
		must(wire.Decode(data, &p))
		return to == 0 && p.kind == blocksPacket
	})
	c.mu.Lock()
	clear(c.blocks)
	c.disks[0], c.parted = other.disks[0], make(chan int, 1)
	c.mu.Unlock()
	c.start(0)
	c.offer("next")
	select {
	case member := <-c.parted:
		if member != 0 {
			t.Errorf("member %d has parted", member)
		}
	case <-time.After(20 * time.Second):
		t.Error("it has not parted")
	}
}

func isPrecommit(item []byte) bool {
	m, _, _ := decode(item)
	vote, ok := m.(*consensus.VoteMessage)
	return ok && vote.Vote.Type == cmtproto.PrecommitType
}

// Two logs share one key, and each talks to some of the others. To those, that
// is a member who proposes and votes both ways.
func TestAnEquivocatorSplitsNobody(t *testing.T) {
	c := newCommittee(t)
	c.mu.Lock()
	c.logs, c.has = append(c.logs, nil), append(c.has, nil)
	c.mu.Unlock()
	c.disks, c.stops = append(c.disks, memstore.New()), append(c.stops, nil)
	c.setLoss(func(from, to int, _ []byte) bool {
		pair := [2]int{min(from, to), max(from, to)}
		return pair == [2]int{2, 3} || pair == [2]int{0, 4} || pair == [2]int{3, 4}
	})
	c.start(4)
	for i := range 16 {
		for twin := 3; twin <= 4; twin++ {
			c.logs[twin].Offer(3, fmt.Append(nil, "twin ", twin, " says ", i))
		}
		c.commit(fmt.Sprint(i))
	}
}

func TestLostPacketsOnlyCostTime(t *testing.T) {
	slow.Medium(t)
	c, random := newCommittee(t), rand.New(rand.NewPCG(1, 2))
	c.setLoss(func(int, int, []byte) bool { return random.IntN(4) == 0 })
	for i := range 8 {
		c.commit(fmt.Sprint(i))
	}
}

func TestAnIdleLogMakesNoBlocks(t *testing.T) {
	slow.Medium(t)
	c := newCommittee(t)
	c.commit("only")
	time.Sleep(4 * proposeTimeout)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.blocks) > 3 { // The engine always makes its first, and may race to one more.
		t.Errorf("%d blocks", len(c.blocks))
	}
}

// FuzzPacket has one member send the others anything, with real packets as the seeds.
func FuzzPacket(f *testing.F) {
	seed := newGeneration(f, 4, 1) // Or the seeds would hold honest members' votes for other blocks.
	seen := map[[2]int][]byte{}
	seed.setLoss(func(_, _ int, data []byte) bool {
		seen[[2]int{int(data[0]), len(data) / 32}] = data
		return false
	})
	seed.commit("one")
	seed.cut(3)
	seed.commit("two")
	seed.start(3)
	seed.commit("three")
	seed.cut(0, 1, 2, 3)
	for _, data := range seen {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCommittee(t)
		for _, entry := range []string{"a", "b"} {
			for _, log := range c.logs {
				log.Receive(0, data)
			}
			c.commit(entry)
		}
	})
}

// A member that is behind is often swamped too, and hears every answer late.
func TestLateBlocksAreStillTaken(t *testing.T) {
	slow.Medium(t)
	c := newCommittee(t)
	c.cut(3)
	for i := range 5 {
		c.commit(fmt.Sprint(i))
	}
	c.setLoss(func(from, to int, packet []byte) bool {
		if log := c.logs[to]; to == 3 {
			time.AfterFunc(lagAfter*7/4, func() { log.Receive(from, packet) })
		}
		return to == 3
	})
	c.start(3)
	c.commit("4")
}
