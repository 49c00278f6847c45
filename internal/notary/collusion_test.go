package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A liar is a faulty member in n0's place, in league with ledger X and its wallet. It
// is the carrier of that wallet's batches, and keeps their seals from the log.
type liar struct {
	*model
	votes map[protocol.Hash]map[string]bool // By root.
	seals []*protocol.Votes                 // Its own votes, for the batches that all the others have voted for.
}

func newLiar(m *model) *liar {
	l := &liar{model: m, votes: map[protocol.Hash]map[string]bool{}}
	m.network.Members = append(m.network.Members, config.Member{Name: "crook", Role: config.Wallet, Ledger: "X", Key: keyOf("crook").Public()})
	m.addLedger("X", 1)
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if v, ok := message.(*protocol.Votes); ok && v.Fast && to == "n0" {
			l.gather(from, v)
		}
		return message
	}
	m.members[0].core = nil // Its links stay up.
	return l
}

func (l *liar) gather(from string, m *protocol.Votes) {
	for _, root := range m.Roots {
		if l.votes[root] == nil {
			l.votes[root] = map[string]bool{}
		}
		l.votes[root][from] = true
		if len(l.votes[root]) == len(l.names)-1 {
			l.seals = append(l.seals, l.vote(0, m.Epoch, root))
		}
	}
}

// vote returns a member's for one batch.
func (c *cast) vote(member int, epoch, root protocol.Hash) *protocol.Votes {
	m := &protocol.Votes{Committee: c.committee.ID(), Fast: true, Epoch: epoch, Roots: []protocol.Hash{root}, Member: member}
	ballot.Sign(m, c.keys[c.names[member]], &c.verified)
	return m
}

// offer has the wallet submit some payments, which its ledger says are real.
func (l *liar) offer(payments []*protocol.Submit, fast bool, to ...string) {
	for _, m := range l.batches(payments, fast, 0) {
		for _, name := range to {
			l.send("X0", name, &protocol.Arrivals{Payments: len(m.Lines), Held: 1 << 20})
			l.send("crook", name, m)
		}
	}
}

// invent offers a thousand made-up payments.
func (l *liar) invent(fast bool, to ...string) (madeUp []protocol.Terms) {
	submits := l.makeUp(1000, l.now.Add(time.Hour))
	l.offer(submits, fast, to...)
	l.run(10 * time.Millisecond)
	for _, m := range submits {
		madeUp = append(madeUp, termsOf(m))
	}
	return madeUp
}

func (m *model) restart(members ...int) {
	for _, i := range members {
		m.kill(i)
		m.start(i, m.members[i].disk) // A real log syncs with each vote, and this one never.
	}
}

// The liar holds a seal on observations that were on the disks before its batch came. The others restart,
// one of them with an old disk, and the liar keeps their observations from the log but lets their flushes through.
func TestAMarkOnAnOlderObservationOutlivesARestart(t *testing.T) {
	s := newStory(t, 4)
	l := newLiar(s.model)
	old := s.members[3].disk.Synced()
	paid := s.submit(s.terms(s.now.Add(time.Second)), true)
	s.stalled = true
	l.offer([]*protocol.Submit{paid}, false, "n1", "n2", "n3")
	s.run(10 * time.Millisecond)
	l.offer([]*protocol.Submit{paid}, true, "n1", "n2", "n3")
	if s.run(10 * time.Millisecond); len(l.seals) == 0 {
		t.Fatal("the liar has no seal")
	}
	for i, disk := range []*memstore.Store{s.members[1].disk.Synced(), s.members[2].disk.Synced(), old} {
		s.kill(i + 1)
		s.start(i+1, disk)
	}
	for range 100 {
		s.run(modelBlock)
		var block [][]byte
		for _, data := range s.pool {
			if e := new(tally.Entry); tally.Decode(data, e) && e.Said() == nil {
				block = append(block, data)
			}
		}
		s.blocks, s.pool = append(s.blocks, block), nil
	}
	if s.members[3].core.Status().Seats[0].CaughtUp {
		t.Error("n3 has caught up, and may now say no against the seal")
	}
	s.stalled = false
	if s.run(5 * time.Second); !s.decidedWithin(time.Second, "ledger", ask(termsOf(paid)), termsOf(paid)) {
		t.Error("there is no verdict")
	}
}

// While n2 is down, n3 cannot catch up without the liar, so nothing that n1 publishes is decided. The liar has
// n1 publish made-up payments, and then sign for as many more as it will. Then the power fails, and both need n1 to flush.
func TestRumoursLeaveRoomForAFlush(t *testing.T) {
	slow.Test(t)
	for _, rumours := range []int{1, 12} {
		l := newLiar(newModel(t, 4))
		l.kill(2)
		l.restart(3)
		l.run(time.Second)
		for range rumours {
			l.invent(false, "n1")
			l.run(time.Second)
		}
		l.run(28 * time.Second)
		for range 7 {
			l.invent(true, "n1")
			l.run(time.Second)
		}
		l.restart(1, 2, 3)
		l.run(10 * time.Second)
		if honest := l.terms(l.now.Add(time.Minute)); !l.decidedWithin(time.Second, "wallet", l.submit(honest, true), honest) {
			t.Errorf("%d,000 rumours: there is no verdict: %+v", rumours, l.members[2].core.Status().Seats[0])
		}
	}
}

// The liar has made-up payments sealed, and keeps the seals from the log. Left to go on, it filled each member's memory.
func TestSealsThatNeverReachTheLogKeepTheirRoom(t *testing.T) {
	slow.Heavy(t)
	l := newLiar(newModel(t, 4))
	l.stalled = true
	sealed := 0
	for range observe.AcceptanceRoom/1000 + 10 {
		l.invent(true, "n1", "n2", "n3")
		sealed += len(l.seals) * protocol.MaxAnswers
		for _, seal := range l.seals {
			for _, name := range l.names[1:] {
				l.send("n0", name, seal)
			}
		}
		l.seals = nil
		l.run(time.Second)
	}
	if seat := l.members[1].core.Status().Seats[0]; seat.Payments != observe.AcceptanceRoom || seat.DroppedAnswers == 0 {
		t.Errorf("the liar has room for %d payments, and n1 says %+v", observe.AcceptanceRoom, seat)
	}
	if sealed < 32_000 || sealed > 34_000 { // The rest of its room is for what its wallet still has open.
		t.Errorf("about %d were sealed, where 32,768 may be", sealed)
	}
	l.stalled = false
	if honest := l.terms(l.now); !l.decidedWithin(time.Second, "ledger", ask(honest), honest) {
		t.Error("there is no verdict")
	}
}

// The wallet tells each member of different payments, which the others take up only slowly.
func TestAWalletThatSplitsItsBatchesSpoilsNobodyElses(t *testing.T) {
	slow.Test(t)
	s := newStory(t, 4)
	core := s.members[0].core
	l := newLiar(s.model)
	s.members[0].core = core // Here every member is honest.
	for range 14 {
		for _, name := range l.names {
			l.invent(true, name)
		}
		l.run(100 * time.Millisecond)
	}
	l.run(2 * time.Second)
	// The crook's own are still going to the log, in bursts.
	s.do("payment", []string{"honest", "1m"})
	published := 0
	s.tamper = func(_, _ string, message wire.Value) wire.Value {
		e, ok := message.(*tally.Entry)
		if ok && slices.ContainsFunc(e.Said(), func(o tally.Observation) bool { return o.Details == s.named["honest"].Details }) {
			published++
		}
		return message
	}
	s.do("accept", []string{"honest", "all"})
	s.run(50 * time.Millisecond)
	s.expect(1, "execute by votes")
	if s.run(time.Second); published > 0 {
		t.Errorf("its observations were sent %d times", published)
	}
}

// The liar and a caller tell each member of different payments, which it opens faster than the others take them up.
func TestRumoursLeaveRoomForOtherCallers(t *testing.T) {
	slow.Heavy(t)
	l := newLiar(newModel(t, 4))
	for range 40 {
		for _, name := range l.names[1:] {
			l.askAll("ledger", name, l.invent(false, name), true)
		}
		l.run(970 * time.Millisecond)
	}
	paid := map[protocol.PaymentID]bool{}
	l.heard = func(_ string, m wire.Value) {
		for _, p := range m.(*protocol.Verdicts).Leaves {
			paid[p.Payment] = true
		}
	}
	honest, unpaid := l.makeUp(2000, l.now.Add(time.Minute)), 0
	l.tell(&protocol.Arrivals{Payments: len(honest)}, l.names...)
	for _, m := range honest {
		m.Audiences = []protocol.Audience{{Ledger: "L", Lines: []byte{0}}}
		for _, name := range l.names {
			l.send("wallet", name, m)
		}
	}
	l.run(time.Second)
	for _, m := range honest {
		if !paid[idOf(m)] {
			unpaid++
		}
	}
	if unpaid > 0 {
		t.Errorf("after a second, %d of %d have no verdict", unpaid, len(honest))
	}
}
