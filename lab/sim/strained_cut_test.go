package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A strainedStory is a network in which some nodes are told, as the shell tells them on a busy machine, that they wait
// some milliseconds for a CPU. Nothing is really slow: every message, commit and clock is well within its published bound.
type strainedStory struct {
	*story
}

func newStrainedStory(t *testing.T, wait time.Duration, strained ...string) strainedStory {
	s := strainedStory{newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B)"))}
	t.Cleanup(s.close)
	var report func()
	report = func() {
		for _, name := range strained {
			for _, m := range s.nodes(name) {
				m.process.post(node.Strain(wait))
			}
		}
		s.after(100*ms, report)
	}
	report()
	s.play("pay first mode=universal\npay second\nwait 3s")
	return s
}

// play ends the test if the simulator's own audit finds a breach.
func (s strainedStory) play(format string, args ...any) {
	s.t.Helper()
	defer func() {
		if err := asError(recover()); err != nil {
			s.t.Fatal(err)
		}
	}()
	for _, l := range lines(s.t, fmt.Sprintf(format, args...)) {
		s.step(l)
	}
}

// sever cuts two machines off from each other.
func (s strainedStory) sever(a, b *machine) { s.partition([]*machine{a}, []*machine{b}, false) }

var strainedWaits = map[string]time.Duration{"control": 0, "a little strained": 3 * ms, "strained": 10 * ms}

// The connector is neither down nor short of CPU. Only its link with one replica of the outgoing ledger is cut.
func TestAStrainedLeaderAndOneCutLinkDoNotRobAConnector(t *testing.T) {
	for name, wait := range strainedWaits {
		t.Run(name, func(t *testing.T) {
			s := newStrainedStory(t, wait, "B")
			// The outgoing escrow expires 1.9 s after the deadline, and its receiver claims it at 1.7 s.
			s.play("pay late mode=universal deadline=3s receiver=deadline after=1700ms\nwait 4600ms")
			s.sever(s.leader("B"), s.named["c0"])
			s.play("wait 12s")
			s.wantPromptClaim(t, "late")
			if o := s.byKey["late"]; o.answer.State != client.Paid {
				t.Error(s.tell(o))
			}
		})
	}
}

// Five seconds is the `settle_ms` of the workloads, and the limit of lab/check.
func TestAStrainedLeaderGoesRoundACutForARefund(t *testing.T) {
	for name, wait := range strainedWaits {
		t.Run(name, func(t *testing.T) {
			s := newStrainedStory(t, wait, "A")
			s.play("pay unanswered receiver=never deadline=2s\nwait 1900ms")
			for _, notary := range s.spec.notaries {
				s.sever(s.leader("A"), s.named[notary])
			}
			s.play("wait 12s")
			e := s.byKey["unanswered"].slots[0]
			if e.State != protocol.Refunded || e.SettledAt.Sub(e.Terms.Deadline) > 5*time.Second {
				t.Errorf("the sender's escrow is %v %v after its deadline", e.State, e.SettledAt.Sub(e.Terms.Deadline))
			}
		})
	}
}

func TestAStrainedWalletGoesRoundACutWithATimelyAcceptance(t *testing.T) {
	for name, wait := range strainedWaits {
		t.Run(name, func(t *testing.T) {
			s := newStrainedStory(t, wait, "B", "B/wallet")
			s.play("pay timely mode=universal deadline=10s receiver=deadline after=-2s\nwait 7900ms")
			s.sever(s.leader("B"), s.named["B/wallet"])
			s.play("wait 20s")
			if o := s.byKey["timely"]; o.answer.State != client.Paid {
				t.Errorf("accepted 2 s before its deadline: %s", s.tell(o))
			}
		})
	}
}

// The leader ends the connector's stream with its link, whatever it was that went unacknowledged. The cut keeps that from the connector.
func TestAConnectorIsFoundAfterItsLinkEndedOverAnEcho(t *testing.T) {
	for name, wait := range strainedWaits {
		t.Run(name, func(t *testing.T) {
			s := newStrainedStory(t, wait, "B")
			s.play("pay late mode=universal deadline=4s receiver=deadline after=1700ms\nwait 3s")
			leader := s.leader("B")
			s.sever(leader, s.named["c0"])
			leader.process.send(node.Envelope{To: "c0", Message: &protocol.Echo{Number: 1}})
			leader.process.flush()
			s.play("wait 15s")
			if o := s.byKey["late"]; o.answer.State != client.Paid {
				t.Error(s.tell(o))
			}
		})
	}
}

// This is bug 4, in which the execution followed other news too closely to have a ping of its own.
func TestAConnectorIsFoundWheneverItsLinkIsCut(t *testing.T) {
	slow.Medium(t)
	for apart := 50 * ms; apart <= 650*ms; apart += 100 * ms {
		t.Run(apart.String(), func(t *testing.T) {
			s := newStrainedStory(t, 0)
			s.play("pay early mode=universal deadline=3s receiver=deadline after=%v", 1700*ms-apart)
			s.play("pay late mode=universal deadline=3s receiver=deadline after=1700ms\nwait 4690ms")
			s.sever(s.leader("B"), s.named["c0"])
			s.play("wait 12s")
			if o := s.byKey["late"]; o.answer.State != client.Paid {
				t.Error(s.tell(o))
			}
		})
	}
}
