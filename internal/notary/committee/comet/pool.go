package comet

import (
	"hash/maphash"
	"slices"
	"sync"
)

const (
	// MaxEntry is the largest entry that the log takes.
	MaxEntry = 512 << 10
	// maxBlock bounds the entries in a block, and maxPooled those of one member that wait for one.
	maxBlock  = 1 << 20
	maxPooled = 8 << 20
	// maxEntries bounds the number in a block, since each has a signature to check.
	maxEntries = 512
	// overhead is added to every size that is counted against a bound, so that tiny things count too.
	overhead = 128
	// remembered is how many committed entries are still recognised if they arrive late.
	remembered = 4096
)

var seed = maphash.MakeSeed()

func fingerprint(data []byte) uint64 { return maphash.Bytes(seed, data) }

// A pool holds the entries that wait for a block, in one queue for each member.
type pool struct {
	mu         sync.Mutex
	queues     [][]pooled
	sizes      []int
	known, old map[uint64]bool // Committed lately, and a little before that.
}

type pooled struct {
	print uint64
	entry []byte
	due   int64 // The height by which any proposer should have it. Zero until that is known.
}

func (e pooled) size() int { return len(e.entry) + overhead }

func newPool(members int) *pool {
	return &pool{queues: make([][]pooled, members), sizes: make([]int, members), known: map[uint64]bool{}}
}

func (p *pool) add(member int, entry []byte) bool {
	e := pooled{print: fingerprint(entry), entry: entry}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(entry) > MaxEntry || p.sizes[member] > maxPooled || p.known[e.print] || p.old[e.print] {
		return false
	}
	p.queues[member] = append(p.queues[member], e)
	p.sizes[member] += e.size()
	return true
}

func (p *pool) empty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Max(p.sizes) == 0
}

// expect says that the entries so far should reach whoever proposes at some height.
func (p *pool) expect(height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, queue := range p.queues {
		for i := len(queue) - 1; i >= 0 && queue[i].due == 0; i-- {
			queue[i].due = height
		}
	}
}

// due counts each member's entries that are expected at a height. Older ones
// do not count, since they may have been lost on their way to the others.
func (p *pool) due(height int64) []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	due := make([]int, len(p.queues))
	for member, queue := range p.queues {
		for _, e := range queue {
			if e.due == height {
				due[member]++
			}
		}
	}
	return due
}

// fullness is how much of a block is waiting, from 0 to 1. It goes by this member's
// queue or the (f+1)-th longest, so that faulty members cannot raise it.
func (p *pool) fullness(me int) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	sorted := slices.Sorted(slices.Values(p.sizes))
	return min(float64(len(sorted)*max(p.sizes[me], sorted[len(sorted)*2/3]))/maxBlock, 1)
}

// pack fills a block of some size. The turn goes to the member with the fewest bytes in it so
// far, so that none can crowd out the others, with many entries or with large ones.
func (p *pool) pack(first, room int, allow func(member, size int) bool) (entries [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	left, taken := slices.Clone(p.queues), make([]int, len(p.queues))
	for len(entries) < maxEntries {
		next := -1
		for i := range left {
			member := (first + i) % len(left)
			if len(left[member]) > 0 && left[member][0].size() <= room && (next < 0 || taken[member] < taken[next]) {
				next = member
			}
		}
		if next < 0 {
			break
		}
		e := left[next][0]
		if !allow(next, e.size()) {
			left[next] = nil
			continue
		}
		entries, left[next] = append(entries, e.entry), left[next][1:]
		room, taken[next] = room-e.size(), taken[next]+e.size()
	}
	return entries
}

func (p *pool) remove(committed [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.known) > remembered {
		p.known, p.old = map[uint64]bool{}, p.known
	}
	for _, entry := range committed {
		p.known[fingerprint(entry)] = true
	}
	for member, queue := range p.queues {
		p.queues[member] = slices.DeleteFunc(queue, func(e pooled) bool {
			if p.known[e.print] {
				p.sizes[member] -= e.size()
			}
			return p.known[e.print]
		})
	}
}
