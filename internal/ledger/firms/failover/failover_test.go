package failover_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/firms/failover"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const tick = 100 * time.Millisecond

var members = map[string]*config.Member{"C": {Name: "C", Standby: "there"}, "C/1": {Name: "C/1", For: "C"}, "C/2": {Name: "C/2", For: "C"}}

type match struct {
	*failover.Umpire
	out    node.Outbox
	chosen []string
}

func newMatch(waiting ...string) *match {
	m := new(match)
	m.Umpire = failover.New(&m.out, tick)
	m.Begin(true)
	for _, name := range waiting {
		m.Step(1, members[name], &protocol.StandBy{})
	}
	return m
}

// deliver has some nodes answer their echoes.
func (m *match) deliver(answering ...string) {
	for _, e := range slices.Clone(m.out.Take().Send) {
		switch e.Message.(type) {
		case *protocol.TakeOver:
			m.chosen = append(m.chosen, e.To)
		case *protocol.Echo:
			if slices.Contains(answering, e.To) {
				m.Step(1, members[e.To], &protocol.Echo{Answer: true})
			}
		}
	}
}

// play returns how long it took until another node was chosen, or zero if none was in a minute.
func (m *match) play(lag time.Duration, chatters bool, answering ...string) time.Duration {
	for passed, before := tick, len(m.chosen); passed < time.Minute; passed += tick {
		if m.deliver(answering...); chatters {
			m.Step(1, members["C"], &protocol.Request{})
		}
		m.Tick(1, protocol.Bounds{Message: 250 * time.Millisecond}, lag)
		if m.deliver(answering...); len(m.chosen) > before {
			return passed
		}
	}
	return 0
}

func TestAnActiveNodeIsReplacedOnlyIfItsPartnerDoesBetter(t *testing.T) {
	for name, c := range map[string]struct {
		lag       time.Duration
		chatters  bool
		answering []string
		want      time.Duration
	}{
		"both answer":              {answering: []string{"C", "C/2"}},
		"it is silent":             {answering: []string{"C/2"}, want: 600 * time.Millisecond},
		"it may be short of CPU":   {answering: []string{"C/2"}, lag: time.Second, want: 1600 * time.Millisecond},
		"it speaks, and is deaf":   {answering: []string{"C/2"}, chatters: true, want: 1500 * time.Millisecond},
		"the leader hears neither": {},
	} {
		if took := newMatch("C/2").play(c.lag, c.chatters, c.answering...); took != c.want {
			t.Errorf("%s: replaced after %v, and want %v", name, took, c.want)
		}
	}
}

func TestOfTwoThatStartTogetherTheSecondIsChosenOnlyIfTheFirstNeverComes(t *testing.T) {
	m := newMatch("C/1", "C/2")
	for range 6 { // Neither address takes a call.
		m.Step(1, members["C"], node.Down{})
	}
	if m.deliver(); !slices.Equal(m.chosen, []string{"C/2"}) {
		t.Fatalf("chosen at once: %v", m.chosen)
	}
	if took := m.play(0, false, "C/1"); took != time.Second || m.chosen[1] != "C/1" {
		t.Errorf("%v were chosen, after %v", m.chosen, took)
	}
}

func TestAHandOverIsTakenOnlyByANodeThatIsStillLinked(t *testing.T) {
	for _, linked := range []bool{true, false} {
		m := newMatch("C/2")
		if m.deliver("C"); !linked {
			m.Step(1, members["C/2"], node.Down{})
		}
		m.Step(1, members["C"], &protocol.HandOver{})
		if sent := m.out.Take().Send; sent[0].Message.(*protocol.HandOver).Taken != linked || (len(sent) == 2) != linked {
			t.Errorf("linked is %v, and it sent %v", linked, sent)
		}
	}
}

func TestAFollowerThatMissedItsLeaderChoosesAtOnceOnlyIfItCouldTellTheTwoApart(t *testing.T) {
	for name, c := range map[string]struct {
		misses    bool
		answering []string
		chosen    int
	}{
		"one is silent":     {true, []string{"C/2"}, 1},
		"both answer":       {true, []string{"C", "C/2"}, 0},
		"it was cut off":    {true, nil, 0},
		"it had its leader": {false, []string{"C/2"}, 0},
	} {
		m := newMatch()
		m.Begin(false)
		m.Step(1, members["C/2"], &protocol.StandBy{})
		for i := range 20 {
			m.Follow(c.misses)
			if m.Tick(1, protocol.Bounds{}, 0); i < 18 {
				m.deliver(c.answering...)
			} else {
				m.deliver(append(c.answering, "C/2")...)
			}
		}
		early := len(m.chosen)
		m.Begin(true)
		m.Step(1, members["C/2"], &protocol.StandBy{})
		if m.deliver(); early > 0 || len(m.chosen) != c.chosen {
			t.Errorf("%s: it chose %v, and %d before it led", name, m.chosen, early)
		}
	}
}

func TestALackOfCPUExcusesLittleOnceALinkHasEnded(t *testing.T) {
	m := newMatch("C/2")
	m.Step(1, members["C"], node.Down{})
	if took := m.play(3*time.Second, false, "C/2"); took != 1100*time.Millisecond {
		t.Errorf("it was replaced after %v", took)
	}
}

func TestALackOfCPUDoesNotExplainAMachineThatAcknowledgesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		stalled, speaks, newLeader bool
		starved, want              time.Duration
	}{
		"ours is starved":           {stalled: true, newLeader: true, starved: time.Second, want: 3100 * time.Millisecond},
		"ours is beyond measure":    {starved: 2500 * time.Millisecond, want: 16600 * time.Millisecond},
		"its machine acknowledges":  {want: 2100 * time.Millisecond},
		"it does not":               {stalled: true, want: 1100 * time.Millisecond},
		"it has spoken since":       {stalled: true, speaks: true, want: 2200 * time.Millisecond},
		"the leader was lost too":   {stalled: true, newLeader: true, want: 600 * time.Millisecond},
		"only the leader's machine": {newLeader: true, want: 2100 * time.Millisecond},
	} {
		m := newMatch("C/2")
		if m.Follow(c.newLeader); c.stalled {
			m.Stalled("C")
		}
		if c.speaks {
			m.Step(1, members["C"], &protocol.Request{})
		}
		if took := m.play(1500*time.Millisecond+c.starved, false, "C/2"); took != c.want {
			t.Errorf("%s: replaced after %v, and want %v", name, took, c.want)
		}
	}
}

func TestALackOfCPUExcusesAChosenNodeThatDoesNotListenYet(t *testing.T) {
	for lag, want := range map[time.Duration]int{0: 2, 3 * time.Second: 1} {
		m := newMatch("C/1", "C/2")
		m.play(lag, false, "C/1", "C/2")
		for range 15 {
			m.Tick(1, protocol.Bounds{Message: time.Second}, lag)
		}
		m.Step(1, members["C"], node.Down{})
		m.Step(1, members["C"], node.Down{})
		if m.deliver(); len(m.chosen) != want {
			t.Errorf("with a lag of %v it chose %v", lag, m.chosen)
		}
	}
}

func TestANodeThatWasChosenInVainYieldsToItsPartner(t *testing.T) {
	for _, refused := range []bool{true, false} {
		m := newMatch("C/1", "C/2")
		m.play(0, false, "C/1", "C/2")
		m.Step(1, members["C/2"], &protocol.StandBy{})
		if refused {
			m.play(0, false)
			m.Step(1, members["C"], node.Down{})
			m.Step(1, members["C"], node.Down{})
			m.deliver()
		} else {
			m.play(0, false, "C/1", "C/2")
		}
		if !slices.Equal(m.chosen, []string{"C/2", "C/1"}) {
			t.Errorf("refused is %v, and %v were chosen", refused, m.chosen)
		}
	}
}

// A health is how a node answers echoes.
type health struct {
	trip, ahead time.Duration
	runs        time.Duration // If set, it runs only at multiples of this.
	chatters    bool
}

// examined returns when each takeover came in 50 s. After one, the same two healths are those of the active and the waiting node.
func examined(active, waiting health, lag time.Duration) (takeovers []time.Duration) {
	const start, step = protocol.Instant(1e15), 10 * time.Millisecond
	m := newMatch("C/2")
	var answers node.Timers[func(protocol.Instant)]
	for passed := step; passed < 50*time.Second; passed += step {
		now := start.Add(passed)
		if passed%tick == 0 {
			m.Tick(now, protocol.Bounds{Message: 100 * time.Millisecond}, lag)
		}
		if active.chatters {
			m.Step(now, members["C"], &protocol.Request{})
		}
		for _, e := range slices.Clone(m.out.Take().Send) {
			h := map[string]health{"C": active, "C/2": waiting}[e.To]
			if echo, ok := e.Message.(*protocol.Echo); ok {
				answers.Add(start.Add((passed+h.trip).Truncate(h.runs)+h.runs), func(now protocol.Instant) {
					m.Step(now, members[e.To], &protocol.Echo{Number: echo.Number, Answer: true, Clock: now.Add(h.ahead)})
				})
			} else {
				takeovers = append(takeovers, passed)
				m.Step(now, members["C/2"], &protocol.StandBy{})
			}
		}
		for answer := range answers.Due(now) {
			answer(now)
		}
	}
	return takeovers
}

func TestANodeThatAilsIsReplacedOnlyByOneThatDoesNot(t *testing.T) {
	const ms = time.Millisecond
	slow, wrong := health{trip: 400 * ms, chatters: true}, health{ahead: -time.Hour}
	for name, c := range map[string]struct {
		active, waiting health
		lag             time.Duration
		replaced, once  bool
	}{
		"it is slow":                {active: slow, replaced: true, once: true},
		"it stutters":               {active: health{runs: 250 * ms}, replaced: true, once: true},
		"its clock is behind":       {active: wrong, replaced: true},
		"its clock is ahead":        {active: health{ahead: time.Hour}, replaced: true},
		"it is busy":                {active: health{trip: 250 * ms, chatters: true}},
		"its machine is starved":    {active: slow, lag: 3 * time.Second},
		"it stutters on a full one": {active: health{runs: 300 * ms}, lag: time.Second / 2, replaced: true, once: true},
		"both are slow":             {active: slow, waiting: slow},
		"both clocks are wrong":     {active: wrong, waiting: wrong},
		"the other clock is wrong":  {active: slow, waiting: wrong},
		"its clock is a bit out":    {active: health{ahead: time.Second}},
	} {
		at := examined(c.active, c.waiting, c.lag)
		if c.replaced != (len(at) > 0) || c.replaced && at[0] > 2500*ms || c.once && len(at) > 1 {
			t.Errorf("%s: takeovers came at %v", name, at)
		}
	}
}
