package sim

import (
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the weather in which work takes time, and nothing goes wrong but that some parties send
// all that they can. They know when each honest payment falls due, and aim at those moments.

const (
	flooder         = "mallory" // A member with an account on every ledger.
	floodedCustomer = customers - 1
	// leadTime is how long the flooders have to prepare, before the honest orders begin.
	leadTime = 30 * time.Second
	// refundBound is how long after its deadline an honest atomic payment may stay locked.
	refundBound = 2 * time.Second
)

// isFlooder reports whether a name is the flooder's, or an accomplice's.
func isFlooder(name string) bool { return strings.HasPrefix(name, flooder) }

// RunFlood is Run, in a flood. Nothing else in the program may check signatures meanwhile.
func RunFlood(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		f := p.awaitFlood()
		f.drawAttacks()
		if f.oneIn(2) {
			f.bury()
		}
	})
}

// awaitFlood draws a network, and the honest orders that the flooders will aim at.
func (p *plot) awaitFlood() *floods {
	p.weather, p.span = flood, 2*time.Second
	s := p.drawSpec()
	s.costs, s.flooders, s.autoAccept, s.foundAhead = modest, []string{flooder}, false, true
	s.idleBlocks, s.checkpointBytes, s.chunkBytes = 0, 0, 0 // Production's sizes: the tiny ones would limit the rate.
	p.open(s)
	p.audit.untimely = true
	p.runUntil(p.now.Add(warmUp))

	f := &floods{plot: p, samples: map[string][]sample{}}
	p.listener = f.overhear
	f.drawOrders(0) // For the flooders to learn from.
	p.runUntil(p.now.Add(p.span + time.Second))
	p.listener = nil
	f.drawOrders(leadTime)
	return f
}

type floods struct {
	*plot
	targets []*order            // The honest orders that are still to come.
	samples map[string][]sample // By the message's type and its sender's role.
	kinds   []string
	dust    int
}

// A sample is a message that was overheard.
type sample struct {
	from, to *machine
	data     []byte
}

// drawOrders makes honest payments, from the first ledger to the last, that begin after a wait.
func (f *floods) drawOrders(wait time.Duration) {
	w, ledgers := f.world, f.spec.ledgers
	f.targets = nil
	for i := range 6 {
		start, key := wait+w.between(0, f.span), fmt.Sprint("p", wait, i)
		o := &order{Order: client.Order{
			Key: key, Memo: key, Sender: ledgers[0].id + ":0", Receiver: ledgers[len(ledgers)-1].id + ":1", Amount: 100, MaxCost: 5000,
			Mode: []client.Mode{client.Atomic, client.Universal}[i%2], Deadline: w.now.Add(start + 3*time.Second).Time(),
		}}
		switch {
		case i < 2:
			o.action, o.sure = workload.Accept, true
		case o.Mode == client.Atomic:
			o.action = workload.Never
		default: // As late as a receiver can claim.
			o.action, o.wait = workload.AtDeadline, f.spec.bounds.Worst()-w.between(300*ms, time.Second)
		}
		f.targets, f.end = append(f.targets, o), max(f.end, w.now.Add(start))
		w.after(start, func() { w.place(o, o.Order) })
	}
}

// drawAttacks starts one to three kinds of flood.
func (f *floods) drawAttacks() {
	for range 1 + f.rand.IntN(3) {
		pick(f.world, []func(){f.escrows, f.orders, f.replay, f.replay})()
	}
}

// moment draws a time shortly before some honest payment needs the network.
func (f *floods) moment() protocol.Instant {
	return protocol.InstantOf(pick(f.world, f.targets).Deadline).Add(f.between(-time.Second, time.Second))
}

// spread calls do n times, evenly over a span that begins at a time.
func (f *floods) spread(n int, from protocol.Instant, span time.Duration, do func()) {
	for i := range n {
		f.agenda.Add(from.Add(span/time.Duration(n)*time.Duration(i)), do)
	}
	f.end = max(f.end, from.Add(span))
}

// escrows has the member lock single cents for one payee, all of which fall due together.
func (f *floods) escrows() {
	c := pick(f.world, f.spec.connectors)
	ledger, payee, due := pick(f.world, c.ledgers), pick(f.world, []string{c.name, c.name, "0", "1"}), f.moment()
	model := protocol.Prepare{Payee: payee, Amount: 1, Terms: protocol.Terms{Mode: protocol.Universal, Deadline: due}, Expiry: due}
	if len(f.audit.shown) > 0 && f.oneIn(3) {
		model.Terms.Mode, model.Expiry = protocol.Atomic, 0
		for _, e := range f.audit.shown {
			if e.Terms.Mode == protocol.Atomic {
				model.Terms.Committee = e.Terms.Committee
			}
		}
	}
	model.Route.Origin = pick(f.world, []string{"nobody", flooder, walletOf(ledger)})
	model.Route.Letters = slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, pick(f.world, []int{1, protocol.MaxHops, protocol.MaxHops}))
	f.park(ledger, model, 6000)
}

// bury does that with the largest escrows, where a connector pays out for the honest payments.
// They are atomic, so that the connector cannot hand them back before they fall due, and the ledger does not limit how many do.
func (f *floods) bury() {
	for _, e := range slices.Backward(f.audit.shown) {
		if e.Terms.Mode == protocol.Universal && f.directory.Is(e.Payer, config.Connector) {
			due := protocol.InstantOf(pick(f.world, f.targets[2:]).Deadline)
			f.park(e.ledger, protocol.Prepare{
				Payee: e.Payer, Amount: 1, Terms: protocol.Terms{Mode: protocol.Atomic, Committee: f.audit.committee(), Deadline: due},
				Route: protocol.Route{Origin: "nobody", Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)},
			}, 8000)
			return
		}
	}
}

// park prepares copies of an escrow. A ledger limits how many may expire in one period, so they do on both sides of the nearest boundary.
func (f *floods) park(ledger string, model protocol.Prepare, n int) {
	f.say("%s pays dust to %s:%s: %s", flooder, ledger, model.Payee, model.Terms.Mode)
	f.counts["floods, escrows"]++
	f.spread(n, f.now, leadTime, func() {
		prepare := model
		if prepare.Expiry != 0 {
			prepare.Expiry = protocol.InstantOf(model.Expiry.Time().Round(book.DuePeriod)) - protocol.Instant(n%2)
			prepare.Terms.Deadline, n = prepare.Expiry, n-1
		}
		prepare.Slot = protocol.Slot{Payer: flooder, Key: protocol.KeyOf(f.key())}
		prepare.Terms.Details = prepare.Key
		f.named[flooder].inject(f.leader(ledger), &protocol.Request{Tag: uint64(f.dust), Body: &prepare})
	})
}

// orders has a customer send single cents that nobody answers, all with one deadline.
func (f *floods) orders() {
	from, to := f.spec.ledgers[0].id, pick(f.world, f.spec.ledgers).id
	model := client.Order{
		Sender: fmt.Sprintf("%s:%d", from, floodedCustomer), Receiver: to + ":0", Amount: 1, MaxCost: 5000,
		Mode: pick(f.world, []client.Mode{client.Atomic, client.Universal}), Deadline: f.moment().Time(),
	}
	f.say("%s orders dust: %+v", model.Sender, model)
	f.counts["floods, orders"]++
	f.spread(4000, f.now, leadTime-time.Second, func() {
		o := &order{Order: model, action: workload.Never, dust: true}
		o.Key = f.key()
		o.Memo = o.Key
		f.place(o, o.Order)
	})
}

func (f *floods) key() string {
	f.dust++
	return fmt.Sprint("dust", f.dust)
}

func (f *floods) overhear(from *machine, e node.Envelope) {
	kind := fmt.Sprintf("%s %T", from.Role, e.Message)
	if r, ok := e.Message.(*protocol.Request); ok {
		kind = fmt.Sprintf("%s %T", from.Role, r.Body)
	}
	if to := f.named[e.To]; to != nil && to.Name != operator && (from.Role != config.Replica || to.Role == config.Notary) {
		if f.samples[kind] == nil {
			f.kinds = append(f.kinds, kind)
		}
		f.samples[kind] = append(f.samples[kind], sample{from, to, wire.EncodeMessage(e.Message)})
	}
}

// replay has the member, or a notary, send variations on one overheard message to all who might take it.
// It knows no formats, so it covers every message, those of the future too.
func (f *floods) replay() {
	kind := pick(f.world, f.kinds)
	s, by := pick(f.world, f.samples[kind]), f.named[flooder]
	if s.from.Role == config.Notary {
		by = f.all(config.Notary)[0]
	}
	length, field := pick(f.world, []int{1, 100, 1000}), f.rand.Uint64()
	f.say("%s replays a message of %s, with lists of %d", by.Name, kind, length)
	f.counts["floods, replays"]++
	f.spread(40_000/(length+3), f.moment().Add(-3*time.Second), 4*time.Second, func() {
		for _, to := range f.all(s.to.Role) {
			if to != by && to.Name != flooder && to.Ledger == s.to.Ledger {
				message, _ := wire.DecodeMessage(s.data)
				f.vary(reflect.ValueOf(message), length, field)
				by.inject(to, message)
			}
		}
	})
}

// vary makes a value's outermost lists a length, and scrambles some of its hashes, keys and signatures: the same ones for the same choice.
func (f *floods) vary(v reflect.Value, length int, choice uint64) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			f.vary(v.Elem(), length, choice)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			f.vary(v.Field(i), length, (choice+uint64(i))*0x9e3779b97f4a7c15)
		}
	case reflect.Array:
		if v.CanSet() && choice>>62 == 0 {
			for i := range 8 {
				v.Index(i).SetUint(f.rand.Uint64N(256))
			}
		}
	case reflect.Slice:
		if v.CanSet() && v.Len() > 0 && v.Type().Elem().Kind() == reflect.Struct {
			for v.Len() < length {
				v.Set(reflect.Append(v, v.Index(0)))
			}
			for i := range v.Len() {
				f.vary(v.Index(i), 0, choice)
			}
		}
	}
}

// inject sends a message that the machine's core knows nothing of.
func (m *machine) inject(to *machine, message wire.Value) {
	m.process.send(node.Envelope{To: to.Name, Message: message})
	m.process.flush()
}

// A sink is the flooder's core. It ignores its answers.
type sink struct{}

func (sink) Step(protocol.Instant, string, any)  {}
func (sink) Ready(protocol.Instant) node.Effects { return node.Effects{} }
