package ledgerclient

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// usualGap is how long a connector has to claim, at the usual bounds.
const usualGap = 7750 * time.Millisecond

// mostAhead has a thief keep a line of some speed full of escrows with long routes, and returns the most bytes that a claim could have been behind.
// The replica reads them as they arrive, and its answers come back in bunches.
func (b *besieged) mostAhead(kbits, letters int, bunch time.Duration) (most int) {
	route := protocol.Route{Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, letters)}
	for range 2000 {
		b.Do(b.now, &protocol.Prepare{Route: route}, nil)
	}
	var arrived []wire.Value
	ahead, carried := 0, 0
	for passed := time.Duration(0); passed < 20*time.Second; passed += besiegedRound {
		b.Ready(b.now)
		for _, e := range b.out.Take().Send {
			b.link, ahead = append(b.link, e.Message), ahead+len(wire.Encode(e.Message))
		}
		most = max(most, ahead)
		b.now = b.now.Add(besiegedRound)
		carried = min(ahead, carried+kbits*int(besiegedRound.Milliseconds())/8)
		for len(b.link) > 0 && len(wire.Encode(b.link[0])) <= carried {
			size := len(wire.Encode(b.link[0]))
			arrived, b.link, ahead, carried = append(arrived, b.link[0]), b.link[1:], ahead-size, carried-size
		}
		for ; passed%bunch == 0 && len(arrived) > 0; arrived = arrived[1:] {
			b.take(arrived[0])
		}
	}
	return most
}

func wantClaimInTime(t *testing.T, b *besieged, kbits, letters int, bunch time.Duration) {
	t.Helper()
	if wait := time.Duration(b.mostAhead(kbits, letters, bunch)*8/kbits) * time.Millisecond; wait > usualGap/2 {
		t.Errorf("at %d kbit/s, with %d letters and answers every %v, a claim can wait %v for the line", kbits, letters, bunch, wait)
	}
	if !b.Clear() {
		t.Errorf("at %d kbit/s, the thief keeps the link from being clear", kbits)
	}
}

// An escrow with no route stands for a batch in plain use, where only the count of requests keeps the link short.
func TestABatchLeavesAClaimTimeOnASlowLine(t *testing.T) {
	wantClaimInTime(t, newBesieged(), 56, 0, besiegedRound)
}

func TestAClaimCrossesASlowLineInTime(t *testing.T) {
	for _, kbits := range []int{250, 900} {
		for _, bunch := range []time.Duration{besiegedRound, 3 * time.Second} {
			wantClaimInTime(t, newBesieged(), kbits, protocol.MaxHops-1, bunch)
			wantClaimInTime(t, newBesieged(), kbits, 1, bunch)
		}
	}
}

func TestAClaimCrossesALineThatHasBecomeSlowInTime(t *testing.T) {
	b := newBesieged()
	b.mostAhead(100_000, 1, besiegedRound)
	wantClaimInTime(t, b, 250, protocol.MaxHops-1, besiegedRound)
}

func TestANewLinkIsNotTakenToBeAsFastAsTheLast(t *testing.T) {
	b := newBesieged()
	b.mostAhead(100_000, 1, besiegedRound)
	b.Step(b.now, "L/0", node.Down{})
	b.Step(b.now, "L/0", &protocol.Leading{Term: 1})
	wantClaimInTime(t, b, 250, protocol.MaxHops-1, besiegedRound)
}

func TestLargeRequestsReachALoneReplicaThoughItAnswersNone(t *testing.T) {
	b := newBesieged()
	b.silent = true
	if b.mostAhead(100_000, protocol.MaxHops-1, besiegedRound); len(b.read) < 4*maxUnread {
		t.Errorf("it has read only %d", len(b.read))
	}
}

func TestAClaimCrossesAVerySlowLineInTime(t *testing.T) {
	bugs.Open(t, 853, bugs.Always)
	wantClaimInTime(t, newBesieged(), 56, protocol.MaxHops-1, besiegedRound)
}

// The numbers are those of docs/ledger.md, so that a change of the constants shows.
func TestALinkTakesRequestsUntil64KiBAreUnread(t *testing.T) {
	b := newBesieged()
	long := &protocol.Prepare{Route: protocol.Route{Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops-1)}}
	size := len(wire.Encode(long))
	for range maxUnread {
		b.Do(b.now, long, nil)
	}
	for _, link := range []string{"the first link", "a new link"} {
		b.Ready(b.now)
		sent := 0
		for _, e := range b.out.Take().Send {
			if _, ok := e.Message.(*protocol.Request); ok {
				sent += size
			}
		}
		if sent < 64<<10 || sent-size >= 64<<10 || !b.Clear() {
			t.Errorf("%s took %d bytes in requests of %d, and is clear: %v", link, sent, size, b.Clear())
		}
		b.Step(b.now, "L/0", node.Down{})
		b.Step(b.now, "L/0", &protocol.Leading{Term: 1})
	}
}

// The limits are lifted while there is nothing to claim, so a link can be over the one on bytes alone.
func TestALinkWithAFewLargeRequestsIsNotClear(t *testing.T) {
	b := newBesieged()
	for range maxUnread / 2 {
		b.narrows.sent++
		b.narrows.line.add(lastRequest)
	}
	if b.Clear() {
		t.Errorf("it is clear with %d bytes unread", b.narrows.line.unread)
	}
}
