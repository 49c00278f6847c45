package notary_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A rush is a wallet that submits 2,000 real payments a second.
type rush struct {
	*model
	sent          map[protocol.PaymentID]protocol.Instant
	slowest       time.Duration
	said, carried int // Observations and lines in the members' entries.
}

func newRush(t *testing.T, members int) *rush {
	r := &rush{model: newModel(t, members), sent: map[protocol.PaymentID]protocol.Instant{}}
	r.heard = func(_ string, m wire.Value) {
		verdicts := m.(*protocol.Verdicts)
		if !r.proves(verdicts) {
			t.Error("a certificate is false")
		}
		for _, leaf := range verdicts.Leaves {
			if sent, ok := r.sent[leaf.Payment]; ok && leaf.Execute {
				r.slowest = max(r.slowest, r.now.Sub(sent))
				delete(r.sent, leaf.Payment)
			}
		}
	}
	r.tamper = func(_, to string, m wire.Value) wire.Value {
		if e, ok := m.(*tally.Entry); ok && to == r.names[1+e.Member%(members-1)] {
			r.said += len(e.Said())
			for _, b := range e.Carried.Batches {
				r.carried += len(b.Answers)
			}
		}
		return m
	}
	return r
}

// pay submits so many batches of 40, and names each member in turn as the carrier.
func (r *rush) pay(batches int, fast bool) {
	for i := range batches {
		responses := make([]protocol.Response, 40)
		for j := range responses {
			responses[j] = protocol.Response{Terms: r.terms(r.now.Add(time.Minute)), Accept: true, Ledgers: []string{"L"}}
			r.sent[responses[j].Terms.ID()] = r.now
		}
		m := r.receiver.Submit(responses...)
		m.Fast, m.Carrier = fast, i%len(r.names)
		for _, name := range r.names {
			r.send("ledger", name, &protocol.Arrivals{Payments: 80, Held: 80})
			r.send("wallet", name, m)
		}
		r.run(20 * time.Millisecond)
	}
}

func (r *rush) wantAllPaid(within time.Duration) {
	r.t.Helper()
	if r.run(within); len(r.sent) > 0 || r.slowest > within {
		r.t.Errorf("%d payments have no verdict, and one took %v", len(r.sent), r.slowest)
	}
}

func TestABusyCommitteeWithADeadMemberLogsEachAnswerOnce(t *testing.T) {
	slow.Medium(t)
	for _, members := range []int{4, 7} {
		for _, fast := range []bool{false, true} {
			t.Run(fmt.Sprint(members, fast), func(t *testing.T) {
				r := newRush(t, members)
				r.kill(0)
				r.pay(40, fast)
				r.wantAllPaid(150 * time.Millisecond)
				r.said, r.carried = 0, 0
				r.pay(14, fast)
				if r.wantAllPaid(150 * time.Millisecond); r.said > 0 || r.carried != 14*40 {
					t.Errorf("they logged %d observations, and carried %d answers", r.said, r.carried)
				}
			})
		}
	}
}

func TestABusyCommitteeDoesWithoutACarrierThatLogsNothing(t *testing.T) {
	r := newRush(t, 4)
	r.censored[0] = true
	r.pay(50, false)
	r.wantAllPaid(time.Second)
}

// Every carried vote is then of a past epoch, and every observation in a bundle.
func TestABusyCommitteeLosesNoAnswerInAPowerCut(t *testing.T) {
	slow.Medium(t)
	r := newRush(t, 4)
	r.pay(40, false)
	r.stalled = true
	r.pay(5, false)
	r.run(50 * time.Millisecond)
	for i, it := range r.members {
		r.start(i, it.disk.Synced())
	}
	r.stalled, r.pool = false, nil
	r.run(3 * time.Second)
	r.now = r.now.Add(time.Minute)
	for id := range r.sent {
		r.send("ledger", "n1", ask(r.made[id]))
	}
	if r.run(time.Second); len(r.sent) > 0 {
		t.Errorf("%d payments that every member had accepted have not executed", len(r.sent))
	}
	for _, table := range []store.Table{store.Bundles, store.Observations} {
		if r.members[0].disk.Any(table.Key(r.committee.ID())) {
			t.Errorf("table %c still has rows", table)
		}
	}
}

func TestANotarySaysThatItIsLoadedUntilItHasLongBeenRelieved(t *testing.T) {
	slow.Medium(t)
	r := newRush(t, 1)
	var batch []*protocol.Submit
	for range 200 {
		batch = append(batch, r.submit(r.terms(r.now.Add(time.Minute)), true))
	}
	m := r.batches(batch, true, 0)[0]
	for _, phase := range []struct {
		perSecond int
		length    time.Duration
		loaded    bool
	}{{4000, 2 * time.Second, false}, {10_000, 2 * time.Second, true}, {200, 50 * time.Second, true}, {200, 20 * time.Second, false}} {
		r.heard = nil
		for end := r.now.Add(phase.length); r.now < end; r.run(200 * time.Second / time.Duration(phase.perSecond)) {
			r.send("ledger", "n0", &protocol.Arrivals{Payments: 400, Held: 400})
			r.send("wallet", "n0", m)
		}
		if r.charters(0).Loaded != phase.loaded {
			t.Errorf("it is wrong after %+v", phase)
		}
	}
}
