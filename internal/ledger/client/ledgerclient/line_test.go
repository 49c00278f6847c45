package ledgerclient

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	usualGap = 7750 * time.Millisecond // How long a connector has to claim, at the usual bounds.
	round    = 20 * time.Millisecond
)

// A wired client has a model of its line, and of the leader at the far end. The line is one queue with no limit, for all connections.
type wired struct {
	*Client
	now protocol.Instant

	kbits    int           // Zero for a line that takes no time.
	distance time.Duration // The round trip.
	bunch    time.Duration // Answers come back only this often.
	flooded  bool          // The leader reads only one of our messages in each round.
	refusal  protocol.Refusal
	silent   bool // It answers no request.

	free    protocol.Instant // When the line will have carried all that it has.
	line    []carried
	unread  [2][]wire.Value // By the second connection, and by the first.
	answers []carried
	read    map[wire.Value]protocol.Instant // When the body of each request first was.
	reads   int
	longest time.Duration // That the line has needed for all that was in it.
	doubled bool          // The second connection has been used.
}

type carried struct {
	node.Envelope
	arrives protocol.Instant
}

func newWired(replicas int) *wired {
	ledger := &config.Ledger{Replicas: []string{"L/0", "L/1", "L/2"}[:replicas], MessageMS: 100}
	w := &wired{Client: New(ledger, new(node.Outbox)), now: 1e15, bunch: round, read: map[wire.Value]protocol.Instant{}}
	w.KeepClear()
	w.Step(w.now, "L/0", &protocol.Leading{Term: 1})
	w.run(round)
	return w
}

func (w *wired) run(d time.Duration) {
	for range d / round {
		w.Ready(w.now)
		for _, e := range w.out.Take().Send {
			w.free, w.doubled = max(w.free, w.now), w.doubled || e.Ahead
			if w.kbits > 0 {
				w.free = w.free.Add(time.Duration(len(wire.EncodeMessage(e.Message))+4) * 8 * time.Millisecond / time.Duration(w.kbits))
			}
			w.line = append(w.line, carried{e, w.free.Add(w.distance / 2)})
		}
		w.longest = max(w.longest, w.free.Sub(w.now))
		w.now = w.now.Add(round)
		w.arrive()
		for len(w.answers) > 0 && w.answers[0].arrives <= w.now && w.now.Sub(0)%w.bunch < round {
			m := w.answers[0].Message
			w.answers = w.answers[1:]
			w.Step(w.now, "L/0", m)
		}
	}
}

func (w *wired) arrive() {
	for ; len(w.line) > 0 && w.line[0].arrives <= w.now; w.line = w.line[1:] {
		if e := w.line[0]; e.Ahead {
			w.unread[0] = append(w.unread[0], e.Message)
		} else if e.To == "L/0" {
			w.unread[1] = append(w.unread[1], e.Message)
		}
	}
	for i := range w.unread {
		for len(w.unread[i]) > 0 {
			w.take(w.unread[i][0])
			w.unread[i] = w.unread[i][1:]
			if w.flooded {
				return
			}
		}
	}
}

func (w *wired) take(message wire.Value) {
	answer := func(m wire.Value) {
		w.answers = append(w.answers, carried{node.Envelope{Message: m}, w.now.Add(w.distance / 2)})
	}
	switch m := message.(type) {
	case *protocol.Echo:
		answer(&protocol.Echo{Number: m.Number, Answer: true, Padding: m.Padding})
	case *protocol.Request:
		if w.reads++; w.read[m.Body] == 0 {
			w.read[m.Body] = w.now
		}
		if !w.silent {
			answer(&protocol.Reply{Tag: m.Tag, Refusal: w.refusal})
		}
	}
}

func (w *wired) junk(n int) {
	for range n {
		w.Do(w.now, &protocol.Void{}, nil)
		w.Do(w.now, &protocol.HandBack{}, nil)
		w.Do(w.now, &protocol.Find{}, nil)
	}
}

// batch prepares escrows whose routes have so many letters of some size.
func (w *wired) batch(n, letters, size int) {
	route := protocol.Route{Letters: slices.Repeat([][]byte{make([]byte, size)}, letters)}
	for range n {
		w.Do(w.now, &protocol.Prepare{Route: route}, nil)
	}
}

func (w *wired) relink() {
	w.Step(w.now, "L/0", node.Down{})
	w.answers = nil
	w.Step(w.now, "L/0", &protocol.Leading{Term: 1})
}

// wantClaimsInTime makes a claim in each second for a while. At no moment may the line hold more than it carries in half of the gap.
func (w *wired) wantClaimsInTime(t *testing.T) {
	t.Helper()
	w.longest = 0
	made := map[*protocol.Claim]protocol.Instant{}
	for range 20 {
		w.run(time.Second)
		claim := new(protocol.Claim)
		made[claim] = w.now
		w.ClaimNow(w.now, "", claim, w.now, nil)
	}
	w.run(usualGap)
	for claim, at := range made {
		if read := w.read[claim]; read == 0 || read.Sub(at) > usualGap/2 {
			t.Fatalf("a claim was not read within %v, and the line held up to %v", usualGap/2, w.longest)
		}
	}
	if w.longest > usualGap/2 {
		t.Errorf("a claim could wait %v for the line", w.longest)
	}
}

func TestAClaimCrossesASlowLineInTime(t *testing.T) {
	routes := map[string][2]int{"no route": {0, 0}, "plain": {1, 256}, "a long letter": {1, protocol.MaxLetter}, "the longest route": {protocol.MaxHops - 1, protocol.MaxLetter}}
	for _, replicas := range []int{1, 3} {
		for _, kbits := range []int{56, 200, 900} {
			for _, bunch := range []time.Duration{round, 3 * time.Second} {
				for name, route := range routes {
					t.Run(fmt.Sprintf("%d replicas, %d kbits, answers every %v, %s", replicas, kbits, bunch, name), func(t *testing.T) {
						w := newWired(replicas)
						w.kbits, w.bunch = kbits, bunch
						w.batch(2000, route[0], route[1])
						w.wantClaimsInTime(t)
					})
				}
			}
		}
	}
}

func TestAClaimCrossesALineThatIsBothSlowAndFarInTime(t *testing.T) {
	w := newWired(3)
	w.distance = 200 * time.Millisecond
	w.junk(1)
	w.run(3 * time.Second)
	w.kbits = 56
	w.batch(2000, protocol.MaxHops-1, protocol.MaxLetter)
	w.wantClaimsInTime(t)
}

func TestASlowLineIsKeptBusyAndShort(t *testing.T) {
	for _, distance := range []time.Duration{0, 200 * time.Millisecond} {
		w := newWired(3)
		w.kbits, w.distance = 1000, distance
		w.batch(10_000, 1, 256)
		w.run(3 * time.Second)
		first := w.longest // While the window grows, it may take four round trips.
		w.longest = 0
		w.run(7 * time.Second)
		size := len(wire.EncodeMessage(&protocol.Request{Tag: 1 << 16, Body: &protocol.Prepare{Route: protocol.Route{Letters: [][]byte{make([]byte, 256)}}}}))
		if used := w.reads * size * 8 / 10_000; used < 750 || first > 850*time.Millisecond || w.longest > 600*time.Millisecond {
			t.Errorf("%v away, it used %d kbit/s of 1000, and the line held up to %v, and later %v", distance, used, first, w.longest)
		}
	}
}

func TestAFastLineIsNotThrottledHoweverFar(t *testing.T) {
	for _, distance := range []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		w := newWired(1)
		w.distance, w.Ledger.MessageMS = distance, max(100, int(distance.Milliseconds()/2))
		w.relink()
		w.junk(1)
		w.run(time.Second)
		for range 4 * time.Second / round { // 5,000 a second.
			w.batch(100, 1, 256)
			w.run(round)
			if w.now.Sub(1e15) > 4*time.Second && w.Queued() > 0 {
				t.Fatalf("%v away, %d requests wait after %v", distance, w.Queued(), w.now.Sub(1e15))
			}
		}
	}
}

func TestAClaimCrossesALineThatHasBecomeSlowInTime(t *testing.T) {
	w := newWired(1)
	w.batch(2000, 1, protocol.MaxLetter)
	w.run(3 * time.Second)
	w.kbits = 56
	w.batch(2000, protocol.MaxHops-1, protocol.MaxLetter)
	w.wantClaimsInTime(t)
}

func TestANarrowLineCarriesAClaimAfterItCollapsesInHeavyUse(t *testing.T) {
	const bound = 56_000 / 8 * 3 // Three seconds of the slowest line.
	for _, c := range []struct {
		narrow, kbits int
		inTime        bool
	}{{bound, 56, true}, {bound, 200, true}, {bound, 14, false}, {0, 200, false}} {
		w := newWired(3)
		w.Narrow(c.narrow)
		w.batch(20_000, 1, 256)
		w.run(5 * round)
		w.kbits = c.kbits
		if w.run(5 * time.Second); w.longest <= usualGap/2 != c.inTime {
			t.Errorf("%+v: a claim could wait %v for the line", c, w.longest)
		}
	}
}

func TestANewLinkIsNotTakenToBeAsFastAsTheLast(t *testing.T) {
	w := newWired(1)
	w.batch(2000, 1, protocol.MaxLetter)
	w.run(10 * round)
	w.kbits = 56
	w.relink()
	w.batch(2000, protocol.MaxHops-1, protocol.MaxLetter)
	w.wantClaimsInTime(t)
}

func TestAPressingClaimOvertakesWhatAFloodedLeaderHasNotRead(t *testing.T) {
	for name, fill := range map[string]func(*wired){
		"other requests": func(w *wired) { w.junk(5000) },
		"claims that are not pressing": func(w *wired) {
			for range 5000 {
				w.ClaimNow(w.now, "", &protocol.Claim{}, w.now.Add(time.Hour), nil)
			}
		},
		"requests that are repeated on a new link": func(w *wired) {
			w.Step(w.now, "L/0", node.Down{})
			w.junk(5000)
			w.Step(w.now, "L/0", &protocol.Leading{Term: 1})
		},
		"requests that were busy": func(w *wired) {
			w.refusal = protocol.Busy
			w.junk(5000)
			w.run(time.Minute)
		},
		"a window that was proven just before the flood": func(w *wired) {
			w.flooded = false
			w.junk(5000)
			w.run(10 * round)
			w.flooded = true
			w.junk(1000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, pressingIn := range []time.Duration{0, 5 * time.Second} {
				for _, wait := range []time.Duration{0, time.Second} {
					w, claim, poll := newWired(1), &protocol.Claim{}, &protocol.Executions{}
					w.flooded = true
					fill(w)
					w.run(wait)
					w.ClaimNow(w.now, "", claim, w.now.Add(pressingIn), nil)
					w.Do(w.now, poll, nil)
					w.run(pressingIn + 1200*time.Millisecond)
					if w.read[claim] == 0 || w.read[poll] == 0 {
						t.Errorf("a claim that is pressing in %v, or the poll that it may need, is among %d unread messages", pressingIn, len(w.unread[1]))
					}
				}
			}
		})
	}
}

func TestOnlyAPressingClaimBehindMuchElseTakesTheSecondConnection(t *testing.T) {
	w := newWired(3)
	w.ClaimNow(w.now, "", &protocol.Claim{}, w.now, nil)
	w.run(time.Second)
	w.flooded = true
	w.junk(1000)
	w.ClaimNow(w.now, "", &protocol.Claim{}, w.now.Add(time.Hour), nil)
	w.Holds = func(protocol.EscrowID) bool { return false }
	unshown := &protocol.Claim{}
	w.ClaimNow(w.now, "", unshown, w.now, nil)
	if w.run(round); w.doubled {
		t.Fatal("it was used for nothing")
	}
	w.Holds = nil
	if w.run(2 * reviewEvery); w.read[unshown] == 0 {
		t.Error("a claim does not overtake once its escrow is known to be held")
	}
}

// Replies may wait for a slow commit, or for the stream.
func TestEveryRequestReachesALeaderThoughItAnswersNone(t *testing.T) {
	w := newWired(1)
	w.flooded, w.silent = true, true
	w.junk(100)
	w.batch(200, protocol.MaxHops-1, protocol.MaxLetter)
	for i := range 100 {
		w.ClaimNow(w.now, "", &protocol.Claim{}, w.now.Add(time.Duration(i)*time.Second), nil)
	}
	// A claim that becomes pressing while it is unread is sent again.
	if w.run(2 * time.Minute); len(w.read) != 600 || w.reads > 610 {
		t.Errorf("it has read %d requests of 600, in %d messages", len(w.read), w.reads)
	}
}

func TestAnotherPartyHasItsTurnInTheLine(t *testing.T) {
	w, honest := newWired(1), &protocol.Void{Slot: protocol.Slot{Payer: "honest"}}
	w.flooded = true
	w.junk(5000)
	w.run(time.Second)
	w.Do(w.now, honest, nil)
	if w.run(2 * time.Second); w.read[honest] == 0 {
		t.Error("its request waits behind the flood")
	}
}

func TestPressingClaimsKeepNothingElseOutOfTheLink(t *testing.T) {
	w := newWired(1)
	for range 1000 {
		w.ClaimNow(w.now, "", &protocol.Claim{}, w.now, nil)
	}
	if w.Do(w.now, &protocol.Prepare{}, nil); w.Queued() > 0 {
		t.Error("an escrow waits for room")
	}
}
