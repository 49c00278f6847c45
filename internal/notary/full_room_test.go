package notary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Every notary is honest. One firm's ledger has twelve replicas, of the fifteen that an entry may list. One after another they ask each
// member about made-up payments that the others have not heard of, until there is no room, and then keep that up at a trickle.
//
// Two seconds later an honest wallet, with its ledger's credit, accepts 500 payments 400 ms before their deadline, and 500 others go
// unanswered. The honest ledger then asks about all that are open, twice a second. In the control the hostile one uses one replica.
func TestOneLedgersReplicasCannotHaveTimelySignaturesAborted(t *testing.T) {
	slow.Heavy(t)
	for _, replicas := range []int{1, 12} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			m := newModel(t, 4)
			m.addLedger("X", replicas)
			if late := acceptWhileRoomIsFilled(t, m, m.network.Ledger("X").Replicas); late > 2*time.Second {
				t.Errorf("the last verdict came %v after the deadline", late)
			}
		})
	}
}

// A dozen firms can fill the shared room, and so slow the refunds of others. They must not cost a wallet its answers.
func TestADozenLedgersCannotHaveTimelySignaturesAborted(t *testing.T) {
	slow.Heavy(t)
	m := newModel(t, 4)
	var hostile []string
	for i := range 12 {
		id := fmt.Sprint("X", i)
		m.addLedger(id, 1)
		hostile = append(hostile, m.network.Ledger(id).Replicas...)
	}
	acceptWhileRoomIsFilled(t, m, hostile)
}

// acceptWhileRoomIsFilled returns how long after the deadline the last verdict came.
func acceptWhileRoomIsFilled(t *testing.T, m *model, hostile []string) time.Duration {
	const payments = 500
	verdicts := map[protocol.PaymentID]bool{}
	m.tamper = func(_, to string, message wire.Value) wire.Value {
		if to[0] == 'X' {
			return nil
		}
		return message
	}
	m.heard = func(_ string, heard wire.Value) {
		for _, leaf := range heard.(*protocol.Verdicts).Leaves {
			verdicts[leaf.Payment] = leaf.Execute
		}
	}
	makeUp := func(replica, payments int) {
		for _, name := range m.names {
			m.askAll(hostile[replica], name, m.lapses(payments), true)
		}
	}
	run := func(d time.Duration) {
		for range d / (100 * time.Millisecond) {
			for replica := range hostile {
				makeUp(replica, 10)
			}
			m.run(100 * time.Millisecond)
		}
	}
	makeUp(0, 1<<15)
	m.run(12 * time.Second) // By now the members take up each other's rumours at only 100 a second.
	for replica := range hostile {
		makeUp(replica, 1<<15>>replica)
	}
	run(2 * time.Second)

	deadline := m.now.Add(400 * time.Millisecond)
	var answers []*protocol.Submit
	var open []protocol.Terms
	for range payments {
		answers, open = append(answers, m.submit(m.terms(deadline), true)), append(open, m.terms(deadline))
	}
	m.tell(&protocol.Arrivals{Payments: payments, Held: payments}, m.names...)
	for _, batch := range m.batches(answers, false, 0) {
		for _, name := range m.names {
			m.send("wallet", name, batch)
		}
	}
	run(400 * time.Millisecond)
	for _, a := range answers {
		open = append(open, termsOf(a))
	}
	for len(open) > 0 && m.now.Sub(deadline) < time.Minute {
		for _, name := range m.names {
			m.askAll("ledger", name, open, true)
		}
		run(500 * time.Millisecond)
		open = slices.DeleteFunc(open, func(p protocol.Terms) bool { _, decided := verdicts[p.ID()]; return decided })
	}

	if unpaid := slices.DeleteFunc(answers, func(a *protocol.Submit) bool { return verdicts[idOf(a)] }); len(unpaid) > 0 {
		t.Errorf("of %d acceptances that reached every notary in time, %d were not executed", payments, len(unpaid))
	}
	return m.now.Sub(deadline)
}
