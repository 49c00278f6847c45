package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// thinMarket is a random network whose connectors have little money, and every kind of limit.
func thinMarket(t *testing.T, r *rand.Rand) *story {
	ledgers := []string{"A", "B", "C", "D"}[:2+r.IntN(3)]
	var text []string
	for _, l := range ledgers {
		text = append(text, "ledger "+l+" replicas=1")
	}
	sometimes := func(words string) string { return []string{words, "", "", ""}[r.IntN(4)] }
	for i := range 3 + r.IntN(6) {
		on := slices.Clone(ledgers)
		r.Shuffle(len(on), func(i, j int) { on[i], on[j] = on[j], on[i] })
		text = append(text, fmt.Sprintf("connector c%d on=(%s) rate=%d fee=%d money=%d %s %s %s", i, strings.Join(on[:2+r.IntN(len(on)-1)], ","),
			100+r.IntN(6), r.IntN(9), 2000+r.IntN(14000), sometimes("unlimited"), sometimes("atomic-only"), sometimes(fmt.Sprint("universal=", 10+r.IntN(80)))))
	}
	for _, manner := range []string{"sleepy", "automatic"} {
		if r.IntN(2) == 0 {
			text = append(text, manner)
		}
	}
	s := newStory(t, lines(t, strings.Join(text, "\n")))
	for _, c := range s.spec.connectors {
		s.named[c.name].reload(func(next *config.Node) {
			settings := *next.Connector
			settings.Pairs, next.Connector = slices.Clone(settings.Pairs), &settings
			switch some := 1 + protocol.Amount(r.Int64N(int64(c.money))); r.IntN(6) {
			case 0:
				settings.Floor = map[string]protocol.Amount{c.ledgers[0]: some}
			case 1:
				settings.Ceiling = map[string]protocol.Amount{c.ledgers[0]: c.money + some/2}
			case 2:
				settings.Pairs[0].Largest = some
			case 3:
				settings.Limits.Newcomer = 35 + r.IntN(65)
			}
		})
	}
	return s
}

func (s *story) quote(o client.Order) (q client.Quote, refusal *client.Error) {
	s.walletFor(o.Sender).call(func(_ *process, core *wallet.Wallet) {
		core.CheckedQuote(o, func(quote client.Quote, why *client.Error) { q, refusal = quote, why })
	})
	if !s.await(time.Minute, func() bool { return q.ID != "" || refusal != nil }) {
		s.t.Fatalf("there is no answer for %+v", o)
	}
	return q, refusal
}

// Each order is placed when the one before has ended, and meets whatever that has left of the connectors' money and records.
func TestOnAnIdleNetworkWhatIsQuotedCanBePaid(t *testing.T) {
	slow.Medium(t)
	networks := uint64(12)
	if slow.Wanted() {
		networks = 300
	}
	var paid atomic.Uint64
	t.Cleanup(func() {
		if t.Logf("%d were quoted and paid", paid.Load()); paid.Load() < 4*networks {
			t.Error("too few orders were quoted")
		}
	})
	for seed := range networks {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 3403))
			s := thinMarket(t, r)
			defer s.end()
			for i := range 12 {
				s.playLines("wait 1s")
				ends := r.Perm(len(s.spec.ledgers))
				asked := client.Order{
					Key: fmt.Sprint("p", i), Memo: fmt.Sprint("p", i), Sender: s.spec.ledgers[ends[0]].id + ":0", Receiver: s.spec.ledgers[ends[1]].id + ":1",
					Amount: int64(500 * math.Pow(24, r.Float64())), Mode: []client.Mode{client.Atomic, client.Universal, client.Auto}[r.IntN(3)],
					Deadline: s.now.Add(15 * time.Second).Time(),
				}
				q, refusal := s.quote(asked)
				if asked.MaxCost = q.Cost; refusal != nil {
					continue
				} else if r.IntN(2) == 0 {
					asked.Quote, asked.Mode = q.ID, q.Mode
				}
				o := &order{Order: asked, action: workload.Action("accept")}
				s.place(o, asked)
				if s.audit.settle(); o.answer == nil || o.answer.State != client.Paid {
					t.Fatalf("%+v was quoted for %+v, and then %s", q.Hops, asked, s.tell(o))
				}
				paid.Add(1)
			}
		})
	}
}

func TestAQuoteRefusesNoAmountThatAnIdleConnectorWouldTake(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector small on=(A,B) fee=1 money=100000\nconnector large on=(A,B) fee=900 money=200000"))
	defer s.end()
	for amount, want := range map[int64]string{60_000: "small", 60_001: "large", 120_000: "large", 120_001: string(protocol.NoLiquidity)} {
		q, refusal := s.quote(client.Order{Sender: "A:0", Receiver: "B:1", Amount: amount})
		if refusal != nil && refusal.Code != want || refusal == nil && q.Hops[0].Payee != want {
			t.Errorf("for %d, the quote has %+v: %v", amount, q.Hops, refusal)
		}
	}
}
