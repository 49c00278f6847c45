package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

// A counter is a core that sends its partner 1, 2, 3 and so on, and checks that
// what it hears has no gap without a Down.
type counter struct {
	*Detours
	t            *testing.T
	out          Outbox
	sent, last   uint64
	heard, downs int
	excused      bool
}

type counterCore struct {
	*counter
	partner string
}

func (c counterCore) Step(_ protocol.Instant, from string, input any) {
	if from != c.partner {
		return
	}
	switch m := input.(type) {
	case Down:
		c.downs, c.excused = c.downs+1, true
	case *protocol.Leading:
		if m.Term <= c.last || m.Term > c.last+1 && !c.excused {
			c.t.Fatalf("from %s, %d follows %d", from, m.Term, c.last)
		}
		c.last, c.heard, c.excused = m.Term, c.heard+1, false
	}
}

func (c counterCore) Ready(protocol.Instant) Effects { return c.out.Take() }

type pair = [2]string

// A triangle is a ledger and a wallet that talks to L/0. A cut holds messages back.
type triangle struct {
	now       protocol.Instant
	directory *config.Directory
	nodes     map[string]*counter
	queues    map[pair][]wire.Value
	cut       map[pair]bool
	pace      map[pair]int // If not zero, how many messages a link delivers in a step.
	messages  int
	distance  time.Duration // Between the wallet and the rest.
	flying    Timers[func()]
}

var names = []string{"L/0", "L/1", "L/2", "wallet", "mallory"}

const step = 10 * time.Millisecond

func newTriangle(t *testing.T) *triangle {
	w := &triangle{
		now: 1e15, directory: &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L", Operator: "mallory"}}},
		nodes: map[string]*counter{}, queues: map[pair][]wire.Value{}, cut: map[pair]bool{}, pace: map[pair]int{},
	}
	for i, role := range []config.Role{config.Replica, config.Replica, config.Replica, config.Wallet, config.Client} {
		key := protocol.KeyFromSeed([32]byte{byte(i)}).Public()
		w.directory.Members = append(w.directory.Members, config.Member{Name: names[i], Role: role, Key: key, Ledger: "L"})
	}
	if err := w.directory.Index(); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		c := &counter{t: t}
		c.Detours = WithDetours(&config.Node{File: config.File{Name: name}, Network: w.directory}, counterCore{c, partner(name)})
		w.nodes[name] = c
	}
	return w
}

func partner(name string) string { return map[string]string{"L/0": "wallet", "wallet": "L/0"}[name] }

// run passes some time, in which each talker sends a message in every step.
func (w *triangle) run(d time.Duration, talkers ...string) {
	for range d / step {
		w.now = w.now.Add(step)
		for _, name := range talkers {
			c := w.nodes[name]
			c.sent++
			c.out.Send(partner(name), &protocol.Leading{Term: c.sent})
		}
		for arrive := range w.flying.Due(w.now) {
			arrive()
		}
		for _, to := range names {
			for _, from := range names {
				link := pair{from, to}
				for n := 0; !w.cut[link] && len(w.queues[link]) > 0 && (w.pace[link] == 0 || n < w.pace[link]); n++ {
					w.nodes[to].Step(w.now, from, w.queues[link][0])
					w.queues[link] = w.queues[link][1:]
				}
			}
			for _, e := range w.nodes[to].Ready(w.now).Send {
				arrive := func() { w.queues[pair{to, e.To}] = append(w.queues[pair{to, e.To}], e.Message) }
				if w.distance > 0 && (to == "wallet" || e.To == "wallet") {
					w.flying.Add(w.now.Add(w.distance), arrive)
				} else {
					arrive()
				}
				w.messages++
			}
		}
	}
}

func (w *triangle) hangUp(a, b string) {
	for _, link := range []pair{{a, b}, {b, a}} {
		w.queues[link] = nil
		w.nodes[link[0]].Step(w.now, link[1], Down{})
	}
}

// flowing reports whether the two now hear all that they say.
func (w *triangle) flowing() bool {
	replica, wallet := w.nodes["L/0"], w.nodes["wallet"]
	heard := replica.heard + wallet.heard
	w.run(10*step, "L/0", "wallet")
	return replica.heard+wallet.heard-heard == 20 && wallet.sent-replica.last < 5 && replica.sent-wallet.last < 5
}

func TestMessagesKeepTheirOrderAndFindAnyRouteThatIsLeft(t *testing.T) {
	slow.Test(t)
	routes := [][]pair{{{"wallet", "L/0"}}, {{"wallet", "L/1"}, {"L/1", "L/0"}}, {{"wallet", "L/2"}, {"L/2", "L/0"}}}
	links := slices.Concat(routes...)
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newTriangle(t), rand.New(rand.NewPCG(seed, 0))
			for range 20 {
				link := links[random.IntN(len(links))]
				if random.IntN(4) == 0 {
					w.hangUp(link[0], link[1])
				}
				w.cut[link], w.cut[pair{link[1], link[0]}] = random.IntN(2) == 0, random.IntN(2) == 0
				w.run(time.Duration(random.IntN(300))*step/time.Duration(1+random.IntN(8)), []string{"L/0", "wallet"}[random.IntN(2):]...)
			}
			for _, link := range routes[random.IntN(len(routes))] {
				w.cut[link], w.cut[pair{link[1], link[0]}] = false, false
			}
			if w.run(20*time.Second, "L/0", "wallet"); !w.flowing() {
				t.Fatal("a route is open, and is not used")
			}
			clear(w.cut)
			if w.run(10*time.Second, "L/0", "wallet"); !w.flowing() || len(w.queues[pair{"wallet", "L/0"}]) == 0 {
				t.Fatal("the cuts have ended, and the direct route is not used")
			}
		})
	}
}

func TestADetourEndsAcrossAnOcean(t *testing.T) {
	w, link := newTriangle(t), pair{"wallet", "L/0"}
	w.distance = 150 * time.Millisecond
	w.run(5*time.Second, "L/0", "wallet")
	w.cut[link] = true
	if w.run(10*time.Second, "L/0", "wallet"); w.nodes["wallet"].path("L/0").via == "" {
		t.Fatal("it has not gone round the cut")
	}
	clear(w.cut)
	if w.run(10*time.Second, "L/0", "wallet"); w.nodes["wallet"].path("L/0").via != "" {
		t.Error("the cut has ended, and the direct route is not used")
	}
}

func TestEveryNodeAnswersAnEcho(t *testing.T) {
	for _, from := range []string{"wallet", "L/1"} {
		w := newTriangle(t)
		w.nodes["L/0"].Step(w.now, from, &protocol.Echo{Number: 7})
		sent := w.nodes["L/0"].Ready(w.now).Send
		if len(sent) != 1 || sent[0].Lazy || !reflect.DeepEqual(sent[0].Message.(*protocol.Echo), &protocol.Echo{Number: 7, Answer: true, Clock: w.now}) {
			t.Errorf("%s is sent %v", from, sent)
		}
	}
}

func TestALinkThatIsOnlyBehindIsKept(t *testing.T) {
	for _, link := range []pair{{"wallet", "L/0"}, {"L/0", "wallet"}} {
		w := newTriangle(t)
		w.pace[link] = 1
		w.run(10*time.Second, "L/0", "wallet", link[0], link[0])
		if downs := w.nodes["wallet"].downs; downs > 0 {
			t.Errorf("with a queue from %s, the link was given up %d times", link[0], downs)
		}
	}
}

func TestALinkThatIsReadLateIsKept(t *testing.T) {
	w, link := newTriangle(t), pair{"L/0", "wallet"}
	w.cut[link] = true
	w.run(minPatience+minGrace+5*step, "wallet")
	w.cut[link] = false
	if w.run(time.Second, "wallet"); w.nodes["wallet"].downs > 0 {
		t.Error("one search was enough to give the link up")
	}
}

func TestAStarvedNodeIsSlowToSuspectACut(t *testing.T) {
	for strain, wantSearch := range map[Strain]bool{Strain(time.Millisecond): true, Strain(10 * time.Millisecond): false} {
		w := newTriangle(t)
		w.nodes["wallet"].Step(w.now, "", strain)
		w.cut[pair{"wallet", "L/0"}] = true
		if w.run(2*time.Second, "wallet"); (w.nodes["wallet"].downs > 0) != wantSearch {
			t.Errorf("with waits of %v for a CPU, it has turned %d times", time.Duration(strain), w.nodes["wallet"].downs)
		}
		if w.run(4*time.Second, "wallet"); !w.flowing() {
			t.Errorf("with waits of %v for a CPU, it never found a route", time.Duration(strain))
		}
	}
}

func TestAnIdleLinkCostsNothing(t *testing.T) {
	w := newTriangle(t)
	w.run(time.Second, "L/0", "wallet")
	w.run(2 * time.Second)
	w.messages = 0
	if w.run(time.Minute); w.messages > 0 {
		t.Errorf("%d messages were sent", w.messages)
	}
}

func TestOnlyAReplicaMayVouchForASender(t *testing.T) {
	w := newTriangle(t)
	forged := &protocol.Relayed{From: w.directory.Member("wallet").Key, To: w.directory.Member("L/0").Key, Message: encode(&protocol.Turn{Session: 2})}
	for _, to := range []string{"L/0", "L/1"} {
		w.queues[pair{"mallory", to}] = []wire.Value{forged}
	}
	if w.run(time.Second); w.nodes["L/0"].downs > 0 {
		t.Fatal("mallory has spoken for the wallet")
	}
	w.queues[pair{"wallet", "L/1"}] = []wire.Value{forged}
	if w.run(time.Second); w.nodes["L/0"].downs == 0 {
		t.Fatal("the wallet itself is not heard either")
	}
}

func TestAFloodIsNotRelayed(t *testing.T) {
	w := newTriangle(t)
	large := &protocol.Relayed{From: w.directory.Member("mallory").Key, To: w.directory.Member("L/0").Key, Message: make([]byte, 1<<20)}
	w.queues[pair{"mallory", "L/1"}] = slices.Repeat([]wire.Value{large}, 100)
	if w.run(step); w.messages == 0 || w.messages > relayRate>>20 {
		t.Errorf("%d MB were put on the ledger's own link", w.messages)
	}
}

// The direct route has no numbers, so only its Turn says that messages went another way meanwhile.
func TestATurnBeyondTheAllowanceHidesNoGap(t *testing.T) {
	w := newTriangle(t)
	replica, wallet := w.nodes["L/0"], w.nodes["wallet"]
	w.run(time.Second, "wallet")
	w.cut[pair{"wallet", "L/1"}] = true
	wallet.path("L/0").turn("L/1", 0)
	w.run(5*step, "wallet")
	replica.limit.Charge(replica.clock, "wallet", 2*relayRate)
	w.hangUp("wallet", "L/1") // The wallet turns back, and what it sent that way is lost.
	if w.run(5*time.Second, "L/0", "wallet"); !w.flowing() {
		t.Error("the allowance is whole again, and the two do not talk")
	}
}

// The leader reads a follower's link more slowly than mallory has it filled, and the wallet has no other route.
func TestWhatIsRelayedHoldsUpNeitherTheLogNorOtherDetours(t *testing.T) {
	w, shared := newTriangle(t), pair{"L/1", "L/0"}
	w.cut[pair{"wallet", "L/0"}], w.cut[pair{"wallet", "L/2"}], w.pace[shared] = true, true, 100
	junk := &protocol.Relayed{From: w.directory.Member("mallory").Key, To: w.directory.Member("L/0").Key}
	for i := range 500 {
		if i == 100 {
			w.hangUp("L/1", "L/0") // A full window is lost.
		}
		w.queues[pair{"mallory", "L/1"}] = slices.Repeat([]wire.Value{junk}, 300)
		if w.run(step, "wallet"); len(w.queues[shared]) > 2*relayWindow/messageCost {
			t.Fatalf("the log waits behind %d messages", len(w.queues[shared]))
		}
	}
	if behind := w.nodes["wallet"].sent - w.nodes["L/0"].last; behind > 20 {
		t.Errorf("%d of the wallet's messages have not arrived", behind)
	}
}

// Only the replica knows that the link has ended, and its core has nothing more to say.
func TestALinkThatEndsInACutIsGoneRoundAtOnce(t *testing.T) {
	for _, strain := range []Strain{0, Strain(10 * time.Millisecond)} {
		w := newTriangle(t)
		w.nodes["L/0"].Step(w.now, "", strain)
		w.run(time.Second, "L/0", "wallet")
		w.run(2 * time.Second)
		w.cut[pair{"wallet", "L/0"}], w.cut[pair{"L/0", "wallet"}] = true, true
		w.nodes["L/0"].Step(w.now, "wallet", Down{})
		if w.run(minPatience); w.nodes["wallet"].downs == 0 {
			t.Errorf("with waits of %v for a CPU, the wallet has not been told", time.Duration(strain))
		}
	}
}

func TestAPeerThatHasGoneIsNotSoughtForEver(t *testing.T) {
	w := newTriangle(t)
	w.run(time.Second, "L/0", "wallet")
	for _, replica := range names[:3] {
		w.cut[pair{replica, "wallet"}], w.cut[pair{"wallet", replica}] = true, true
	}
	sent := func() int { return len(w.queues[pair{"L/0", "wallet"}]) }
	for range 100 { // Each dial fails.
		w.nodes["L/0"].Step(w.now, "wallet", Down{})
		w.run(10 * step)
	}
	before := sent()
	if w.run(time.Minute); sent() > before {
		t.Errorf("%d more messages were sent", sent()-before)
	}
}

func TestOneLedgersSeeksUseUpOnlyItsOwnAllowance(t *testing.T) {
	directory := &config.Directory{Ledgers: []config.Ledger{{ID: "L"}, {ID: "H"}}}
	for i, name := range []string{"L/0", "L/1", "H/0", "H/1", "C"} {
		m := config.Member{Name: name, Role: config.Replica, Ledger: name[:1], Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()}
		if name == "C" {
			m.Role, m.Ledger = config.Connector, ""
		}
		directory.Members = append(directory.Members, m)
	}
	if err := directory.Index(); err != nil {
		t.Fatal(err)
	}
	c := WithDetours(&config.Node{File: config.File{Name: "C"}, Network: directory}, counterCore{counter: &counter{t: t}})
	seek := func(ledger string, times int) (answers int) {
		m := &protocol.Relayed{From: directory.Member(ledger + "/0").Key, To: directory.Member("C").Key, Message: encode(&protocol.Seek{Number: 1})}
		for range times {
			c.Step(1, ledger+"/1", m)
		}
		for _, e := range c.Ready(1).Send {
			if e.To == ledger+"/1" { // And not the ping that goes by the direct route.
				answers++
			}
		}
		return answers
	}
	if flood := relayRate / messageCost; seek("H", flood) == flood {
		t.Fatal("the flood is within the allowance")
	}
	if seek("L", 1) != 1 {
		t.Error("nothing is left for another ledger")
	}
}

func TestAPathAtEaseLeavesItToTheKernelToSeeACut(t *testing.T) {
	stake := &protocol.Request{Body: &protocol.Prepare{Terms: protocol.Terms{Mode: protocol.Universal}, Expiry: 2e15}}
	for name, c := range map[string]struct {
		before, after func(*triangle)
		within        time.Duration
	}{
		"the link stalls":   {after: func(w *triangle) { w.nodes["wallet"].Step(w.now, "L/0", link.Stalled{}) }, within: 250 * time.Millisecond},
		"nothing shows it":  {within: 2*pingSeldom + minPatience},
		"a proxy hides it":  {before: func(w *triangle) { w.nodes["wallet"].Step(w.now, "L/0", new(link.Proxied)) }, within: pingEvery + 2*minPatience},
		"money is at stake": {before: func(w *triangle) { w.nodes["wallet"].out.Send("L/0", stake) }, within: pingEvery + 2*minPatience},
	} {
		w := newTriangle(t)
		for _, n := range w.nodes {
			n.ToldOfStalls = true
		}
		if w.run(30*time.Second, "wallet"); w.messages > 3000+24 {
			t.Fatalf("3,000 messages took %d", w.messages)
		}
		if c.before != nil {
			c.before(w)
		}
		w.run(10*time.Second, "wallet")
		w.cut[pair{"wallet", "L/0"}], w.cut[pair{"L/0", "wallet"}] = true, true
		heard := w.nodes["L/0"].heard
		if c.after != nil {
			c.after(w)
		}
		if w.run(c.within, "wallet"); w.nodes["L/0"].heard == heard {
			t.Errorf("if %s, nothing has gone round the cut in %v", name, c.within)
		}
	}
}
