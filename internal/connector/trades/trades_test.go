package trades

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

var midnight = protocol.InstantOf(time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC))

type ledgers struct {
	Reader
	escrows map[string][]protocol.Escrow
	refusal protocol.Refusal
	rate    protocol.Amount // That the next trail has.
}

func newLedgers() *ledgers {
	key := protocol.KeyFromSeed(protocol.KeyOf("c"))
	l := &ledgers{escrows: map[string][]protocol.Escrow{}}
	l.Reader = Reader{Account: "c", Ledgers: []string{"A", "B"}, Trails: trail.NewSealer(key, []protocol.PrivateKey{key}), Ask: l.answer}
	l.Onward = func(in *protocol.Escrow) string { return string(in.Route.Letters[0]) }
	return l
}

func (l *ledgers) answer(_ context.Context, ledger string, request wire.Value) (*protocol.Reply, error) {
	all := l.escrows[ledger]
	slices.SortStableFunc(all, func(a, b protocol.Escrow) int { return int(a.SettledAt - b.SettledAt) })
	if m, ok := request.(*protocol.History); ok {
		end := min(m.From, uint64(len(all)))
		page := &protocol.Page{Next: max(end, 2) - 2, More: end > 2}
		page.Escrows = slices.DeleteFunc(slices.Clone(all[page.Next:end]), func(e protocol.Escrow) bool { return e.State == protocol.Prepared })
		slices.Reverse(page.Escrows)
		return &protocol.Reply{Body: page, Refusal: l.refusal}, nil
	}
	if m := request.(*protocol.ReadHops); m.Escrow == nil {
		next := min(m.From, uint64(len(all))) - 1
		return &protocol.Reply{Body: &protocol.Hops{Hops: []protocol.Evidence{{Escrow: all[next]}}, Next: next, More: next > 0}}, nil
	}
	page := new(protocol.Hops)
	for _, e := range all {
		if e.ID == *request.(*protocol.ReadHops).Escrow {
			page.Hops = append(page.Hops, protocol.Evidence{Escrow: e})
		}
	}
	return &protocol.Reply{Body: page}, nil
}

type end struct {
	ledger string
	amount protocol.Amount
	state  protocol.State
	at     time.Duration
}

func (l *ledgers) trade(in, out end) {
	n := uint64(len(l.escrows["A"]))
	terms := protocol.Terms{Mode: protocol.Atomic, Details: protocol.Digest("test", &n), Consents: protocol.Hash{1}}
	escrow := func(x end, slot protocol.Slot, payee string) protocol.Escrow {
		return protocol.Escrow{ID: slot.On(x.ledger), State: x.state, SettledAt: midnight.Add(x.at), Prepare: protocol.Prepare{Slot: slot, Payee: payee, Amount: x.amount, Terms: terms}}
	}
	first := escrow(in, protocol.SlotOf("1", fmt.Sprint(n)), "c")
	first.Route.Letters = [][]byte{[]byte(out.ledger)}
	second := escrow(out, terms.Onward(first.ID, "c"), "2")
	second.Note = l.Trails.Seal(&trail.Trail{Ledger: in.ledger, Escrow: first.ID, Amount: in.amount, Asked: l.rate * out.amount}, terms.ID(), second.ID, &second.Prepare)
	l.escrows[in.ledger], l.escrows[out.ledger] = append(l.escrows[in.ledger], first), append(l.escrows[out.ledger], second)
}

func (l *ledgers) day(take func(Movement)) error {
	return l.Read(context.Background(), midnight, midnight.Add(24*time.Hour), take)
}

const done = protocol.Executed

func TestEachMovementIsOnItsPayoutsDayAndSaysWhetherItWasPaid(t *testing.T) {
	l := newLedgers()
	l.trade(end{"A", 11, done, time.Hour}, end{"B", 1, done, time.Hour})
	l.trade(end{"A", 12, done, -time.Hour}, end{"B", 2, done, 0})
	l.trade(end{"A", 13, done, 30 * time.Hour}, end{"B", 3, done, time.Hour})
	l.trade(end{"A", 14, done, time.Second}, end{"B", 4, done, -time.Second})
	l.trade(end{"A", 15, done, time.Second}, end{"B", 5, done, -time.Hour})
	l.trade(end{"A", 16, done, time.Hour}, end{"B", 6, done, 24 * time.Hour})
	l.trade(end{"A", 17, protocol.Prepared, 0}, end{"B", 7, done, time.Hour})
	l.trade(end{"A", 18, protocol.Refunded, 2 * time.Hour}, end{"B", 8, done, time.Hour})
	l.trade(end{"A", 19, done, time.Hour}, end{"B", 9, protocol.Refunded, time.Hour})
	l.trade(end{"A", 20, protocol.Refunded, time.Hour}, end{"B", 10, protocol.Refunded, time.Hour})
	var got []string
	var tally Tally
	err := l.day(func(m Movement) {
		tally.Add(m)
		got = append(got, fmt.Sprint(m.In.Amount, " ", m.Kind, " ", m.Out.Amount))
	})
	slices.Sort(got)
	if want := []string{"11 trade 1", "12 trade 2", "13 trade 3", "17 owed 7", "18 lost 8", "19 kept 0"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("the day has %q (%v)", got, err)
	}
	days, _ := tally.Profit(Rates{{"B", "A"}: big.NewRat(1, 2)})
	if d := days[0]; len(days) != 1 || d.Day != "2030-01-02" || d.Trades != 5 || d.Received != 36 || d.Owed != 17 || d.Paid != 21 || *d.Profit != 36+17-2*21 {
		t.Errorf("its profit is %+v", days)
	}
}

func TestProfitIsValuedMidwayOnlyIfBothDirectionsHaveTraded(t *testing.T) {
	l := newLedgers()
	profit := func() *int64 {
		tally := Tally{Listed: []protocol.Pair{{From: "A", To: "B", Num: 88, Den: 1}, {From: "B", To: "A", Num: 1, Den: 86}}}
		if err := l.day(tally.Add); err != nil {
			t.Fatal(err)
		}
		days, _ := tally.Profit(nil)
		return days[0].Profit
	}
	l.trade(end{"A", 8800, done, 0}, end{"B", 100, done, 0})
	if profit() != nil {
		t.Error("a profit is made up from no rate")
	}
	l.trade(end{"B", 10, done, 0}, end{"A", 860, done, 0})
	if got := profit(); got == nil || *got != 100 {
		t.Errorf("the profit is %v", got)
	}
}

func TestALedgerThatShowsNothingIsNotTakenForADayWithoutTrade(t *testing.T) {
	l := newLedgers()
	if l.refusal = protocol.Unavailable; l.day(func(Movement) {}) == nil {
		t.Error("there is no error")
	}
}

func TestATinyTradeDoesNotSetTheDaysRate(t *testing.T) {
	listed := []protocol.Pair{{From: "A", To: "B", Num: 88, Den: 1, Fee: 100}, {From: "B", To: "A", Num: 1, Den: 86, Fee: 1}}
	for _, c := range []struct {
		in, out protocol.Amount
		want    string
	}{
		{188, 1, "11364"}, {8_800_100, 100_000, "11364"},
		{8_700_100, 100_000, "estimated 5748"}, // At another rate, or with another fee.
		{238, 1, "none"},                       // With another fee.
	} {
		tally := Tally{Listed: listed}
		tally.Add(Movement{Kind: Traded, In: Side{Ledger: "B", Amount: 1_000_001}, Out: Side{Ledger: "A", Amount: 86_000_000}})
		tally.Add(Movement{Kind: Traded, In: Side{Ledger: "A", Amount: c.in}, Out: Side{Ledger: "B", Amount: c.out}})
		got := "none"
		if days, _ := tally.Profit(nil); days[1].Estimated {
			got = fmt.Sprint("estimated ", *days[1].Profit)
		} else if days[1].Profit != nil {
			got = fmt.Sprint(*days[1].Profit)
		}
		if got != c.want {
			t.Errorf("beside %d for %d the profit is %s, and should be %s", c.in, c.out, got, c.want)
		}
	}
}

func TestATradeOnAForgottenLedgerIsNeitherLostNorKept(t *testing.T) {
	for _, c := range []struct {
		from, to string
		others   []string
		want     Kind
	}{{"A", "C", []string{"C"}, Traded}, {"C", "A", []string{"C"}, Traded}, {"A", "C", nil, Untraced}, {"C", "A", nil, Untraced}} {
		l := newLedgers()
		l.Others = c.others
		l.trade(end{c.from, 11, done, time.Hour}, end{c.to, 1, done, time.Hour})
		var got []Kind
		if err := l.day(func(m Movement) { got = append(got, m.Kind) }); err != nil || !slices.Equal(got, []Kind{c.want}) {
			t.Errorf("%+v: the day has %v (%v)", c, got, err)
		}
	}
}

// profitBeside is that of one large trade from B to A, on a day with some the other way, whose trails have a rate. At 88 it is 11364.
func profitBeside(listed []protocol.Pair, rate protocol.Amount, trades ...[2]protocol.Amount) string {
	l := newLedgers()
	l.trade(end{"B", 1_000_001, done, 0}, end{"A", 86_000_000, done, 0})
	l.rate = 50
	l.trade(end{"A", 50_000, done, -time.Second}, end{"B", 1000, done, -time.Second})
	l.trade(end{"A", 50_000, protocol.Refunded, 0}, end{"B", 1000, protocol.Refunded, 0})
	l.rate = rate
	for _, trade := range trades {
		l.trade(end{"A", trade[0], done, 0}, end{"B", trade[1], done, 0})
	}
	tally, err := l.Tally(context.Background(), midnight, midnight.Add(24*time.Hour), append(listed, protocol.Pair{From: "B", To: "A", Num: 1, Den: 86, Fee: 1}))
	if err != nil {
		return err.Error()
	}
	if days, _ := tally.Profit(nil); days[1].Estimated {
		return fmt.Sprint("estimated ", *days[1].Profit)
	} else if days[1].Profit != nil {
		return fmt.Sprint(*days[1].Profit)
	}
	return "none"
}

func TestAFeeThatIsNotListedIsNotTakenForRate(t *testing.T) {
	for _, listed := range [][]protocol.Pair{nil, {{From: "A", To: "B", Num: 88, Den: 1}}, {{From: "A", To: "B", Num: 87, Den: 1, Fee: 5000}}} {
		unnoted := "none" // Two sizes may as well have paid two fees.
		if listed != nil && listed[0].Fee == 5000 {
			unnoted = "estimated 11364"
		}
		if got := profitBeside(listed, 0, [2]protocol.Amount{5088, 1}, [2]protocol.Amount{49_000, 500}, [2]protocol.Amount{93_000, 1000}); got != "estimated 11364" {
			t.Errorf("with %v, three sizes at one price show a profit of %s", listed, got)
		}
		for noted, want := range map[protocol.Amount]string{88: "11364", 0: unnoted} {
			if got := profitBeside(listed, noted, [2]protocol.Amount{5088, 1}); got != "none" {
				t.Errorf("with %v, one tiny trade shows a profit of %s", listed, got)
			}
			if got := profitBeside(listed, noted, [2]protocol.Amount{5088, 1}, [2]protocol.Amount{93_000, 1000}); got != want {
				t.Errorf("with %v, two trades show a profit of %s, for %s", listed, got, want)
			}
		}
	}
}

func TestADayWhoseTrailsHaveNoRateKeepsItsProfit(t *testing.T) {
	for name, trades := range map[string][][2]protocol.Amount{
		"one size":              {{88_100, 1000}, {88_100, 1000}},
		"a rate that moves":     {{91_100, 1000}, {170_100, 2000}, {267_100, 3000}},
		"the larger was dearer": {{85_100, 1000}, {267_100, 3000}},
		"the larger were cheap": {{93_100, 1000}, {174_100, 2000}, {261_100, 3000}},
	} {
		if got := profitBeside([]protocol.Pair{{From: "A", To: "B", Num: 95, Den: 1, Fee: 100}}, 0, trades...); got != "estimated 11364" {
			t.Errorf("%s: the profit is %s", name, got)
		}
	}
}

func TestADayIsValuedAtTheMeanOfItsPastRates(t *testing.T) {
	l := newLedgers()
	l.trade(end{"B", 1000, done, 0}, end{"A", 86_000, done, 0})
	for rate, out := range map[protocol.Amount]protocol.Amount{87: 3000, 91: 1000} {
		l.rate = rate
		l.trade(end{"A", rate * out, done, 0}, end{"B", out, done, 0})
	}
	tally, err := l.Tally(t.Context(), midnight, midnight.Add(time.Hour), []protocol.Pair{{From: "B", To: "A", Num: 1, Den: 86}})
	if err != nil {
		t.Fatal(err)
	}
	if days, _ := tally.Profit(nil); days[0].Profit == nil || *days[0].Profit != 4000 {
		t.Errorf("the day has %+v", days[0])
	}
	if got := profitBeside(nil, 87, [2]protocol.Amount{8_700_100, 100_000}); got != "5748" {
		t.Errorf("beside one trade at a past rate, the profit is %s", got)
	}
}

func TestTwoPastFeesInOneDayAreNotTakenForRate(t *testing.T) {
	trades := [][2]protocol.Amount{{5088, 1}, {88_000, 1000}}
	if got := profitBeside(nil, 88, trades...); got != "11364" {
		t.Errorf("the profit is %s", got)
	}
	if got := profitBeside(nil, 0, trades...); got != "none" {
		t.Errorf("with no rate in the trails, the profit is stated as %s", got)
	}
}
