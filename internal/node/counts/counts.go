// Package counts adds up the work that a process does: its packets, wake-ups, syncs and so on.
// A noisy machine changes these far less than it changes times, so they show on one machine what a change will cost on many.
// Nothing may decide anything by them.
package counts

import (
	"reflect"
	"sync/atomic"
)

// A Counter is one kind of work. Any goroutine may add to it.
type Counter struct{ atomic.Uint64 }

var counters = map[string]*Counter{}

func counter(name string) *Counter {
	counters[name] = new(Counter)
	return counters[name]
}

// The names are those of the admin endpoint and of a benchmark's report.
var (
	Packets   = counter("packets") // Writes to links' sockets.
	BytesSent = counter("bytes_sent")
	Links     = counter("links_opened")
	WakeUps   = counter("wake_ups") // Turns of a node's loop.
	Syncs     = counter("syncs")    // Of logs, stores and folders, but not of a segment's files.
	Entries   = counter("entries")  // Proposed to a ledger's log.
	Blocks    = counter("blocks")   // Of a committee's log.
	Graphs    = counter("graphs")   // Of routes, built by a wallet.
)

// Traffic counts the messages of one type that have gone to one role.
type Traffic struct {
	To       string `json:"to"`
	Type     string `json:"type"`
	Messages uint64 `json:"messages"`
	Batches  uint64 `json:"batches"` // Those that had to leave because of such a message. Each is a packet, unless it is large.
}

type trafficCounts struct {
	to                string
	message           reflect.Type
	messages, batches atomic.Uint64
	next              *trafficCounts
}

// traffic is a table of chains, which only grow. A node wakes with cold caches, and a sync.Map would miss them several times for each message.
var traffic [128]atomic.Pointer[trafficCounts]

// Message counts one that is sent to a role.
func Message(to string, message any) { trafficOf(to, message).messages.Add(1) }

// Batch counts one that leaves for the sake of a message.
func Batch(to string, message any) { trafficOf(to, message).batches.Add(1) }

func trafficOf(to string, message any) *trafficCounts {
	if message == nil {
		return new(trafficCounts)
	}
	t := reflect.TypeOf(message)
	chain := &traffic[(uint64(reflect.ValueOf(t).Pointer())+uint64(len(to)))*0x9e3779b97f4a7c15>>32%uint64(len(traffic))]
	for {
		first := chain.Load()
		for c := first; c != nil; c = c.next {
			if c.message == t && c.to == to {
				return c
			}
		}
		chain.CompareAndSwap(first, &trafficCounts{to: to, message: t, next: first})
	}
}

// Read returns every count since the process began, in no order.
func Read() (work map[string]uint64, sent []Traffic) {
	work = map[string]uint64{"messages": 0}
	for name, c := range counters {
		work[name] = c.Load()
	}
	for i := range traffic {
		for c := traffic[i].Load(); c != nil; c = c.next {
			t := Traffic{c.to, c.message.Elem().Name(), c.messages.Load(), c.batches.Load()}
			work["messages"], sent = work["messages"]+t.Messages, append(sent, t)
		}
	}
	return work, sent
}
