package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// Go collects whenever the heap has doubled. A node's heap is a few megabytes that hardly change, so a busy one
// would go through all of them many times a second. It is given room for about a second's garbage instead. An idle one gets no more than before.
const (
	collectEvery = time.Second
	// startTime is how long a node is left to Go's own rule, since its first seconds are a burst of handshakes.
	startTime = 3 * time.Second
	// roomPerThread bounds that room, and so the memory that it costs, up to mostRoom.
	roomPerThread = 32 << 20
	mostRoom      = 256 << 20
	// usualPercent is Go's own, and leastHeap what it takes that of in a smaller heap.
	usualPercent = 100
	leastHeap    = 4 << 20
)

// paceCollector leaves the collector alone if the operator has set GOGC.
var paceCollector = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		c := &collector{percent: usualPercent, last: time.Now(), most: min(runtime.GOMAXPROCS(0)*roomPerThread, mostRoom)}
		c.awaitNext()
	}
})

type collector struct {
	most      int
	percent   int
	last      time.Time
	allocated uint64
}

func (c *collector) awaitNext() { runtime.AddCleanup(new(*byte), (*collector).collected, c) }

func (c *collector) collected() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	if c.review(time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
		debug.SetGCPercent(c.percent)
	}
	c.awaitNext()
}

// review follows a collection, and reports whether the percentage has changed. It does so only by much, since that stops every thread.
func (c *collector) review(now time.Time, live, allocated uint64) bool {
	room := min(float64(allocated-c.allocated)*float64(collectEvery)/float64(max(now.Sub(c.last), 1)), float64(c.most))
	c.last, c.allocated = now, allocated
	// It only doubles, so that one burst, such as reading the directory, leaves little behind.
	want := min(max(int(100*room/float64(max(live, leastHeap))), usualPercent), 2*c.percent)
	if want == c.percent || want != usualPercent && 3*want > 2*c.percent && 2*want < 3*c.percent {
		return false
	}
	c.percent = want
	return true
}
