package connector

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// newHubDesk has pairs both ways among A, B and H, the default cap on universal money, and no other limit.
func newHubDesk(t *testing.T) *desk {
	d := newCautiousDesk(t, func(s *config.ConnectorSettings) { s.Limits.Off = true })
	d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "H", CommitMS: 1e5})
	d.join("H/0", config.Replica, protocol.KeyFromSeed([32]byte{1}))
	d.change(func(s *config.ConnectorSettings) {
		for _, pair := range []string{"HB", "BH", "HA", "AH"} {
			s.Pairs = append(s.Pairs, config.Pair{From: pair[:1], To: pair[1:], Rate: [2]uint64{101, 100}})
		}
	})
	d.hearFrom("H")
	return d
}

func (d *desk) change(edit func(*config.ConnectorSettings)) {
	d.t.Helper()
	s := *d.settings
	s.Pairs = slices.Clone(s.Pairs)
	edit(&s)
	if err := d.configure(&s); err != nil {
		d.t.Fatal(err)
	}
}

func (d *desk) hearFrom(ledger string, escrows ...protocol.Escrow) {
	d.step(ledger+"/0", &protocol.Leading{Term: 1})
	d.show(ledger, escrows...)
}

// startAgain replaces the connector by one that has no disk, and has heard from no ledger.
func (d *desk) startAgain() {
	var err error
	if d.Connector, err = New(d.config, d.clock); err != nil {
		d.t.Fatal(err)
	}
	d.requests = nil
	d.step("", nil)
}

// hang lets time go by, in which the ledgers answer all but claims.
func (d *desk) hang(time time.Duration) {
	for _, r := range slices.Clone(d.requests) {
		if _, claim := r.Body.(*protocol.Claim); !claim && d.askedOf[r] != "" {
			d.step(d.askedOf[r], &protocol.Reply{Tag: r.Tag})
		}
	}
	d.clock = d.clock.Add(time)
	d.step("", nil)
}

// try proposes a universal payment on any pair, and releases it.
func (d *desk) try(pair string, in, out protocol.Amount, want protocol.Refusal) {
	d.t.Helper()
	deadline := d.clock.Add(10 * time.Second)
	m := &protocol.Propose{
		Terms: protocol.Terms{Mode: protocol.Universal, Deadline: deadline, Receiver: receiver.Public().Key(), Details: protocol.KeyOf("try")},
		In:    protocol.Hop{Ledger: pair[:1], Payee: "C", Amount: in, Expiry: deadline.Add(time.Hour)},
		Leg:   protocol.Leg{Out: protocol.Hop{Ledger: pair[1:], Payee: "1", Amount: out, Expiry: deadline}, Destination: pair[1:]},
	}
	if d.step(wallet, m); d.answer.Refusal != want {
		d.t.Fatalf("%d for %d on %s: the answer is %q, and should be %q", in, out, pair, d.answer.Refusal, want)
	}
	d.step(wallet, &protocol.Release{Details: m.Terms.Details, Ledger: m.In.Ledger})
}

func TestAPayoutCountsAgainstTheCapUntilItsClaimIsPaid(t *testing.T) {
	d := newHubDesk(t)
	d.accept(d.fund(d.propose(1, money, 30_000, protocol.OK)))
	for _, pair := range []string{"AB", "HB"} {
		d.try(pair, money, 20_001, protocol.OverLimit)
		d.try(pair, money, 20_000, protocol.OK)
	}
	d.answerClaim(protocol.OK)
	d.try("AB", money, 35_000, protocol.OK)
}

func TestAConnectorStopsPayingOutWhileAClaimHangs(t *testing.T) {
	d := newHubDesk(t)
	d.askedOf = map[*protocol.Request]string{}
	d.startAgain()
	for _, ledger := range []string{"A", "B", "H"} {
		d.hearFrom(ledger)
	}
	d.accept(d.fund(d.propose(1, money, 30_000, protocol.OK)))
	d.hang(d.gapBetween(d.accounts["A"], d.accounts["B"]) / 2)
	m := d.propose(1, 102, 100, protocol.OK)
	d.hang(time.Millisecond)
	d.try("AB", 102, 100, protocol.LedgerSlow)

	in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry})
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
	d.prepare = nil
	if d.show("A", in); d.prepare != nil {
		t.Error("it pays out what it had agreed to before")
	}

	d.try("HB", money, 20_001, protocol.OverLimit)
	d.hang(time.Hour) // The escrow has expired, so a ledger that is gone does not use up the cap for good.
	d.try("HB", money, 35_000, protocol.OK)
	d.try("AB", 102, 100, protocol.LedgerSlow)
}

func TestTheCapCountsAnEarlierRunsPaymentsWhileTheirLedgerIsAway(t *testing.T) {
	d := newHubDesk(t)
	out := d.fund(d.propose(1, money, 30_000, protocol.OK))
	in := d.forwards[out.Key].in
	leaves := func(left protocol.Amount) {
		t.Helper()
		d.try("HB", money, left+1, protocol.OverLimit)
		d.try("HB", money, left, protocol.OK)
	}
	takeOver := func() {
		d.startAgain()
		d.hearFrom("H")
		d.hearFrom("B", out)
		leaves(20_000)
	}
	takeOver()
	d.hearFrom("A", in)
	leaves(20_000) // It counts once.

	takeOver()
	d.askedOf = map[*protocol.Request]string{}
	d.accept(out)
	leaves(20_000)
	d.hearFrom("A")
	for _, r := range slices.Clone(d.requests) {
		if _, claim := r.Body.(*protocol.Claim); claim {
			d.step(d.askedOf[r], &protocol.Reply{Tag: r.Tag})
		}
	}
	leaves(35_000)
}

func TestACeilingCountsEveryPaymentUnderWay(t *testing.T) {
	for name, meanwhile := range map[string]func(d *desk, in, out protocol.Escrow){
		"a reload brings it": func(*desk, protocol.Escrow, protocol.Escrow) {},
		"a takeover": func(d *desk, in, out protocol.Escrow) {
			d.startAgain()
			d.hearFrom("H")
			d.hearFrom("A", in)
			d.hearFrom("B", out)
		},
		"a takeover while the outgoing ledger is away": func(d *desk, in, _ protocol.Escrow) {
			d.startAgain()
			d.hearFrom("H")
			d.hearFrom("A", in)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newHubDesk(t)
			out := d.fund(d.propose(1, 10_000, 100, protocol.OK))
			d.change(func(s *config.ConnectorSettings) { s.Ceiling = map[string]protocol.Amount{"A": money + 15_000} })
			d.balance = money
			meanwhile(d, d.forwards[out.Key].in, out)
			d.try("AH", 5001, 100, protocol.NoLiquidity)
			d.try("AH", 5000, 100, protocol.OK)
		})
	}
}

func TestACeilingCountsAnEarlierRunsPayoutsThatMayComeBack(t *testing.T) {
	d := newHubDesk(t)
	out := d.fund(d.propose(1, money, 10_000, protocol.OK))
	d.change(func(s *config.ConnectorSettings) { s.Ceiling = map[string]protocol.Amount{"B": money + 5000} })
	d.startAgain()
	d.hearFrom("H")
	d.hearFrom("B", out)
	d.try("BH", 5001, 100, protocol.NoLiquidity)
	d.try("BH", 5000, 100, protocol.OK)
}
