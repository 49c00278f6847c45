package ledgerclient

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALedgerCannotHaveEverythingRepeatedForEachWord(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	out.Take()
	for range 100 {
		c.Do(1, &protocol.Probe{}, nil)
		c.Step(1, "L/0", &protocol.Leading{Term: 1})
	}
	if c.Ready(1); len(out.Take().Send) != c.Pending() {
		t.Error("a round did not send each request just once")
	}
}

// The Changes that went before such a reply are dropped too, so it would come ahead of what it caused.
func TestADeposedLeadersReplyIsDropped(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0", "L/1"}}, &out)
	follow := func(leader string, term uint64) *protocol.Reply {
		c.Step(1, leader, &protocol.Leading{Term: term})
		c.Ready(1)
		sent := out.Take().Send
		return &protocol.Reply{Tag: sent[len(sent)-1].Message.(*protocol.Request).Tag}
	}
	c.Do(1, &protocol.Probe{}, nil)
	stale, fresh := follow("L/0", 1), follow("L/1", 2)
	if c.Step(1, "L/0", stale); c.Pending() != 1 {
		t.Error("it took the old leader's reply")
	}
	if c.Step(1, "L/1", fresh); c.Pending() != 0 {
		t.Error("it did not take the new leader's")
	}
}

func TestOneAccountsFloodDelaysNeitherClaimsNorOtherAccounts(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0", "L/1"}}, &out)
	round := func() (sent []*protocol.Request) {
		c.Ready(1)
		for _, e := range out.Take().Send {
			if r, ok := e.Message.(*protocol.Request); ok {
				sent = append(sent, r)
			}
		}
		return sent
	}
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	const flood = 50_000
	for range flood {
		c.Do(1, &protocol.Void{Slot: protocol.Slot{Payer: "dust"}}, nil)
		c.Do(1, &protocol.HandBack{}, nil)
	}
	if n := len(round()); n > flood/2 || c.Pending() != 2*flood {
		t.Fatalf("%d requests are in the link, and %d are pending", n, c.Pending())
	}
	claim, void := &protocol.Claim{}, &protocol.Void{Slot: protocol.Slot{Payer: "honest"}}
	c.Do(1, void, nil)
	c.Do(1, claim, nil)
	if sent := round(); len(sent) != 1 || sent[0].Body != claim {
		t.Fatal("the claim did not leave at once")
	}

	c.Step(1, "L/1", &protocol.Leading{Term: 2})
	again := round()
	if again[0].Body != claim {
		t.Error("the claim was not the first to be repeated")
	}
	for _, r := range again[len(again)-2:] {
		c.Step(1, "L/1", &protocol.Reply{Tag: r.Tag})
	}
	if sent := round(); len(sent) != 2 || sent[0].Body != void && sent[1].Body != void {
		t.Error("the other account did not get one of the next two places")
	}
}

func TestJunkThatWaitsItsTurnDoesNotMakeTheLedgerSlow(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Do(1, &protocol.Void{}, nil)
	c.Do(1, &protocol.HandBack{}, nil)
	c.Do(1, &protocol.Executions{}, nil)
	c.Do(5, &protocol.Prepare{}, nil)
	if delay := c.Delay(7); delay != protocol.Instant(7).Sub(5) {
		t.Errorf("the delay is %v", delay)
	}
}

// Anyone can have a connector watch a ledger that lies.
func TestALiarsStreamTakesBoundedMemory(t *testing.T) {
	slow.Test(t)
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, new(node.Outbox))
	c.Watch(protocol.Watch{}, func(*protocol.Changes) {})
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	m := &protocol.Changes{Stream: 1, Escrows: make([]protocol.Escrow, 1024), Charters: make([]protocol.Charter, 64)}
	for n := 0; n <= maxAhead; c.Step(1, "L/0", m) {
		for i := range m.Escrows {
			n++
			m.Escrows[i].Cursor, m.Charters[i%len(m.Charters)].Committee.Founded = uint64(n), protocol.Instant(n)
		}
	}
	if len(c.ahead.cursors) > maxAhead || len(c.adopted) > maxAdopted {
		t.Errorf("it remembers %d changes and %d charters", len(c.ahead.cursors), len(c.adopted))
	}
}

// Otherwise the watcher would never hear what became of the escrows that it had been shown.
func TestAStreamThatWasNotYetLiveResumesFromItsCursor(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0", "L/1"}}, &out)
	c.Watch(protocol.Watch{After: protocol.Present, Held: true}, func(*protocol.Changes) {})
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	c.Step(1, "L/0", &protocol.Changes{Stream: 1, Cursor: 7})
	out.Take()
	c.Step(1, "L/1", &protocol.Leading{Term: 2})
	if w := out.Take().Send[0].Message.(*protocol.Watch); w.After != 7 || !w.Held {
		t.Errorf("it asks for %+v", w)
	}
}

func TestABusyRequestIsRepeatedThoughTheClockWasAhead(t *testing.T) {
	var out node.Outbox
	c, now := New(&config.Ledger{Replicas: []string{"L/0"}}, &out), protocol.Instant(1e15)
	c.Step(now, "L/0", &protocol.Leading{Term: 1})
	c.Do(now, &protocol.Claim{}, nil)
	c.Ready(now)
	sent := out.Take().Send
	c.Step(now.Add(time.Hour), "L/0", &protocol.Reply{Tag: sent[len(sent)-1].Message.(*protocol.Request).Tag, Refusal: protocol.Busy})
	c.Ready(now.Add(busyPause))
	isClaim := func(e node.Envelope) bool {
		r, ok := e.Message.(*protocol.Request)
		if ok {
			_, ok = r.Body.(*protocol.Claim)
		}
		return ok
	}
	if !slices.ContainsFunc(out.Take().Send, isClaim) {
		t.Error("it waits for the hour")
	}
}

func TestAReplicaThatIsGoneIsSeldomDialledUntilItMayBeNeeded(t *testing.T) {
	for name, sign := range map[string]struct {
		from  string
		input any
	}{
		"a follower has a new term": {"L/1", &protocol.Leading{}},
		"a follower's link ends":    {"L/1", node.Down{}},
		"the leader's link ends":    {"L/0", node.Down{}},
		"the leader steps down":     {"L/0", &protocol.Leading{}},
		"it speaks":                 {"L/2", &protocol.Echo{}},
	} {
		var out node.Outbox
		c, now := New(&config.Ledger{Replicas: []string{"L/0", "L/1", "L/2"}}, &out), protocol.Instant(1)
		c.KeepSounding()
		c.Step(now, "L/0", &protocol.Leading{Term: 1})
		dials := 0
		for range 120 {
			now = now.Add(time.Second)
			if c.Ready(now); slices.ContainsFunc(out.Take().Send, func(e node.Envelope) bool { return e.To == "L/2" }) {
				dials++
				c.Step(now, "L/2", node.Down{})
			}
		}
		if dials < 6 || dials > 10 {
			t.Errorf("it was dialled %d times in two minutes", dials)
		}
		c.Step(now, sign.from, sign.input)
		if !slices.ContainsFunc(out.Take().Send, func(e node.Envelope) bool { _, hello := e.Message.(*protocol.Hello); return hello && e.To == "L/2" }) {
			t.Errorf("it is not greeted when %s", name)
		}
	}
}

func TestReadsOfTheArchiveNeitherMakeALedgerSlowNorHoldUpOtherReads(t *testing.T) {
	var out node.Outbox
	const now protocol.Instant = 1e15
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Step(now, "L/0", &protocol.Leading{Term: 1})
	c.Ready(now)
	c.Do(now, &protocol.Find{Payer: "old"}, nil)
	c.Do(now, &protocol.Probe{Deadline: 1}, nil)
	for range 20 {
		c.Do(now, &protocol.History{Account: "old"}, nil)
	}
	if c.Do(now, &protocol.GetBalance{Account: "new"}, nil); c.Queued("", "new") > 0 {
		t.Error("a balance waits for another account's history")
	}
	c.Step(now, "L/0", &protocol.Reply{Tag: c.pending[c.tag].first.Tag})
	if delay := c.Delay(now.Add(time.Minute)); delay > 0 {
		t.Errorf("the ledger is taken to be %v late", delay)
	}
}

func TestAStandbySoundsTheReplicasOnlyWhileItsLeaderIsSilent(t *testing.T) {
	var out node.Outbox
	c, now := New(&config.Ledger{Replicas: []string{"L/0", "L/1", "L/2"}}, &out), protocol.Instant(1e15)
	period := SoundPeriod(c.Ledger.Bounds())
	c.KeepSounding()
	c.Step(now, "L/0", &protocol.Leading{Term: 1})
	c.Ready(now)
	out.Take()
	for range 10 {
		now = now.Add(period)
		c.Step(now, "L/0", unasked)
		c.Ready(now)
	}
	e := out.Take()
	if len(e.Send) > 0 {
		t.Errorf("it sends %d messages while it hears its leader", len(e.Send))
	}
	c.Ready(now)
	due := out.Take().Wake
	if c.Ready(due); len(out.Take().Send) != 3 || due.Sub(now) > 2*period {
		t.Errorf("it has not written to every replica, %v after its leader fell silent", due.Sub(now))
	}
}

func TestOneStallIsForgivenAndASecondIsNot(t *testing.T) {
	var out node.Outbox
	c, now := New(&config.Ledger{Replicas: []string{"L/0"}}, &out), protocol.Instant(1e15)
	c.Ledger.CommitMS = 1000
	c.Step(now, "L/0", &protocol.Leading{Term: 1})
	c.live = true
	for i, stall := range []struct {
		after time.Duration
		stays bool
	}{{0, false}, {time.Second, true}, {2 * relapseTime, false}} {
		now = now.Add(stall.after)
		out.Take()
		c.Do(now, &protocol.Prepare{}, nil)
		c.Do(now, &protocol.Prepare{}, nil)
		c.Ready(now)
		now = now.Add(2 * c.Ledger.Bounds().Worst())
		if !c.StaysSlow(now) {
			t.Errorf("stall %d does not count while it lasts", i)
		}
		for _, e := range out.Take().Send {
			if r, ok := e.Message.(*protocol.Request); ok {
				c.Step(now, "L/0", &protocol.Reply{Tag: r.Tag})
			}
		}
		if !c.Slow(now) || c.StaysSlow(now) != stall.stays {
			t.Errorf("after stall %d, it is slow: %v, and stays so: %v", i, c.Slow(now), c.StaysSlow(now))
		}
	}
}

// A wallet is unready while its term goes unconfirmed.
func TestAFloodOfReadsDoesNotHoldUpTheCheckOfATerm(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Step(1, "L/0", &protocol.Leading{Term: 1})
	for range 10_000 {
		c.DoFor(1, Party{}, &protocol.Find{}, nil)
	}
	c.Ready(1)
	out.Take()
	c.Do(1, &protocol.GetTenure{}, nil)
	if c.Ready(1); len(out.Take().Send) != 1 {
		t.Error("it did not leave at once")
	}
}

// The ledger keeps as many of a caller's reads waiting for its archive as it does here, and refuses the rest.
func TestOldKeysThatWaitForTheArchiveLeaveRoomForOtherReads(t *testing.T) {
	const now protocol.Instant = 1e15
	const waiting, flood = 1024 + 64, 10_000
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	c.Step(now, "L/0", &protocol.Leading{Term: 1})
	answered := 0
	for range flood {
		c.Do(now, &protocol.Find{Payer: "old"}, func(*protocol.Reply) { answered++ })
	}
	var kept []*protocol.Request
	serve := func(at protocol.Instant, slow bool) {
		for sent := true; sent; {
			c.Ready(at)
			sent = false
			for _, e := range out.Take().Send {
				r, ok := e.Message.(*protocol.Request)
				if !ok {
					continue
				}
				sent = true
				switch find, ok := r.Body.(*protocol.Find); {
				case !slow || !ok || find.Payer != "old":
					c.Step(at, "L/0", &protocol.Reply{Tag: r.Tag})
				case len(kept) < waiting:
					kept = append(kept, r)
				default:
					c.Step(at, "L/0", &protocol.Reply{Tag: r.Tag, Refusal: protocol.Busy})
				}
			}
		}
	}
	serve(now, true)
	others := 0
	c.Do(now, &protocol.GetBalance{Account: "new"}, func(*protocol.Reply) { others++ })
	c.Do(now, &protocol.Find{Payer: "new"}, func(*protocol.Reply) { others++ })
	if serve(now, true); others != 2 {
		t.Errorf("%d of another account's 2 reads are answered", others)
	}
	for _, r := range kept {
		c.Step(now, "L/0", &protocol.Reply{Tag: r.Tag})
	}
	if serve(now.Add(busyPause), false); answered != flood || c.Pending() > 0 {
		t.Errorf("once the archive is quick, %d are answered, and %d are pending", answered, c.Pending())
	}
}
