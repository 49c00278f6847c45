package ledgerclient

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// Claims, and the news that calls for them, go past the window, and a thief can have them all come at once. So a connector must
// take on no more than its line carries. A quiet line shows nothing of that, so it is sent echoes with padding, which comes back.

const (
	// leastPadding is where each series of echoes begins. The next is four times as large, if the last was back in time.
	leastPadding = 4 << 10
	// firstWanted is what is proven in advance, for the sake of a first batch.
	firstWanted = 128 << 10
	// unmeasured is the rate that is assumed until the first answer, in bytes a second. It is 56 kbit/s.
	unmeasured = 7000
	// leastTrip keeps a few bytes that cross at once from proving any rate.
	leastTrip = 10 * time.Millisecond
	// gaugeEvery is the least pause between two series, and gaugeLasts how long the next may begin where the last left off.
	gaugeEvery = time.Second
	gaugeLasts = 3 * gaugeEvery
	// fullLine is the most that a claim can find in a slow line: its window, and the largest request.
	fullLine = flow.LeastWindow + protocol.MaxHops*protocol.MaxLetter
	// gaugeNumbers is above every place in the window, whose echoes share the link.
	gaugeNumbers = 1 << 62
)

// A gauge measures a line. A rate that has been proven stands until two series in a row end in a late echo.
type gauge struct {
	rate   float64 // In bytes a second, each way.
	late   float64 // What the last series showed, if it ended so.
	wanted int     // The most that has been asked for since the last series.
	known  bool    // A series has ended.

	number  uint64           // Of the last echo,
	padding int              // its size,
	at      protocol.Instant // and when it was sent, or else answered.
	awaited bool
	pause   time.Duration // Before the next.
}

// Measure has the client find out what its line carries, once the stream is live.
func (c *Client) Measure() { c.gauge.wanted = max(c.gauge.wanted, firstWanted) }

// Measured reports whether Carries is more than a first guess, which soon grows.
func (c *Client) Measured() bool { return c.gauge.known }

// Carries is how many bytes of claims, or of their news, the line carries in half of a time. The rest of that is for the ledgers.
// The caller says how many it would like, and that is then measured unless it is only a few.
func (c *Client) Carries(within time.Duration, wanted int) int {
	g, rate := &c.gauge, c.gauge.rate
	if rate == 0 {
		rate = unmeasured
	}
	bytes := max(int(rate*within.Seconds())-fullLine, 0) / 2
	if wanted > min(leastPadding, bytes/2) {
		g.wanted = max(g.wanted, wanted)
	}
	return bytes
}

// goal is the padding that proves what is wanted: a line that returns it in time carries four times as much in under two seconds.
func (g *gauge) goal() int { return min(max(g.wanted/4, leastPadding), node.MaxPadding) }

func (c *Client) measureIfDue(now protocol.Instant) {
	g := &c.gauge
	if g.wanted == 0 || g.awaited || !c.live {
		return
	}
	age := now.Sub(g.at).Abs()
	if age < g.pause {
		c.out.WakeAt(now.Add(g.pause - age))
		return
	}
	if age > gaugeLasts {
		g.padding = 0 // The line may be slow by now, and a claim would wait behind a large echo.
	}
	g.number, g.padding = max(g.number, gaugeNumbers)+1, min(max(4*g.padding, leastPadding), g.goal())
	g.at, g.awaited = now, true
	c.out.Send(c.leader, &protocol.Echo{Number: g.number, Padding: make([]byte, g.padding)})
}

// hear takes the leader's answer to an echo.
func (g *gauge) hear(now protocol.Instant, m *protocol.Echo, w *flow.Window) {
	if !g.awaited || m.Number != g.number {
		return
	}
	trip := max(now.Sub(g.at).Abs()-w.Lag, leastTrip)
	shown := float64(g.padding) / trip.Seconds()
	g.at, g.awaited, g.pause = now, false, max(gaugeEvery, 2*trip)
	switch {
	case trip <= flow.QueueTime+w.Trip:
		g.rate = max(g.rate, shown)
		if g.padding < g.goal() {
			g.pause = 0
			return
		}
		g.late = 0
	case g.late == 0: // Either end may have paused.
		g.rate, g.late, g.padding, g.pause = max(g.rate, shown), shown, 0, 0
		return
	default:
		g.rate, g.late, g.padding = max(g.late, shown), shown, 0
	}
	g.wanted, g.known = 0, true
}
