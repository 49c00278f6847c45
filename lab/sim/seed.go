package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A Result is what came of one seed.
type Result struct {
	Seed   uint64
	Err    error          // The first broken promise, or a core's panic.
	Digest uint64         // Of every message and its time.
	Counts map[string]int // What happened, to show that the run was not idle.
}

// A weather is how badly a run treats its network.
type weather string

const (
	calm   weather = "calm"   // No faults, though nodes may cheat.
	rough  weather = "rough"  // Ledgers and connectors stay within their bounds, so nobody honest may lose money.
	storm  weather = "storm"  // Anything but too many liars and lost disks.
	flood  weather = "flood"  // No faults, but work takes time, and some parties send all that they can.
	forked weather = "forked" // The committees' logs fork.
)

// A plot is the part of a run that its seed makes up.
type plot struct {
	*world
	weather  weather
	span     time.Duration // Orders and faults begin within it.
	commit   time.Duration // The most that a fault within the bounds adds to a commit.
	suspects []*machine    // The notaries that may lie or lose their disks.
	cheating bool
	sleepy   bool // As in the spec.
	unaided  bool // No origin gets a spare signature, with which it would cover for a connector that fails to claim.
	parallel bool // Every order is atomic, and commits are slow.
	uniform  bool // Everyone has the same trust, and plenty of money.
	ambushes []ambush
	end      protocol.Instant // Of the last fault.
}

// warmUp is time enough for every ledger to elect a leader.
const warmUp = 1500 * ms

// Run plays one seed. It writes all that happens to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) Result { return runAt(0, seed, trace) }

// RunBeat is Run with every replica and notary set to the longest beat.
func RunBeat(seed uint64, trace io.Writer) Result { return runAt(protocol.LongestBeat, seed, trace) }

func runAt(beat time.Duration, seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		p.weather = pick(p.world, []weather{calm, rough, rough, rough, storm, storm, storm, storm})
		p.span = p.between(time.Second, 6*time.Second)
		p.listener = p.spring
		s := p.drawSpec()
		s.beat = beat
		p.open(s)
		p.runUntil(p.now.Add(warmUp))
		p.openForBusiness()
		p.drawCheats()
		p.drawFaults()
		p.drawOrders()
		p.drawThefts()
	})
}

// play has draw make up a run, and sees it through.
func play(seed uint64, trace io.Writer, draw func(*plot)) (result Result) {
	p := &plot{world: newWorld(rand.New(rand.NewPCG(seed, 0)), trace)}
	p.keepsFiles, p.sleepy, p.unaided = seed%2 == 1, seed%3 == 0, seed%5 < 2
	p.remits = seed/Remittances == 1
	defer func() {
		result = Result{Seed: seed, Err: asError(recover()), Digest: p.digest.Sum64(), Counts: p.counts}
		p.close()
	}()
	draw(p)
	p.counts["runs, "+string(p.weather)]++
	p.say("%s weather on %+v", p.weather, *p.spec)
	p.runUntil(p.end)
	p.say("all is healed")
	if p.weather == forked {
		p.runUntil(max(p.now, p.audit.lastDue()).Add(recovery))
	}
	switch {
	case !p.alarmed(), p.weather == flood: // A notary that floods also lies, which raises the alarm.
		p.audit.finish()
	case p.weather == forked:
		p.counts["runs with an alarm"]++
	default:
		p.audit.breach("only a fork raises its alarm", "no log has forked")
	}
	return result
}

func asError(panicked any) error {
	switch b := panicked.(type) {
	case nil:
		return nil
	case breach:
		return b
	}
	return fmt.Errorf("panic: %v\n%s", panicked, debug.Stack())
}

// drawSpec makes a chain of ledgers, with one or two connectors between neighbours.
func (p *plot) drawSpec() *spec {
	w := p.world
	p.commit, p.uniform = pick(w, []time.Duration{0, 0, 400 * ms, 1500 * ms}), w.oneIn(2)
	if p.weather == flood {
		p.commit, p.uniform = 0, true
	}
	s := &spec{
		// As "relay init" would publish them.
		bounds:   protocol.Bounds{Message: 100 * ms, Commit: 250*ms + p.commit*5/4, Failover: 1500 * ms, Skew: 50 * ms},
		downtime: pick(w, []time.Duration{time.Second, 3 * time.Second}),
		latency:  pick(w, []time.Duration{ms, 4 * ms, 15 * ms}), busy: pick(w, []time.Duration{0, ms, 4 * ms}),
		sync: pick(w, []time.Duration{ms, 5 * ms, 25 * ms}), block: pick(w, []time.Duration{10 * ms, 60 * ms}),
		sleepy: p.sleepy, signedLost: p.unaided, lossy: true, fickleLog: p.weather != calm && w.oneIn(2),
		roomless: w.oneIn(5), autoAccept: w.oneIn(8), idleBlocks: pick(w, []int{0, 0, 0, 200}),
		checkpointBytes: pick(w, []int{0, 0, 1500, 6000}), chunkBytes: pick(w, []int{0, 1500}),
	}
	f := pick(w, []int{1, 1, 1, 1, 1, 1, 1, 2})
	for i := range 3*f + 1 + w.rand.IntN(3) {
		s.notaries = append(s.notaries, fmt.Sprint("N", i))
	}
	drawTrust := func() trust {
		t := trust{slices.Clone(s.notaries), f}
		for !p.uniform && w.oneIn(4) && len(t.notaries) > 0 {
			i := w.rand.IntN(len(t.notaries))
			t.notaries = slices.Delete(t.notaries, i, i+1)
		}
		return t
	}
	connect := func(ledgers ...string) {
		c := connectorSpec{
			name: fmt.Sprint("c", len(s.connectors)), ledgers: ledgers, trust: drawTrust(), standby: w.oneIn(4),
			rate: [2]uint64{90 + w.rand.Uint64N(30), 100}, fee: protocol.Amount(w.rand.IntN(10)), money: 1_000_000,
		}
		if !p.uniform && w.oneIn(4) {
			c.money = 1500
		}
		s.connectors = append(s.connectors, c)
	}
	ids := []string{"A", "B", "C", "D"}[:pick(w, []int{2, 3, 3, 4})]
	for i, id := range ids {
		s.ledgers = append(s.ledgers, ledgerSpec{id: id, replicas: pick(w, []int{1, 1, 1, 3, 3, 3, 3, 5}), trust: drawTrust()})
		for n := pick(w, []int{1, 2, 2}); i > 0 && n > 0; n-- {
			connect(ids[i-1], id)
		}
	}
	if len(ids) > 2 && w.oneIn(4) {
		connect(ids[:3]...)
	}
	return s
}

func (p *plot) drawOrders() {
	w, ledgers := p.world, p.spec.ledgers
	address := func(l ledgerSpec) string { return fmt.Sprintf("%s:%d", l.id, w.rand.IntN(customers)) }
	for i := range 3 + w.rand.IntN(10) {
		start, from, to := w.between(0, p.span), ledgers[0], ledgers[len(ledgers)-1]
		if w.oneIn(3) {
			from, to = pick(w, ledgers), pick(w, ledgers)
		}
		left, key := pick(w, []time.Duration{300 * ms, 1500 * ms, 4 * time.Second, 4 * time.Second}), fmt.Sprint("p", i)
		if p.weather == rough {
			left += 4 * p.commit
		}
		if at := w.now.Add(start).Time().UnixMilli(); w.oneIn(2) {
			key = fmt.Sprintf("%08x-%04x-7000-8000-%012x", at>>16, at&0xffff, i) // A UUIDv7.
		}
		o := &order{
			Order: client.Order{
				Key: key, Memo: key, Sender: address(from), Receiver: address(to), Amount: 100 + w.rand.Int64N(900),
				MaxCost: 5000, Mode: pick(w, []client.Mode{client.Atomic, client.Universal, client.Auto}),
				Deadline: w.now.Add(start + left).Time(),
			},
			action: workload.Accept, fickle: w.oneIn(3),
		}
		if p.parallel {
			o.Mode, o.Deadline = client.Atomic, o.Deadline.Add(pick(w, []time.Duration{0, 4 * time.Second}))
		}
		switch w.rand.IntN(12) {
		case 0:
			o.action, o.wait = workload.Decline, w.between(0, 500*ms)
		case 1:
			o.action = workload.Never
		case 2, 3: // A race with the notaries' clocks.
			o.action, o.wait = workload.AtDeadline, w.between(-3*p.spec.latency, p.spec.latency)
		case 4, 5: // A race with the last hop's expiry.
			o.action, o.wait = workload.AtDeadline, p.spec.bounds.Worst()-w.between(100*ms, 400*ms)
		case 6:
			o.wait = w.between(0, left)
		case 7:
			o.MaxCost = o.Amount + w.rand.Int64N(100)
		default:
			o.sure = p.weather == calm && p.uniform && !p.cheating && left > 2*time.Second
		}
		if p.spec.autoAccept {
			o.action, o.wait = workload.Accept, 0
		}
		if p.spec.autoAccept && w.oneIn(6) { // Its receiver chooses to be asked, at the last moment.
			receiver, _ := protocol.ParseAddress(o.Receiver)
			w.after(max(start-100*ms, 0)+w.between(0, 200*ms), func() {
				w.walletFor(o.Receiver).call(func(_ *process, core *wallet.Wallet) {
					core.Choose(receiver.Account, false, func(struct{}, *client.Error) {})
				})
			})
		}
		if w.drawOptions(o); o.Sender == o.Receiver {
			continue
		}
		p.end = max(p.end, w.now.Add(start))
		w.after(start, func() { w.place(o, o.Order) })
		if again := start + w.between(0, 2*left); w.oneIn(4) {
			p.end = max(p.end, w.now.Add(again))
			w.after(again, func() { w.place(o, o.Order) })
		}
	}
}
