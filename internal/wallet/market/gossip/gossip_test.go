package gossip

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

type stage struct {
	*Spreader
	out      node.Outbox
	now      protocol.Instant
	heard    []*protocol.Hearsay
	informed int
}

func newStage() *stage {
	s := &stage{now: 1e15}
	s.Spreader = New(&s.out)
	return s
}

// pass runs the rounds that the spreader asks for.
func (s *stage) pass(d time.Duration) {
	for end := s.now.Add(d); ; {
		s.Ready(s.now)
		effects := s.out.Take()
		for _, e := range effects.Send {
			if h, ok := e.Message.(*protocol.Hearsay); ok {
				s.heard = append(s.heard, h)
			} else {
				s.informed++
			}
		}
		if s.now = effects.Wake; s.now == 0 || s.now > end {
			s.now = end
			return
		}
	}
}

func (s *stage) list(firm, from string, l protocol.Listing) {
	l.Issued = s.now
	s.Tell(s.now, firm, &protocol.Hearsay{Lister: firm, Listing: l}, from, len(l.Pairs) > 0)
}

func TestAPriceThatKeepsChangingIsPassedOnSeldomAndHoldsUpNoOther(t *testing.T) {
	s := newStage()
	s.Add(s.now, "reader")
	var last protocol.Instant
	for range 5800 {
		last = s.now
		s.list("restless", "", protocol.Listing{})
		s.pass(10 * time.Millisecond)
	}
	if most := Burst + int(time.Minute/Gap); len(s.heard) > most {
		t.Errorf("%d listings were passed on in a minute, want at most %d", len(s.heard), most)
	}
	s.list("calm", "", protocol.Listing{})
	calm := s.now
	passed := func(firm string, issued protocol.Instant) bool {
		return slices.ContainsFunc(s.heard, func(h *protocol.Hearsay) bool { return h.Lister == firm && h.Listing.Issued == issued })
	}
	if s.pass(gather); !passed("calm", calm) {
		t.Error("another firm's change has had to wait")
	}
	if s.pass(Gap); !passed("restless", last) {
		t.Error("the last price was never passed on")
	}
}

func TestWhatIsPassedOnDoesNotGrowWithTheNetworkButNewRoutesDoNotWait(t *testing.T) {
	const firms, each = 4000, 5 * time.Second
	s := newStage()
	s.Add(s.now, "reader")
	for round := range 50 {
		if round == 10 {
			s.heard = nil
		}
		for i := range firms {
			s.list(fmt.Sprint(i), "", protocol.Listing{})
		}
		s.pass(each)
	}
	if most := int(40 * each / gapPerFirm); len(s.heard) > most || len(s.heard) < firms {
		t.Errorf("%d listings were passed on, want from %d to %d", len(s.heard), firms, most)
	}
	s.heard = nil
	s.list("7", "", protocol.Listing{Pairs: make([]protocol.Pair, 1)})
	if s.pass(gather); len(s.heard) != 1 || s.heard[0].Lister != "7" {
		t.Error("a new pair has waited behind its connector's prices")
	}
}

func TestAReaderIsSentEverythingInPartsThatALinkCanHold(t *testing.T) {
	const firms = 500
	s, large := newStage(), protocol.Listing{Delays: make([]protocol.Delay, protocol.MaxDelays)}
	for i := range large.Delays {
		large.Delays[i] = protocol.Delay{Peer: strings.Repeat("x", protocol.MaxName), RoundTrip: -1, Missing: 1 << 63}
	}
	for i := range firms {
		s.list(fmt.Sprint(i), "reader", large) // It has restarted since it showed us these.
	}
	s.Add(s.now, "reader")
	s.pass(0)
	if bytes := len(s.heard) * len(wire.EncodeMessage(s.heard[0])); bytes > readerBurst*9/8 || s.informed > 0 {
		t.Errorf("it was sent %d bytes at once, and told %d times that that was all", bytes, s.informed)
	}
	if s.pass(time.Minute); len(s.heard) != firms || s.informed != 1 {
		t.Errorf("it was sent %d of %d listings, and told %d times that that was all", len(s.heard), firms, s.informed)
	}
}

func TestAClockThatIsSetBackHoldsNothingUpForLong(t *testing.T) {
	s := newStage()
	s.Add(s.now, "reader")
	s.list("firm", "", protocol.Listing{})
	s.pass(time.Second)
	s.list("firm", "", protocol.Listing{})
	s.now = s.now.Add(-time.Hour)
	if s.pass(2 * Gap); len(s.heard) != 2 {
		t.Errorf("%d of 2 listings were passed on", len(s.heard))
	}
}

func TestWhenEveryFirmHasNewsAtOnceItIsSpreadOverSomeSeconds(t *testing.T) {
	s := newStage()
	s.Add(s.now, "reader")
	for range 2 {
		s.pass(time.Minute)
		s.heard = nil
		for i := range 300 {
			s.list(fmt.Sprint(i), "", protocol.Listing{})
		}
	}
	if s.pass(time.Second); len(s.heard) > 80 {
		t.Errorf("%d listings were passed on in a second", len(s.heard))
	}
	if s.pass(3 * time.Second); len(s.heard) != 300 {
		t.Errorf("%d of 300 were passed on", len(s.heard))
	}
}

func TestInALargeNetworkATrickleOfNewsSharesItsPackets(t *testing.T) {
	s := newStage()
	s.Add(s.now, "reader")
	for i := range 3000 {
		s.list(fmt.Sprint(i), "", protocol.Listing{})
	}
	s.pass(time.Minute)
	s.heard = nil
	packets := 0
	for i := range 100 {
		before := len(s.heard)
		s.list(fmt.Sprint(i), "", protocol.Listing{})
		if s.pass(100 * time.Millisecond); len(s.heard) > before {
			packets++
		}
	}
	if packets > 10 || len(s.heard) < 90 {
		t.Errorf("%d listings went in %d packets", len(s.heard), packets)
	}
}
