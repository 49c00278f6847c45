// Package counts adds up the work that a process does: its packets, wake-ups, syncs and so on.
// A noisy machine changes these far less than it changes times, so they show on one machine what a change will cost on many.
// Nothing may decide anything by them.
package counts

import (
	"reflect"
	"sync"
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

type trafficKey struct {
	to      string
	message reflect.Type
}

type trafficCounts struct{ messages, batches atomic.Uint64 }

var traffic sync.Map // Of trafficKey to *trafficCounts.

// Message counts one that is sent to a role.
func Message(to string, message any) { trafficOf(to, message).messages.Add(1) }

// Batch counts one that leaves for the sake of a message.
func Batch(to string, message any) { trafficOf(to, message).batches.Add(1) }

func trafficOf(to string, message any) *trafficCounts {
	if message == nil {
		return new(trafficCounts)
	}
	key := trafficKey{to, reflect.TypeOf(message)}
	found, ok := traffic.Load(key)
	if !ok {
		found, _ = traffic.LoadOrStore(key, new(trafficCounts))
	}
	return found.(*trafficCounts)
}

// Read returns every count since the process began, in no order.
func Read() (work map[string]uint64, sent []Traffic) {
	work = map[string]uint64{"messages": 0}
	for name, c := range counters {
		work[name] = c.Load()
	}
	for k, v := range traffic.Range {
		key, c := k.(trafficKey), v.(*trafficCounts)
		t := Traffic{key.to, key.message.Elem().Name(), c.messages.Load(), c.batches.Load()}
		work["messages"], sent = work["messages"]+t.Messages, append(sent, t)
	}
	return work, sent
}
