package sim

import (
	"fmt"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A connector in the second hop leaves its changes unread, so that the ledger refuses the first connector's escrows to it.
func TestADeafConnectorCannotFrameTheOneBefore(t *testing.T) {
	slow.Heavy(t)
	for _, dust := range []int{10, 9000} {
		t.Run(fmt.Sprint(dust), func(t *testing.T) {
			s := newStory(t, lines(t, `ledger A replicas=1
				ledger B replicas=1
				ledger C replicas=1
				connector c0 on=(A,B) unlimited money=10000000
				connector cheap on=(B,C) unlimited money=10000000
				connector dear on=(B,C) fee=5`))
			defer s.close()
			s.listener = func(from *machine, e node.Envelope) {
				if from.Name != "cheap" {
					return
				}
				switch m := e.Message.(type) {
				case *protocol.Taken:
					m.Bytes = 0
				case *protocol.Answer:
					*m = protocol.Answer{Tag: m.Tag, Room: 1 << 40, Share: 1 << 40}
				}
			}
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			for i := range dust {
				play("pay d%d from=A:%d amount=1 max=3 mode=universal deadline=20s\nwait 3ms", i, i%2)
			}
			play("wait 12m\npay victim from=A:2 deadline=30s\nwait 40s")
			if o := s.byKey["victim"]; o.answer.State != client.Paid {
				t.Error(s.tell(o))
			}
		})
	}
}

// This one reads just fast enough for the ledger to go on shielding it.
func TestASlowReaderCannotFrameTheOneBefore(t *testing.T) {
	slow.Test(t)
	s := newStory(t, lines(t, `ledger A replicas=1
		ledger B replicas=1
		ledger C replicas=1
		connector c0 on=(A,B) unlimited money=10000000
		connector rival on=(A,B) fee=15
		connector cheap on=(B,C) unlimited money=10000000
		connector dear on=(B,C) fee=9`))
	defer s.close()
	play := func(format string, args ...any) {
		for _, l := range lines(t, fmt.Sprintf(format, args...)) {
			s.step(l)
		}
	}
	play("pay warm from=A:2\nwait 2s")
	s.ignoreCredits("A", "C") // Or too little dust would get through to fill c0's room.
	crowding := true
	s.listener = func(from *machine, e node.Envelope) {
		switch m := e.Message.(type) {
		case *protocol.Taken:
			if from.Name == "cheap" {
				m.Bytes = 0
			}
		case *protocol.Reply:
			crowding = crowding && (e.To != "c0" || m.Refusal != protocol.OverLimit)
		case *protocol.Request:
			// The dust is made heavy on its way, which spares the test some thousands of payments.
			if p, ok := m.Body.(*protocol.Prepare); ok && crowding && p.Payee == "cheap" {
				p.Route.Letters = slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)
			}
		}
	}
	for i := 0; crowding; i++ {
		if i == 4000 {
			t.Fatal("the ledger never refused c0")
		}
		play("pay d%d from=A:0 amount=1 max=3 mode=universal deadline=20s\nwait 2ms", i)
	}
	play("pay atomic from=A:1 amount=100 max=120 mode=atomic deadline=20s")
	play("pay universal from=A:2 amount=100 max=120 mode=universal deadline=20s\nwait 500ms")
	play("pay next from=A:1 to=B:0 amount=100 max=120\nwait 8s")
	for _, key := range []string{"atomic", "universal", "next"} {
		if o := s.byKey[key]; o.answer.State != client.Paid || key == "next" && o.answer.Cost != 101 {
			t.Error(s.tell(o))
		}
	}
}

// The wallet keeps to its credits here, so too little dust gets through for the ledger to refuse more.
func TestAUniversalPaymentGoesRoundASlowReaderThatHasDustWaiting(t *testing.T) {
	slow.Medium(t)
	s := newStory(t, lines(t, `ledger A replicas=1
		ledger B replicas=1
		ledger C replicas=1
		connector c0 on=(A,B) unlimited money=10000000
		connector rival on=(A,B) fee=15
		connector cheap on=(B,C) unlimited money=10000000
		connector dear on=(B,C) fee=9`))
	defer s.close()
	s.playAll("pay warm from=A:2\nwait 2s")
	s.listener = func(from *machine, e node.Envelope) {
		switch m := e.Message.(type) {
		case *protocol.Taken:
			if from.Name == "cheap" {
				m.Bytes = 0
			}
		case *protocol.Request:
			if p, ok := m.Body.(*protocol.Prepare); ok && p.Amount < 10 && p.Payee == "cheap" {
				p.Route.Letters = slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)
			}
		}
	}
	for i := range 4000 {
		s.playAll(fmt.Sprintf("pay d%d from=A:0 amount=1 max=3 mode=universal deadline=20s\nwait 2ms", i))
	}
	s.playAll("pay atomic from=A:1 amount=100 max=120 mode=atomic deadline=20s")
	s.playAll("pay universal from=A:2 amount=100 max=120 mode=universal deadline=20s\nwait 40s")
	for _, key := range []string{"atomic", "universal"} {
		if o := s.byKey[key]; o.answer.State != client.Paid {
			t.Error(s.tell(o))
		}
	}
}
