package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// Go collects whenever the heap has doubled. A node's heap is a few megabytes that hardly change, so a busy one would go through
// all of them many times a second. It is given room for about a second's garbage instead. A quiet one would take minutes to
// fill its room, and would keep it for good. It is given less, since a machine may have thousands.
const (
	collectEvery = time.Second
	// A heap that is full of pointers takes long to mark. So a busy node may wait until markEvery, with room for roomPerScanned times those bytes.
	markEvery      = 3 * time.Second
	roomPerScanned = 3
	quietEvery     = 15 * time.Second
	// startTime is how long a node is left to Go's own rule, since its first seconds are a burst of handshakes.
	startTime = 3 * time.Second
	// roomPerThread bounds that room, and so the memory that it costs, up to mostRoom.
	roomPerThread = 96 << 20
	mostRoom      = 512 << 20
	// usualPercent is Go's own, and leastHeap what it takes that of in a smaller heap.
	usualPercent = 100
	leastPercent = 25
	leastHeap    = 4 << 20
	mostGrowth   = 4
	// A node that has needed warmPercent keeps its room for keepWarm, since to touch it all afresh would slow the first seconds of its next load.
	warmPercent = 400
	keepWarm    = 5 * time.Minute
	// smallHeap is the largest that is ever given less than the usual room. A larger one takes too long to collect when work comes suddenly.
	smallHeap = 32 << 20
	// A node is busy once it has made busyGarbage, at briskGarbage a second or more.
	busyGarbage, briskGarbage = 8 << 20, 2 << 20
)

var pacing sync.Once

// paceCollector leaves the collector alone if the operator has set GOGC. The heap is given huge pages once the node is busy.
func paceCollector(small bool) {
	pacing.Do(func() {
		c := &collector{percent: usualPercent, most: min(runtime.GOMAXPROCS(0)*roomPerThread, mostRoom)}
		huge := 2 * c.most
		if small {
			huge = 2 * smallHeap
		}
		c.busy = sync.OnceFunc(reserveHugeHeap(huge))
		if os.Getenv("GOGC") != "" {
			c.busy()
			return
		}
		time.AfterFunc(startTime, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			_, c.allocated = c.readHeap()
			c.last, c.lull = time.Now(), time.AfterFunc(collectEvery, c.look)
			c.awaitNext()
		})
	})
}

type collector struct {
	mu        sync.Mutex
	most      int
	percent   int
	last      time.Time
	warm      time.Time // Until when it keeps its room.
	allocated uint64
	scanned   uint64      // Of the live heap.
	lull      *time.Timer // For a look when there has been no collection.
	brisk     uint64      // The garbage of its present spell of work.
	busy      func()
}

func (c *collector) awaitNext() {
	runtime.AddCleanup(new(*byte), func(c *collector) { c.look(); c.awaitNext() }, c)
}

func (c *collector) readHeap() (live, allocated uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	c.scanned = min(samples[2].Value.Uint64(), samples[0].Value.Uint64())
	return samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

func (c *collector) look() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if live, allocated := c.readHeap(); c.review(time.Now(), live, allocated) {
		if was := debug.SetGCPercent(c.percent); c.percent < usualPercent && was >= 2*c.percent {
			debug.FreeOSMemory() // Go would do that only after the next collection, which may be minutes away.
		}
	}
	if c.brisk >= busyGarbage {
		c.busy()
	}
	switch {
	case c.percent > usualPercent:
		c.lull.Reset(2 * quietEvery)
	case c.percent > leastPercent:
		c.lull.Reset(quietEvery / 3)
	}
}

// review reports whether the percentage has changed. It does so only by much, since that stops every thread.
func (c *collector) review(now time.Time, live, allocated uint64) bool {
	if now.Sub(c.last) < collectEvery && allocated-c.allocated < live*leastPercent/200 {
		return false // The collection was forced, and too little has happened to judge by.
	}
	garbage := func(in time.Duration) float64 {
		return float64(allocated-c.allocated) * float64(in) / float64(max(now.Sub(c.last), 1))
	}
	room := garbage(collectEvery)
	if room > leastHeap {
		room = max(room, min(garbage(markEvery), roomPerScanned*float64(c.scanned)))
	}
	want := int(100 * min(room, float64(c.most)) / float64(max(live, leastHeap)))
	if want < usualPercent {
		want = usualPercent
		if live < smallHeap {
			want = int(min(max(100*garbage(quietEvery)/float64(max(live, 1)), leastPercent), usualPercent))
		}
	}
	if c.brisk += allocated - c.allocated; garbage(time.Second) < briskGarbage {
		c.brisk = 0
	}
	c.last, c.allocated = now, allocated
	// It grows by steps, so that one burst, such as reading the directory, leaves little behind.
	want = min(want, max(mostGrowth*c.percent, usualPercent))
	if want >= warmPercent {
		c.warm = now.Add(keepWarm)
	} else if c.percent >= warmPercent && now.Before(c.warm) && live*uint64(c.percent)/100 <= uint64(c.most) {
		return false
	}
	if want == c.percent || want != usualPercent && want != leastPercent && 3*want > 2*c.percent && 2*want < 3*c.percent {
		return false
	}
	c.percent = want
	return true
}
