package comet

import (
	"strconv"
	"sync"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// Work is charged to the member that causes it before it is done, at these
// estimates of its CPU time. BenchmarkFlood compares them with the truth.
const (
	packetCost = 10 * time.Microsecond
	itemCost   = 10 * time.Microsecond
	byteCost   = 5 * time.Nanosecond // A block is copied and hashed several times.
	checkCost  = 60 * time.Microsecond

	// share is what each member may use in a second: 20 MB, or 1,400 votes. At the fastest
	// pace of blocks an honest one of seven sends 80 votes of its own and passes on some 600, which cost
	// a check only if they are news. It sends 10 MB if it is one of four and all blocks are full.
	share = 100 * time.Millisecond
)

// An inbox holds the packets that wait to be read, and serves their senders in turn.
// What is beyond a sender's share is dropped, which the log treats like any other loss.
type inbox struct {
	mu    sync.Mutex
	queue flow.Queue[arrival]
	limit flow.Limit
}

type arrival struct {
	from int
	data []byte
}

func newInbox() *inbox { return &inbox{limit: flow.Limit{PerSecond: int(share), Burst: int(share)}} }

// add takes a packet, unless it has too many items or its sender cannot pay for decoding it.
func (b *inbox) add(now time.Time, from int, data []byte) bool {
	items := count(data, 2)
	if items > maxItems {
		return false
	}
	name, cost := strconv.Itoa(from), int(packetCost+time.Duration(items)*itemCost+time.Duration(len(data))*byteCost)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.queue.Cost(name)+cost > int(share) || !b.limit.Allow(protocol.InstantOf(now), name, cost) {
		return false
	}
	b.queue.Push(arrival{from, data}, cost, name)
	return true
}

func (b *inbox) next() (arrival, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queue.Pop()
}

// charge reports whether a member can pay for work that decoding has revealed, and puts its turn back if so.
func (b *inbox) charge(now time.Time, from int, cost time.Duration) bool {
	name := strconv.Itoa(from)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.limit.Allow(protocol.InstantOf(now), name, int(cost)) {
		return false
	}
	b.queue.Charge(int(cost), name)
	return true
}
