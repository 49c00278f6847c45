package attacks_test

// These attacks make work for a committee of seven, or for a ledger's questions to it. Meanwhile other
// customers pay ten times a second, and leave as many payments unanswered. None of those may be late.

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Ledgers X and Y, with their wallets, belong to the attackers.
const crowdSpec = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 3, "customers": 100, "balance": 1000000, "trust": "all"},
  {"id": "B", "asset": "USD", "scale": 2, "replicas": 3, "customers": 100, "balance": 1000000, "trust": "all"},
  {"id": "X", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},
  {"id": "Y", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}, {"id": "N4"}, {"id": "N5"}, {"id": "N6"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3", "N4", "N5", "N6"], "f": 2}},
 "connectors": [
  {"id": "C", "trust": "all", "accounts": {"A": 0, "B": 100000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]}]}`

const (
	crowdTime   = 8 * time.Second
	crowdRound  = 100 * time.Millisecond
	promptBound = time.Second
)

var outsiders = []string{local.Replica("X", 0), local.Replica("Y", 0), local.Wallet("X"), local.Wallet("Y")}

// A crowd is a network under attack.
type crowd struct {
	*local.Network
	committee protocol.Committee
	members   []string // In the committee's order.
	receiver  protocol.PrivateKey
}

// A script returns what an attacker sends to one member in one round. Each round is 1,000 payments.
type script func(c *crowd, attacker string, round, member int) []wire.Value

func (c *crowd) madeUp(deadline time.Time, seeds ...any) []protocol.Terms {
	terms, seed, id := make([]protocol.Terms, 1000), fmt.Sprint(seeds...), c.committee.ID()
	for i := range terms {
		terms[i] = protocol.Terms{
			Mode: protocol.Atomic, Committee: id, Deadline: protocol.InstantOf(deadline),
			Receiver: c.receiver.Public().Key(), Details: protocol.Digest("", &seed, &i),
		}
	}
	return terms
}

// signed makes up payments with their receiver's signatures, or with one that is good for nothing. They are in as many batches
// as a notary will vote for. It turns away any whose deadline is beyond a charter's reach, so these are just within that.
func (c *crowd) signed(forged bool, seeds ...any) (submits []*protocol.Submit) {
	for some := range slices.Chunk(c.madeUp(crowdDeadline, seeds...), 50) {
		var responses []protocol.Response
		for _, terms := range some {
			responses = append(responses, protocol.Response{Terms: terms, Accept: true, Ledgers: []string{"A", "B"}})
		}
		m := c.receiver.Submit(responses...)
		m.Fast = true
		if forged {
			m.Signature = c.receiver.Sign(protocol.Hash{})
		}
		submits = append(submits, m)
	}
	return submits
}

var crowdDeadline = time.Now().Add(2 * time.Hour)

// observed is a member's observations of a batch, each with a signature of its own to check.
func (c *crowd) observed(m *protocol.Submit, forged bool) (list []tally.Observation) {
	for _, r := range m.Responses() {
		proof := &protocol.Proof{Signature: m.Signature}
		if !forged {
			proof.Signature = c.receiver.Sign(r.Terms.ID().Acceptance())
		}
		list = append(list, tally.Observe(&r.Terms, tally.Accepted, proof))
	}
	return list
}

// With different set, each member hears of other payments.
func asks(different bool) script {
	return func(c *crowd, attacker string, round, member int) []wire.Value {
		if !different {
			member = 0
		}
		return []wire.Value{&protocol.Ask{Payments: c.madeUp(time.Unix(1, 0), attacker, round, member)}}
	}
}

func submits(different, forged bool) script {
	var made sync.Map
	return func(c *crowd, attacker string, round, member int) []wire.Value {
		if !different {
			member = 0
		}
		seed := fmt.Sprint(attacker, round, member)
		if messages, ok := made.Load(seed); ok {
			return messages.([]wire.Value)
		}
		var messages []wire.Value
		for _, m := range c.signed(forged, seed) {
			messages = append(messages, m)
		}
		made.Store(seed, messages)
		return messages
	}
}

// vouches has a ledger say that all its wallet's payments are real.
func vouches(*crowd, string, int, int) []wire.Value {
	return []wire.Value{&protocol.Arrivals{Payments: 1000, Held: 1 << 20}}
}

// consenting has each payment need as many consents as it can. They are false, and by more keys than a notary keeps tables for.
func consenting() script {
	keys := make([]protocol.PublicKey, 4096)
	for i := range keys {
		keys[i] = protocol.KeyFromSeed(protocol.KeyOf(fmt.Sprint(i))).Public()
	}
	var made sync.Map
	return func(c *crowd, attacker string, round, _ int) (messages []wire.Value) {
		if messages, ok := made.Load(fmt.Sprint(attacker, round)); ok {
			return messages.([]wire.Value)
		}
		proof, next := protocol.Proof{Signature: c.receiver.Sign(protocol.Hash{})}, 0
		for some := range slices.Chunk(c.madeUp(crowdDeadline, attacker, round), 50) {
			var responses []protocol.Response
			for _, terms := range some {
				r, met := protocol.Response{Terms: terms, Accept: true}, []protocol.Hash{}
				for range protocol.MaxConsents {
					consent := protocol.Consent{Key: keys[next%len(keys)], Proof: proof}
					r.Consents, met, next = append(r.Consents, consent), append(met, consent.Meets()), next+1
				}
				r.Terms.Consents = protocol.ConsentsOf(met)
				responses = append(responses, r)
			}
			messages = append(messages, c.receiver.Submit(responses...))
		}
		made.Store(fmt.Sprint(attacker, round), messages)
		return messages
	}
}

// faulty has a member put made-up payments into the log, submit others and vote for them, and ask for the committee's past.
func faulty(forged bool) script {
	var made sync.Map
	return func(c *crowd, attacker string, round, _ int) []wire.Value {
		if messages, ok := made.Load(fmt.Sprint(attacker, round)); ok {
			return messages.([]wire.Value)
		}
		within := notary.Within{Committee: c.committee.ID()}
		me := slices.Index(c.members, attacker)
		entry := &tally.Entry{Committee: within.Committee, Member: me, Life: 1}
		messages := []wire.Value{entry}
		for _, m := range c.signed(forged, attacker, round) {
			entry.Observations = append(entry.Observations, c.observed(m, forged)...)
		}
		for _, m := range c.signed(forged, attacker, round, "batch") {
			votes := &protocol.Votes{Committee: m.Committee, Fast: true, Member: me, Signature: m.Signature}
			for _, v := range m.Verdicts() {
				votes.Roots = append(votes.Roots, v.Leaf())
			}
			messages = append(messages, m, votes)
		}
		entry.Signature = must(c.Config(attacker)).Key.Sign(entry.Digest())
		for page := range uint64(100) {
			messages = append(messages, &deliver.Endorsement{Committee: within.Committee, Page: (uint64(round)*100+page)%2000 + 1, Reply: true})
		}
		for range 5 {
			messages = append(messages, &statesync.Fetch{Committee: within.Committee, Page: uint64(round + 1)})
		}
		made.Store(fmt.Sprint(attacker, round), messages)
		return messages
	}
}

func TestMadeUpPaymentsDelayNobody(t *testing.T) {
	slow.Timed(t)
	for _, attack := range []struct {
		name                       string
		ledgers, wallets, notaries script
	}{
		{"the same payments to every member", asks(false), submits(false, false), nil},
		{"different payments to each member", asks(true), submits(true, false), nil},
		{"forgeries", asks(false), submits(true, true), faulty(true)},
		{"with f faulty members", asks(false), submits(false, false), faulty(false)},
		{"vouched for by their ledgers", vouches, submits(false, false), nil},
		{"vouched for, and different for each member", vouches, submits(true, false), nil},
		{"vouched for, with false consents", vouches, consenting(), nil},
	} {
		t.Run(attack.name, func(t *testing.T) {
			startCrowd(t).flood(t, attack.ledgers, attack.wallets, attack.notaries)
		})
	}
}

// Run this one under taskset, so that the nodes and their attackers have two cores.
func TestMadeUpPaymentsDelayNobodyOnTwoCores(t *testing.T) {
	bugs.Open(t, 414, bugs.Sometimes)
	slow.Timed(t)
	if runtime.NumCPU() > 2 {
		t.Skip("it needs a machine of two cores")
	}
	newCrowd(t).flood(t, asks(false), submits(false, false), faulty(false))
}

// flood runs the attackers' scripts, and watches the other customers' payments meanwhile.
func (c *crowd) flood(t *testing.T, ledgers, wallets, notaries script) {
	scripts := map[string]script{outsiders[0]: ledgers, outsiders[1]: ledgers, outsiders[2]: wallets, outsiders[3]: wallets}
	if notaries != nil { // Their turns to propose follow each other.
		scripts[c.members[0]], scripts[c.members[1]] = notaries, notaries
	}
	var work, ready sync.WaitGroup
	begin := make(chan struct{})
	for attacker, script := range scripts {
		ready.Add(1)
		work.Go(func() { c.attack(t.Context(), attacker, script, ready.Done, begin) })
	}
	ready.Wait()
	close(begin)
	c.watch(t, time.Now().Add(time.Second), crowdTime-time.Second)
	work.Wait()
}

func startCrowd(t *testing.T) *crowd {
	slow.Cores(t, 8, "it times only how long seven notaries and their attackers wait for one")
	return newCrowd(t)
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{Network: start(t, crowdSpec, outsiders...), receiver: protocol.KeyFromSeed([32]byte{1})}
	c.committee = committeeOf(c.Network, 7)
	for _, key := range c.committee.Identities() {
		c.members = append(c.members, c.Directory.Identified(key).Name)
	}
	ctx, a := t.Context(), must(c.Client("A"))
	must(0, must(c.Client("B")).SetAutoAccept(ctx, "B:2", true))
	first := client.Order{Key: "first", Sender: "A:1", Receiver: "B:2", Amount: 100, MaxCost: 200, Mode: client.Atomic}
	must(a.Pay(ctx, first))
	if p := must(a.Wait(ctx, first.Sender, first.Key)); p.State != client.Paid {
		t.Fatalf("the committee does not work: %s %v", p.State, p.Failure)
	}
	return c
}

// attack makes all its messages first, so that signing them takes no time from the network.
func (c *crowd) attack(ctx context.Context, attacker string, script script, ready func(), begin <-chan struct{}) {
	rounds := make([][][]wire.Value, crowdTime/crowdRound)
	for round := range rounds {
		for member := range c.members {
			rounds[round] = append(rounds[round], script(c, attacker, round, member))
		}
	}
	if slices.Contains(c.members, attacker) {
		c.Kill(attacker)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	config := must(c.Config(attacker))
	mesh := must(link.New(ctx, config.Key, config.Network))
	ready()
	<-begin
	for ticks := time.Tick(crowdRound); len(rounds) > 0; mesh.Flush() {
		select {
		case e := <-mesh.Urgent():
			mesh.Handle(e, ignore)
		case e := <-mesh.Events():
			mesh.Handle(e, ignore)
		case <-ticks:
			for member, messages := range rounds[0] {
				for i := 0; i < len(messages) && c.members[member] != attacker; i++ {
					mesh.Send(c.members[member], messages[i])
				}
			}
			rounds = rounds[1:]
		}
	}
}

// watch makes payments that end within a span of time: some accepted at once, and some left to reach their deadlines.
func (c *crowd) watch(t *testing.T, from time.Time, lasts time.Duration) {
	ctx, a := t.Context(), must(c.Client("A"))
	var work sync.WaitGroup
	paid, refunded := make([]time.Duration, lasts/crowdRound), make([]time.Duration, lasts/crowdRound)
	for i := range paid {
		at := from.Add(time.Duration(i) * crowdRound)
		work.Go(func() {
			time.Sleep(time.Until(at))
			o := client.Order{Key: fmt.Sprint(i), Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 200, Mode: client.Atomic}
			must(a.Pay(ctx, o))
			p := must(a.Wait(ctx, o.Sender, o.Key))
			paid[i] = time.Since(at)
			if p.State != client.Paid {
				t.Errorf("an accepted payment was %s: %v", p.State, p.Failure)
			}
		})
		work.Go(func() {
			time.Sleep(time.Until(at.Add(-5 * time.Second)))
			deadline := slices.MaxFunc([]time.Time{at, time.Now().Add(3 * time.Second)}, time.Time.Compare)
			o := client.Order{Key: fmt.Sprint(i), Sender: "A:0", Receiver: "B:1", Amount: 1, MaxCost: 200, Mode: client.Atomic, Deadline: deadline}
			must(a.Pay(ctx, o))
			if p := must(a.Wait(ctx, o.Sender, o.Key)); p.State != client.Refunded {
				t.Errorf("an unanswered payment was %s: %v", p.State, p.Failure)
				return
			}
			refunded[i] = lastSettled(ctx, a, o).Sub(deadline)
		})
	}
	work.Wait()
	slices.Sort(paid)
	slices.Sort(refunded)
	t.Logf("paid: median %v, longest %v; refunded after the deadline: median %v, longest %v",
		paid[len(paid)/2], slices.Max(paid), refunded[len(refunded)/2], slices.Max(refunded))
	if worst := slices.Max(refunded); worst > refundBound {
		t.Errorf("PROMISE 4 BROKEN: money stayed locked for %v past its deadline", worst)
	}
	if p90 := paid[len(paid)*9/10]; p90 > promptBound {
		t.Errorf("a tenth of the accepted payments took %v or more", p90)
	}
}

// lastSettled waits until every hop of a payment has settled, and returns when the last did.
func lastSettled(ctx context.Context, wallet *client.Client, o client.Order) (last time.Time) {
	for ; ; time.Sleep(200 * time.Millisecond) {
		hops := must(wallet.Trace(ctx, o.Sender, o.Key)).Hops
		if slices.ContainsFunc(hops, func(h client.Hop) bool { return h.SettledAt.IsZero() }) {
			continue
		}
		return slices.MaxFunc(hops, func(a, b client.Hop) int { return a.SettledAt.Compare(b.SettledAt) }).SettledAt
	}
}

// On the second ledger the dust and everyone else's payments have one payer and, for those left unanswered, one payee.
func TestDustThroughAConnectorDelaysNobody(t *testing.T) {
	slow.Timed(t)
	c := startCrowd(t)
	ctx, a := t.Context(), must(c.Client("A"))
	deadline := time.Now().Add(25 * time.Second)
	for key := 0; time.Until(deadline) > 8*time.Second; time.Sleep(150 * time.Millisecond) {
		var b client.Batch
		for range client.MaxBatch {
			key++
			b.Orders = append(b.Orders, client.Order{Key: fmt.Sprint(key), Sender: "A:5", Receiver: "B:1", Amount: 1, MaxCost: 10, Mode: client.Atomic, Deadline: deadline})
		}
		must(a.Batch(ctx, b))
	}
	held := must(a.Account(ctx, "A:5")).Held
	if t.Logf("the customer has %d cents held", held); held < 10_000 {
		t.Fatal("that is too little dust")
	}
	c.watch(t, deadline, 3*time.Second)
}
