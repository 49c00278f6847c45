package standby_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/standby"
	"example.com/relay/protocol"
)

// A spell is one that Run has started, with a core that only follows its ledgers' leaders.
type spell struct {
	ctx     context.Context
	config  *config.Node
	duty    node.Core
	out     node.Outbox
	ledgers *ledgerclient.Set
	steps   int
}

func (s *spell) Ledgers() *ledgerclient.Set          { return s.ledgers }
func (s *spell) Warm() bool                          { return true }
func (s *spell) Ready(protocol.Instant) node.Effects { return s.out.Take() }

func (s *spell) Step(now protocol.Instant, from string, input any) {
	s.steps++
	s.ledgers.Step(now, from, input)
}

// A process is the second node of the connector C, which trades from A to B and not on X.
type process struct {
	mu     sync.Mutex // A timer may begin a spell.
	spells []*spell
	live   []*spell // Those not yet seen to have ended.
	err    error
	open   func() error // If set, it comes before each active core.
}

func network(t *testing.T, standby string) *config.Directory {
	d := &config.Directory{Members: []config.Member{{Name: "C", Role: config.Connector, Standby: standby}}}
	for _, id := range []string{"A", "B", "X"} {
		d.Ledgers, d.Members = append(d.Ledgers, config.Ledger{ID: id}), append(d.Members, config.Member{Name: id + "/0", Role: config.Replica, Ledger: id})
	}
	for i := range d.Members {
		d.Members[i].Key[0] = byte(i + 1)
	}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	return d
}

func start(t *testing.T) *process {
	return startAs(t, &config.Node{Network: network(t, "there"), Duty: config.Duty{Second: true}})
}

func startAs(t *testing.T, c *config.Node) *process {
	p := new(process)
	c.Name, c.Connector = "C", &config.ConnectorSettings{Pairs: []config.Pair{{From: "A", To: "B"}}}
	go func() {
		p.err = standby.Run(t.Context(), c, node.World{}, func(ctx context.Context, c *config.Node, world node.World) error {
			if !c.Waits() && p.open != nil {
				if err := p.open(); err != nil {
					return err
				}
			}
			s := &spell{ctx: ctx, config: c}
			s.ledgers = ledgerclient.NewSet(c.Network, &s.out)
			p.mu.Lock()
			s.duty, p.spells = world.Duty(s, s), append(p.spells, s)
			p.live = append(p.live, s)
			p.mu.Unlock()
			s.duty.Ready(1)
			<-ctx.Done()
			return nil
		})
	}()
	synctest.Wait()
	return p
}

// last is the latest spell that is still running.
func (p *process) last() *spell {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.live = slices.DeleteFunc(p.live, func(s *spell) bool { return s.ctx.Err() != nil })
	return p.live[len(p.live)-1]
}

func (p *process) tell(from string, input any) {
	p.last().duty.Step(protocol.InstantOf(time.Now()), from, input)
	synctest.Wait()
}

func (p *process) takeOver(at protocol.Instant) {
	p.tell("A/0", &protocol.Leading{Term: 1})
	p.tell("A/0", &protocol.TakeOver{Now: at})
	p.tell("A/0", &protocol.Leading{Term: 1})
}

func (p *process) expect(t *testing.T, running ...string) {
	t.Helper()
	var names []string
	for _, s := range p.spells {
		if s.ctx.Err() == nil {
			names = append(names, s.config.Name)
		}
	}
	if !slices.Equal(names, running) {
		t.Fatalf("it runs as %v, and should as %v", names, running)
	}
}

func TestAConnectorGoesOnClaimingWhileItTakesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t)
		p.tell("B/0", &protocol.TakeOver{Now: 5})
		p.expect(t, "C/2")
		p.takeOver(5)
		p.expect(t, "C/2", "C")
		waited := p.spells[0]
		steps := waited.steps
		if waited.duty.Step(1, "B/0", &protocol.Changes{}); waited.steps == steps {
			t.Error("its waiting core hears nothing more")
		}
		time.Sleep(time.Minute)
		p.expect(t, "C")
	})
}

func TestOnlyItsHomeLedgerCanEndTheSpellOfANodeThatHearsFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t)
		p.tell("A/0", &protocol.Leading{Term: 1})
		p.tell("A/0", &protocol.TakeOver{Now: 5})
		p.tell("B/0", &protocol.Outranked{Rank: 900}) // Even before its home ledger has had time to speak.
		p.expect(t, "C/2", "C")
		p.tell("A/0", &protocol.Outranked{Rank: 70})
		p.expect(t, "C/2")
		if p.takeOver(6); p.last().config.Duty.Rank != 71 { // The ledger's clock has been put back.
			t.Errorf("its rank is %d", p.last().config.Duty.Rank)
		}

		time.Sleep(time.Minute)
		p.tell("X/0", &protocol.Outranked{Rank: 900})
		p.expect(t, "C")
		p.tell("B/0", &protocol.Outranked{Rank: 900})
		p.expect(t, "C/2")
	})
}

func TestASecondNodeEndsOnceItIsNoLongerListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t)
		p.takeOver(5)
		alone := *p.last().config
		alone.Network = network(t, "")
		p.tell("", node.Reload{Config: &alone})
		if p.expect(t); p.err == nil || errors.Is(p.err, context.Canceled) {
			t.Errorf("it ended with %v", p.err)
		}
	})
}

func TestANodeThatWasReplacedWhileShortOfCPURestsBeforeItStandsBy(t *testing.T) {
	const full, starved = node.Strain(2 * time.Millisecond), node.Strain(time.Second)
	for name, c := range map[string]struct {
		active, waiting node.Strain
		want            []time.Duration // After each time that it is replaced.
	}{
		"it has CPU to spare": {0, 0, []time.Duration{0, 0, 0}},
		"its machine is full": {full, full, []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second}},
		"it is starved":       {starved, starved, []time.Duration{16 * time.Second, 30 * time.Second, 30 * time.Second}},
		"that has passed":     {starved, 0, []time.Duration{1700 * time.Millisecond}},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := start(t)
			offers := func() bool {
				return slices.ContainsFunc(p.last().duty.Ready(protocol.InstantOf(time.Now())).Send, func(e node.Envelope) bool {
					_, is := e.Message.(*protocol.StandBy)
					return is
				})
			}
			for i, want := range c.want {
				p.takeOver(1)
				p.tell("", c.active)
				p.tell("A/0", &protocol.Outranked{})
				p.tell("A/0", &protocol.Leading{Term: 1})
				began := time.Now()
				for !offers() && time.Since(began) < time.Minute {
					time.Sleep(100 * time.Millisecond)
					p.tell("", c.waiting)
				}
				if took := time.Since(began); took != want {
					t.Errorf("%s: the rest after takeover %d was %v, and want %v", name, i+1, took, want)
				}
			}
		})
	}
}
