package node

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/protocol"
)

// A quitter is a core that stops its node in its first round.
type quitter func()

func (quitter) Step(protocol.Instant, string, any) {}

func (quit quitter) Ready(protocol.Instant) Effects {
	quit()
	return Effects{}
}

// A notary that finds its store corrupt starts again at once, in the same process.
func TestAShellThatHasStoppedHasGivenUpItsPort(t *testing.T) {
	c := &config.Node{
		File: config.File{Listen: loopback.Address(t)}, Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{},
	}
	for start := range 200 {
		ctx, stop := context.WithCancel(t.Context())
		if err := NewShell(c, Real()).Run(ctx, quitter(stop)); err != nil {
			t.Fatalf("start %d: %v", start, err)
		}
	}
}

// A dawdler is a core that is held up at each input, on a clock of its own.
type dawdler struct {
	quitter
	each, behind time.Duration
	clock        protocol.Instant
	inputs       int
}

func (d *dawdler) Step(now protocol.Instant, _ string, input any) {
	if _, ours := input.(int); ours && d.quitter != nil {
		d.behind, d.clock, d.inputs = max(d.behind, d.clock.Sub(now)), d.clock.Add(d.each), d.inputs+1
	}
}

func (d *dawdler) Ready(protocol.Instant) Effects {
	if d.quitter != nil {
		d.quitter()
		d.quitter = nil
	}
	return Effects{}
}

// dawdle returns a dawdler that has had one round, with ten inputs waiting.
func dawdle(t *testing.T, each time.Duration) *dawdler {
	ctx, stop := context.WithCancel(t.Context())
	core, world := &dawdler{quitter: quitter(stop), each: each}, Real()
	world.Now = func() protocol.Instant { return core.clock }
	shell := NewShell(&config.Node{Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{}}, world)
	for i := range 10 {
		_ = shell.Post(ctx, i)
	}
	if err := shell.Run(ctx, core); err != nil {
		t.Fatal(err)
	}
	return core
}

// An input may have come since the round began. With the earlier time, a late signature would pass for timely.
func TestAnInputIsNotStampedWithTheStartOfItsRound(t *testing.T) {
	if d := dawdle(t, quantum/10); d.behind > 0 || d.inputs != 10 {
		t.Errorf("of %d inputs, one was stamped %v early", d.inputs, d.behind)
	}
}

func TestASlowRoundLeavesInputForTheNext(t *testing.T) {
	if d := dawdle(t, time.Second); d.inputs > 1 {
		t.Errorf("the round went on for %d s", d.inputs)
	}
}

// A script is a core that is two functions.
type script struct {
	step  func(input any)
	ready func() Effects
}

func (s script) Step(_ protocol.Instant, _ string, input any) { s.step(input) }
func (s script) Ready(protocol.Instant) Effects               { return s.ready() }

// A wallet's HTTP server learns of a new directory by Notify, and the operator's next call must find it there.
func TestAReloadIsNotAnsweredBeforeItsNewsHasBeenPassedOn(t *testing.T) {
	c := &config.Node{Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{}}
	var out Outbox
	var told atomic.Bool
	shell, answered := NewShell(c, Real()), make(chan struct{})
	shell.Notify = func([]any) {
		select {
		case <-answered:
		case <-time.After(50 * time.Millisecond):
			told.Store(true)
		}
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = shell.Run(t.Context(), script{out.Notify, out.Take}) })
	err := shell.Reload(t.Context(), c)
	if close(answered); err != nil || !told.Load() {
		t.Errorf("the reload was answered first: %v", err)
	}
}

// A receiver's signature goes lazily to most notaries, and on a starved machine the next round can be too late.
func TestALazyMessageFromALongRoundDoesNotWaitForTheNext(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	network, nodes := &config.Directory{Format: config.Format}, map[string]*config.Node{}
	for _, name := range []string{"slow", "waiting"} {
		c := &config.Node{File: config.File{Name: name, Listen: loopback.Address(t)}, Key: protocol.KeyFromSeed(protocol.KeyOf(name)), Network: network}
		network.Members = append(network.Members, config.Member{Name: name, Role: config.Connector, Key: c.Key.Public(), Address: c.Listen})
		nodes[name] = c
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	listening, rounds := make(chan struct{}), 0
	slow := script{func(any) {}, func() Effects {
		if rounds++; rounds > 1 {
			<-ctx.Done()
			return Effects{}
		}
		<-listening
		time.Sleep(2 * longRound)
		return Effects{Send: []Envelope{{To: "waiting", Message: &protocol.Hello{}, Lazy: true}}}
	}}
	listen := sync.OnceFunc(func() { close(listening) })
	waiting := script{func(input any) {
		if _, ok := input.(*protocol.Hello); ok {
			stop()
		}
	}, func() Effects { listen(); return Effects{} }}

	var shells sync.WaitGroup
	for name, core := range map[string]Core{"slow": slow, "waiting": waiting} {
		shells.Go(func() {
			if err := NewShell(nodes[name], Real()).Run(ctx, core); err != nil {
				t.Error(err)
			}
			listen()
		})
	}
	if shells.Wait(); ctx.Err() != context.Canceled {
		t.Error("it never came")
	}
}

// floodedRounds has two peers flood an inbox, and returns the longest that a third's input waited for them.
func floodedRounds(size int, each time.Duration) (longest time.Duration) {
	var inbox Inbox[string]
	for range 10_000 {
		inbox.Add("flood", "wallet", false, size)
		inbox.Add("flood", "notary", true, size)
	}
	for range 100 {
		var round time.Duration
		inbox.Add("claim", "connector", false, 200)
		inbox.Round(func(input string) time.Duration {
			if input == "flood" {
				round += each
				return each
			}
			return 0
		})
		if inbox.Len("connector") > 0 {
			return time.Hour
		}
		longest = max(longest, round)
	}
	return longest
}

func TestManySendersNeitherLengthenARoundNorCrowdOutAFavour(t *testing.T) {
	const each = 10 * time.Microsecond
	var inbox Inbox[string]
	for range 1000 {
		for sender := range 500 {
			inbox.Add("flood", strconv.Itoa(sender), false, 0)
		}
		inbox.Add("claim", "connector", false, 0)
	}
	inbox.Favour([]Favour{{"connector", 500 * each}})
	served := map[string]time.Duration{}
	inbox.Round(func(input string) time.Duration {
		served[input] += each
		return each
	})
	if served["flood"] > maxRound || served["claim"] < 500*each {
		t.Errorf("the round went to %v", served)
	}
}

func TestAFloodTakesOnlyItsPartOfARound(t *testing.T) {
	for _, each := range []time.Duration{50 * time.Microsecond, time.Millisecond, 20 * time.Millisecond} {
		for _, size := range []int{64, 4 << 20} {
			if got, most := floodedRounds(size, each), 2*(1+urgentShare)*(quantum+each); got > most {
				t.Errorf("with inputs of %d bytes that take %v, a claim waited %v", size, each, got)
			}
		}
	}
}

func TestABusyNodeGetsATickInEachRoundThatOutlastsOne(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	shell := NewShell(&config.Node{Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{}}, Real())
	shell.TickEvery = time.Millisecond
	ticked, rounds, missed := true, 0, 0
	step := func(input any) {
		_, tick := input.(Tick)
		ticked = ticked || tick
	}
	ready := func() Effects {
		if !ticked {
			missed++
		}
		ticked, rounds = false, rounds+1
		if rounds == 50 {
			stop()
		}
		time.Sleep(3 * shell.TickEvery)
		_ = shell.Post(ctx, rounds)
		return Effects{Wake: 1}
	}
	if err := shell.Run(ctx, script{step, ready}); err != nil || missed > 0 {
		t.Errorf("%d rounds of %d had no tick (%v)", missed, rounds, err)
	}
}

func TestAShellThatMayAbandonItsJobsStopsThoughOneHangs(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	shell := NewShell(&config.Node{Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{}}, Real())
	shell.AbandonAfter = time.Millisecond
	hang := func() (any, error) {
		stop()
		<-t.Context().Done()
		return nil, nil
	}
	stopped := make(chan error, 1)
	go func() {
		stopped <- shell.Run(ctx, script{func(any) {}, func() Effects { return Effects{Jobs: []Job{hang}} }})
	}()
	select {
	case <-stopped:
	case <-time.After(20 * time.Second):
		t.Error("it is still waiting for the job")
	}
}

func TestABatchThatIsPutBackKeepsItsPlaceAndTakesOnlyItsTurn(t *testing.T) {
	type batch struct{ from, to int }
	var inbox Inbox[batch]
	inbox.Add(batch{0, 100}, "flood", false, 0)
	inbox.Add(batch{100, 200}, "flood", false, 0)
	for next := 0; inbox.Len() > 0; {
		inbox.Add(batch{}, "connector", false, 0)
		first := next
		inbox.Round(func(b batch) time.Duration {
			if b == (batch{}) {
				return 0
			}
			if b.from != next {
				t.Fatalf("message %d comes in place %d", b.from, next)
			}
			if next++; next < b.to {
				inbox.PutBack(batch{next, b.to})
			}
			return slice
		})
		if took := time.Duration(next-first) * slice; took > 2*quantum || inbox.Len("connector") > 0 {
			t.Fatalf("the flood took %v of a round, and %d claims wait", took, inbox.Len("connector"))
		}
	}
}

func TestAnOverdueRoundEndsWithWhatIsFavoured(t *testing.T) {
	const each = 10 * time.Microsecond
	inbox := Inbox[string]{Overdue: func() bool { return true }}
	for range 1000 {
		inbox.Add("flood", "wallet", false, 0)
		inbox.Add("request", "connector", false, 0)
	}
	for range 100 {
		inbox.Add("claim", AheadOf("connector"), false, 0)
	}
	inbox.Favour([]Favour{{"connector", 800 * each}})
	served := map[string]int{}
	inbox.Round(func(input string) time.Duration {
		served[input]++
		return each
	})
	if served["flood"] != 1 || served["claim"] != 100 || served["request"] != 800/glances {
		t.Errorf("the round went to %v", served)
	}
}
