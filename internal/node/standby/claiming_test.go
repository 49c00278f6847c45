package standby_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func (s *spell) offersItself() bool {
	return slices.ContainsFunc(s.duty.Ready(1).Send, func(e node.Envelope) bool {
		_, ok := e.Message.(*protocol.StandBy)
		return ok
	})
}

func TestAConnectorWhoseTakeoverFailsGoesOnClaiming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, taken := start(t), errors.New("its port is taken")
		p.open = func() error { return taken }
		for range 3 {
			p.takeOver(5)
			time.Sleep(time.Minute)
			if p.expect(t, "C/2"); len(p.spells) != 1 || !p.last().offersItself() {
				t.Fatal("its first core does not stand by again")
			}
			if err := p.last().duty.(interface{ Unready() error }).Unready(); !errors.Is(err, taken) {
				t.Errorf("its operator is told %v", err)
			}
		}
		p.open = nil
		p.takeOver(5)
		p.expect(t, "C/2", "C")
	})
}

func TestAConnectorWhoseTakeoverHangsGoesOnClaiming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, disk := start(t), make(chan error)
		defer close(disk)
		p.open = func() error { return <-disk }
		p.takeOver(5)
		time.Sleep(time.Hour)
		p.expect(t, "C/2")
	})
}

func TestANodeThatIsDeposedOftenStandsByAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t)
		for i := range 10 {
			p.takeOver(5)
			p.expect(t, "C/2", "C")
			if p.tell("A/0", &protocol.Outranked{Rank: 70}); !p.last().offersItself() {
				t.Fatalf("it does not stand by after %d takeovers", i+1)
			}
		}
	})
}

// The home ledger has made the partner active too, and says nothing until neither node has a waiting core left.
func TestAHomeLedgerCannotRestartBothNodesAtOnce(t *testing.T) {
	for _, activeFor := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			p := start(t)
			p.takeOver(5)
			time.Sleep(activeFor)
			p.tell("A/0", &protocol.Echo{})
			p.tell("B/0", &protocol.Outranked{Rank: 900})
			time.Sleep(time.Hour)
			var active, claiming *spell
			for _, s := range p.spells {
				if !s.config.Waits() {
					active = s
				} else if s.ctx.Err() == nil {
					claiming = s
				}
			}
			if claiming == nil || claiming.offersItself() {
				t.Fatal("no core that only claims runs beside the one that B turns away")
			}
			active.duty.Step(protocol.InstantOf(time.Now()), "A/0", &protocol.Outranked{Rank: 900})
			synctest.Wait()
			claiming.duty.Ready(1)
			if p.tell("A/0", &protocol.Leading{Term: 1}); p.last() != claiming || !claiming.offersItself() {
				t.Error("that core does not go on, and stand by")
			}
		})
	}
}
