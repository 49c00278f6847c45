package restore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	kept  protocol.Instant = 1e15
	began                  = kept + 60e6
)

// A bench is the connector C, which trades on A and B, and ledgers that answer it at once. The simulator has the payments that keep their evidence.
type bench struct {
	*Reconciler
	Prices
	out       node.Outbox
	now       protocol.Instant
	hops      map[string][]protocol.Evidence
	commands  []string
	breaks    *protocol.Breaks
	losses    int
	forgotten []string
	lie       func(ledger string, m *protocol.ReadHops) *protocol.Hops
}

func (b *bench) PastPrices() (Prices, time.Duration)                              { return b, 0 }
func (*bench) Traded() []string                                                   { return []string{"A", "B"} }
func (b *bench) Forgotten() []string                                              { return slices.Clone(b.forgotten) }
func (*bench) Covered(_, out protocol.Hop, _, _ protocol.Instant) protocol.Amount { return out.Amount }
func (b *bench) Unpaid(string, *protocol.Break, string)                           { b.losses++ }
func (b *bench) Repaid(string, *protocol.Break)                                   { b.losses-- }

func newBench(t *testing.T) *bench {
	d := &config.Directory{Format: config.Format}
	add := func(name string, role config.Role, ledger string) {
		key := protocol.KeyFromSeed(protocol.KeyOf(name))
		d.Members = append(d.Members, config.Member{Name: name, Role: role, Ledger: ledger, Address: name, Key: key.Public(), Firm: firms.Entry(key, key.Public())})
	}
	add("C", config.Connector, "")
	add("operator", config.Client, "")
	for _, id := range []string{"A", "B", "X"} {
		add(id+"/0", config.Replica, id)
		add(id+"/wallet", config.Wallet, id)
		d.Ledgers = append(d.Ledgers, config.Ledger{ID: id, Operator: "operator", MessageMS: 100, CommitMS: 100, FailoverMS: 1000, SkewMS: 10})
	}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	c := &config.Node{File: config.File{Name: "C"}, Key: protocol.KeyFromSeed(protocol.KeyOf("C")), Network: d}
	b := &bench{now: began, hops: map[string][]protocol.Evidence{}}
	b.Reconciler = New(c, b, &b.out, ledgerclient.NewSet(d, &b.out), protocol.NewPostbox(c.Key))
	return b
}

// ask has a ledger ask once, and runs for up to some rounds.
func (b *bench) ask(ledger string, era byte, rounds int) {
	step := func(from string, m wire.Value) {
		b.Step(b.now, from, m)
		b.ledgers.Step(b.now, from, m)
	}
	step(ledger+"/0", &protocol.Reconcile{Era: protocol.EraID{era}, Since: kept - 60e6, Kept: kept, Began: began, Open: b.breaks != nil})
	for range rounds {
		b.Ready(b.now)
		b.ledgers.Ready(b.now)
		for _, sent := range slices.Clone(b.out.Take().Send) {
			on, _, _ := strings.Cut(sent.To, "/")
			switch m := sent.Message.(type) {
			case *protocol.Hello:
				step(sent.To, &protocol.Leading{Term: 1})
			case *protocol.Replay:
				step(sent.To, &protocol.Replayed{Tag: m.Tag})
			case *protocol.Request:
				step(sent.To, &protocol.Reply{Tag: m.Tag, Body: b.answer(on, m.Body)})
			}
		}
	}
}

func (b *bench) answer(ledger string, request wire.Value) wire.Value {
	switch m := request.(type) {
	case *protocol.ReadHops:
		if b.lie != nil {
			return b.lie(ledger, m)
		}
		return &protocol.Hops{Hops: slices.DeleteFunc(slices.Clone(b.hops[ledger]), func(e protocol.Evidence) bool {
			return m.Escrow != nil && e.ID != *m.Escrow || m.Escrow == nil && m.Held != (e.State == protocol.Prepared)
		})}
	case *protocol.GetBreaks:
		if b.breaks != nil && ledger == "A" {
			return b.breaks
		}
	case *protocol.Break:
		b.commands = append(b.commands, fmt.Sprintf("%s: %v %s>%s %d", ledger, m.Kind, m.Payer, m.Payee, m.Amount))
	case *protocol.Reinstate:
		b.commands = append(b.commands, fmt.Sprintf("%s: reinstate %d", ledger, m.Amount))
	case *protocol.Reconciled:
		b.commands = append(b.commands, ledger+": report")
	}
	return nil
}

// bare returns a payment's hops as they were kept before there was evidence: no route, and no note.
func bare(name string, consents bool) (in, out protocol.Evidence) {
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: began, Details: protocol.KeyOf(name)}
	in.State, in.Cursor, in.PreparedAt, in.SettledAt, in.Acceptance = protocol.Executed, 1, kept+1, kept+2, new(protocol.Proof)
	if consents {
		terms.Mode, terms.Committee, terms.Consents, in.Certificate = protocol.Atomic, protocol.CommitteeID{1}, protocol.Hash{1}, new(protocol.Certificate)
	}
	out = in
	in.Prepare = protocol.Prepare{Slot: protocol.SlotOf("1", name), Payee: "C", Amount: 102, Terms: terms}
	in.ID = in.On("A")
	out.Prepare = protocol.Prepare{Slot: terms.Onward(in.ID, "C"), Payee: "2", Amount: 100, Terms: terms}
	out.ID = out.On("B")
	return in, out
}

func TestAHopWithNoEvidenceIsABreakOnlyIfItsOtherHalfIsLost(t *testing.T) {
	frozen := func(e protocol.Evidence) []protocol.Evidence {
		e.State, e.InDoubt = protocol.Prepared, true
		return []protocol.Evidence{e}
	}
	for _, consents := range []bool{false, true} {
		in, out := bare("rent", consents)
		ins, outs := []protocol.Evidence{in}, []protocol.Evidence{out}
		fromA := out
		fromA.Route.Origin = "A/wallet"
		cases := []struct {
			restored string
			a, b     []protocol.Evidence
			want     string
		}{
			{"A", ins, outs, ""}, {"B", ins, outs, ""}, {"X", nil, []protocol.Evidence{fromA}, ""}, {"X", ins, nil, ""},
			{"X", nil, outs, "X: untraced >C 100"}, // For all that it shows, X may be its sender's ledger.
			{"A", nil, outs, "A: untraced >C 100"},
			{"B", ins, nil, "B: untraced C> 102"},
			{"A", frozen(in), outs, "A: unpaid 1>C 102"},
			{"B", ins, frozen(out), "B: reinstate 100"},
		}
		if consents { // An atomic escrow is never frozen.
			cases = cases[:6]
		}
		for i, c := range cases {
			b := newBench(t)
			b.hops["A"], b.hops["B"] = c.a, c.b
			b.ask(c.restored, 1, 20)
			if want := strings.TrimPrefix(c.want+", "+c.restored+": report", ", "); strings.Join(b.commands, ", ") != want {
				t.Errorf("case %d, consents %v: it sends %q, and should %q", i, consents, b.commands, want)
			}
		}
	}
}

func TestAStrangersLedgerCannotFillOurMemory(t *testing.T) {
	b, made := newBench(t), 0
	b.lie = func(ledger string, _ *protocol.ReadHops) *protocol.Hops {
		page := &protocol.Hops{More: ledger == "X"}
		for ; page.More && len(page.Hops) < 256; made++ {
			_, out := bare(fmt.Sprint(made), false)
			out.ID, out.State = out.On("X"), protocol.Prepared
			page.Hops = append(page.Hops, out)
		}
		return page
	}
	if b.ask("X", 1, 100); made < 4*maxWatchedForStranger || len(b.audits["X"].watched) > maxWatchedForStranger {
		t.Errorf("it was shown %d hops, and remembers %d", made, len(b.audits["X"].watched))
	}
}

func TestALedgerThatKeepsNamingErasIsAuditedOnlyNowAndThen(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	b := newBench(t)
	for era := range byte(100) {
		b.ask("X", era, 10)
	}
	flooded := len(b.commands)
	b.now = b.now.Add(time.Minute)
	if b.ask("X", 99, 10); flooded > eraBurst+1 || len(b.commands) != flooded+1 {
		t.Errorf("it reports %d times, and %d more a minute later", flooded, len(b.commands)-flooded)
	}
}

func TestLedgersThatLieCannotCrashUs(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range uint64(100) {
		b, r := newBench(t), rand.New(rand.NewPCG(seed, 0))
		b.lie = func(ledger string, _ *protocol.ReadHops) *protocol.Hops {
			page := &protocol.Hops{More: r.IntN(4) == 0}
			for range r.IntN(3) {
				in, out := bare("rent", r.IntN(2) == 0)
				e := []protocol.Evidence{in, out}[r.IntN(2)]
				leg := &protocol.Leg{Out: protocol.Hop{Ledger: []string{"A", "B", "nowhere"}[r.IntN(3)], Amount: protocol.Amount(r.Int64() - 1<<62)}}
				e.ID, e.State, e.InDoubt, e.Cursor = e.On(ledger), protocol.State(r.IntN(4)), r.IntN(2) == 0, r.Uint64()
				if r.IntN(2) == 0 {
					letter := protocol.NewPostbox(protocol.KeyFromSeed(protocol.KeyOf("B/wallet"))).Seal(b.config.Key.Public(), e.Terms.ID(), e.ID, leg)
					e.Route, e.Note, e.Acceptance = protocol.Route{Origin: "B/wallet", Letters: [][]byte{letter}, Stub: []byte{1}}, []byte{protocol.TrailMark}, nil
				}
				page.Hops = append(page.Hops, e)
			}
			return page
		}
		for range 10 {
			b.now = b.now.Add(time.Second)
			if b.ask("A", byte(r.IntN(2)), r.IntN(10)); b.audits["A"].busy < 0 {
				t.Fatalf("seed %d: it has had more answers than it asked for", seed)
			}
		}
	}
}

// B has a payout whose incoming hop A has lost. It had executed, but B is restored too after our first page, and then holds it again.
func TestAHopIsNotMissedWhenItsLedgerIsRestoredBetweenTwoPages(t *testing.T) {
	b := newBench(t)
	_, out := bare("rent", true)
	held := out
	held.State, held.SettledAt = protocol.Prepared, 0
	b.lie = func(ledger string, m *protocol.ReadHops) *protocol.Hops {
		switch restored := b.ledgers.Of("B").Era() != (protocol.EraID{}); {
		case ledger != "B" || !m.Held:
		case m.From == 0 && restored:
			return &protocol.Hops{Hops: []protocol.Evidence{held}, Next: held.Cursor}
		case m.From == 0:
			return &protocol.Hops{Next: held.Cursor + 1, More: true}
		case !restored:
			b.ledgers.Step(b.now, "B/0", &protocol.Leading{Term: 2, Era: protocol.EraID{9}})
		}
		return new(protocol.Hops)
	}
	b.ask("A", 1, 20)
	b.lie, b.hops["B"], b.now = nil, []protocol.Evidence{out}, b.now.Add(lookEvery)
	if b.ask("A", 1, 20); !slices.Contains(b.commands, "A: untraced >C 100") {
		t.Errorf("it has paid for nothing, and sends %q", b.commands)
	}
}

// The connector has lost its disk, and no longer has a pair on X.
func TestAPayoutOnAForgottenLedgerIsFound(t *testing.T) {
	b := newBench(t)
	_, out := bare("rent", false)
	out.ID = out.On("X")
	b.hops["X"], b.forgotten = []protocol.Evidence{out}, []string{"X"}
	if b.ask("A", 1, 20); !slices.Contains(b.commands, "A: untraced >C 100") {
		t.Errorf("it has paid for nothing, and sends %q", b.commands)
	}
}

func TestALedgerThatMakesUpHopsHoldsBackOurReportOnlyUntilItIsExpelled(t *testing.T) {
	b := newBench(t)
	for i := range 4 * maxUnproven {
		_, out := bare(fmt.Sprint(i), false)
		out.ID = out.On("X")
		b.hops["X"] = append(b.hops["X"], out)
	}
	b.forgotten, b.breaks = []string{"X"}, new(protocol.Breaks)
	for range 3 {
		b.now = b.now.Add(time.Minute)
		b.ask("A", 1, 100)
	}
	if len(b.commands) > maxUnproven || slices.Contains(b.commands, "A: report") {
		t.Errorf("it sends %d commands, and the last is %q", len(b.commands), b.commands[len(b.commands)-1])
	}
	b.config.Network.Ledger("X").Expelled = true
	if b.ask("A", 1, 20); !slices.Contains(b.commands, "A: report") {
		t.Error("it does not report")
	}
}

func TestAHopIsFoundBehindAPageOfStragglersOnALaggingLedger(t *testing.T) {
	b := newBench(t)
	_, out := bare("rent", false)
	_, straggler := bare("old", false)
	out.SettledAt = kept.Add(-3 * time.Minute)
	straggler.Cursor, straggler.SettledAt, straggler.Terms.Deadline = 2, out.SettledAt, kept.Add(-time.Hour)
	b.lie = func(ledger string, m *protocol.ReadHops) *protocol.Hops {
		switch {
		case ledger != "B" || m.Held || m.Escrow != nil:
			return new(protocol.Hops)
		case m.From == protocol.Present:
			return &protocol.Hops{Hops: []protocol.Evidence{straggler}, More: true, Next: 2}
		}
		return &protocol.Hops{Hops: []protocol.Evidence{out}}
	}
	if b.ask("A", 1, 20); !slices.Contains(b.commands, "A: untraced >C 100") {
		t.Errorf("it has paid for nothing, and sends %q", b.commands)
	}
}
