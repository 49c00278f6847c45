package life

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// This life is a connector's, among the same mishaps. Customers pay through it and into it, its desk rebalances through a rival and
// cashes out, operators freeze it, and providers strike it off their lists. The model is each payment's answer: every account must
// have what those add up to, by its operator's trial balance, and only the payments that it carried may count as its trades.

const (
	rival    = "R"
	treasury = connector + client.TreasurySuffix
	customer = "ada"
	deskKey  = "the desk's own token"

	customersCash = 1_000_000
)

func TestATreasurersLife(t *testing.T) {
	slow.Test(t)
	liveAsTreasurer(t, 1)
}

func TestOtherTreasurersLives(t *testing.T) {
	if *firstSeed == 0 {
		t.Skip("give -seed")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { liveAsTreasurer(t, seed) })
	}
}

// A dealing is a customer's order, or the desk's payout from its treasury account.
type dealing struct {
	client.Order
	at      *provider
	barred  string // Why it must not go through the connector.
	chapter int
	told    client.Payment
	turn    sync.Mutex // Held while it is being sent.
}

func (d *dealing) String() string {
	return fmt.Sprintf("%s (%s to %s, chapter %d, told %s %v)", d.Memo, d.Sender, d.Receiver, d.chapter, d.told.State, d.told.Failure)
}

func (d *dealing) payout() bool { return strings.HasSuffix(d.Sender, treasury) }

func (d *dealing) carried() bool {
	return d.told.State == client.Paid && len(d.told.Hops) > 1 && d.told.Hops[0].Payee == connector
}

type firms struct {
	*world
	dealings []*dealing
	orders   map[*provider][]string // Each operator's freezes and unfreezes, as commands.
	cutOffs  map[*provider]cutOff   // The last audit's, unless a restore has come since.
	first    map[string]int64       // What each address began with.
	staff    map[*provider]*staff
	slips    []slip
	unserved *provider // Whose wallet the connector refuses today.
	held     *provider // On whose ledger it is frozen all day.
}

type cutOff struct {
	at       time.Time
	balances map[string]int64
}

func liveAsTreasurer(t *testing.T, seed uint64) {
	f := &firms{world: newWorld(t, seed), orders: map[*provider][]string{}, cutOffs: map[*provider]cutOff{}, first: map[string]int64{}, staff: map[*provider]*staff{}}
	// The rival is dearer, so that a payment goes through it only for a reason.
	f.spec = strings.Replace(spec, `"connectors": [`, fmt.Sprintf(`"connectors": [{"id": %q, "trust": "all", "accounts": {"A": %[2]d, "B": %[2]d, %[3]q: %[2]d},
		"pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 9}, {"from": "B", "to": "A", "rate": [1, 1], "fee": 9},
			{"from": "A", "to": %[3]q, "rate": [1, 1]}, {"from": "B", "to": %[3]q, "rate": [1, 1]}]},
		{"id": "T", "trust": "all", "accounts": {"A": %[2]d, "B": %[2]d, %[3]q: %[2]d},
		"pairs": [{"from": %[3]q, "to": "A", "rate": [1, 1]}, {"from": %[3]q, "to": "B", "rate": [1, 1]}]},`, rival, connectorsCash, transit), 1)
	f.spec = strings.Replace(f.spec, `"ledgers": [`, fmt.Sprintf(`"ledgers": [{"id": %q, "asset": "EUR", "scale": 0, "replicas": 1, "customers": 1, "balance": 0, "trust": "all"},`, transit), 1)
	f.screens = true
	var all sync.WaitGroup
	all.Go(func() {
		defer f.end()
		f.found()
		f.setUp()
		story := rand.New(rand.NewPCG(seed, 0))
		for range *restores {
			doomed := pick(story, f.providers)
			f.stopServing(pick(story, f.providers))
			f.day(f.ordinary)
			f.stopServing(nil)
			// The backup has the connector frozen, so the restore must put back what it has carried since on an account that is.
			f.order(doomed, "freeze", "backup")
			f.held = doomed
			f.day(func(c *plan) { c.backUp(doomed); f.ordinary(c) })
			f.order(doomed, "unfreeze", "backup-ends")
			f.held = nil
			f.day(f.ordinary)
			f.day(func(c *plan) { c.lost = doomed; f.deal(c); f.disaster(c, doomed) })
			doomed.backup = nil
		}
		f.day(f.ordinary)
		for _, kind := range []string{"remittance", "top-up", "rebalance", "cash-out"} { // A life must not pass by refusing.
			if !slices.ContainsFunc(f.dealings, func(d *dealing) bool { return strings.HasPrefix(d.Memo, kind) && d.told.State == client.Paid }) {
				f.breach("no %s was paid", kind)
			}
		}
	})
	all.Wait()
	t.Logf("%d chapters, and %d of %d dealings paid", f.chapter, len(only(f.dealings, func(d *dealing) bool { return d.told.State == client.Paid })), len(f.dealings))
}

func (f *firms) setUp() {
	settings := ""
	for _, p := range f.providers {
		f.operate("accounts open %s:%s %[1]s:%[3]s", p.ledger, customer, treasury)
		f.staff[p] = new(staff)
		f.setRules(p)
		f.welcome(p)
		settings += fmt.Sprintf("\n[connector.treasury.%s]\ntoken_file = '%s/%[1]s.token'\n", p.ledger, f.dir)
		maps.Copy(f.first, f.trialBalance(p, time.Time{}))
	}
	together(f.world, f.providers, f.refuseTransit)
	for _, node := range pair(connector) {
		text, err := os.ReadFile(f.net.Path(node, local.ConfigFile))
		f.check(err)
		f.write(f.config(node), strings.Replace(string(text), "[connector]\n", "[connector]\ndesk_token_file = '"+f.write("desk.token", deskKey)+"'\n", 1)+settings)
		f.operate("admin reload %s", f.config(node))
	}
}

const verified = `{"originator":{"name":"Ada"}}`

// welcome is what a provider does for its customers and its staff at first, and after a restore.
func (f *firms) welcome(p *provider) {
	f.do("choosing", func(ctx context.Context) error { return p.office.SetAutoAccept(ctx, p.ledger+":"+customer, true) })
	f.write(p.ledger+".token", get(f.world, "a token", func(ctx context.Context) (string, error) { return p.office.Token(ctx, p.ledger+":"+treasury) }))
	f.hire(p)
}

func (f *firms) day(draw func(*plan)) {
	f.chapter++
	f.note("CHAPTER %d", f.chapter)
	c := &plan{world: f.world, Rand: rand.New(rand.NewPCG(f.seed, uint64(f.chapter)))}
	draw(c)
	f.tempt(c)
	if together(f.world, c.acts, call); c.lost != nil { // Either era may have answered what was under way.
		f.repeat(c.lost, f.dealings)
		together(f.world, only(f.slips, func(s slip) bool { return s.at == c.lost && s.at.inWindow(s.chapter) }), f.deposit)
		c.lost.settleBreaks()
	}
	f.audit()
	f.checkRules()
	f.stopIfBreached()
}

func (f *firms) other(p *provider) *provider { return f.providers[1-slices.Index(f.providers, p)] }

func (f *firms) dealing(c *plan, kind string, at *provider, from string, to *provider, account string) *dealing {
	amount := 100 + c.Int64N(900)
	d := &dealing{at: at, chapter: f.chapter, Order: client.Order{
		Key: client.NewKey(), Sender: at.ledger + ":" + from, Receiver: to.ledger + ":" + account, Memo: fmt.Sprint(kind, "-", len(f.dealings)),
		Amount: amount, MaxCost: amount + margin, Mode: client.Atomic,
	}}
	if from == treasury || account == treasury {
		d.barred = "it is the connector's own money"
	} else {
		d.Parties = `{"originator":{"name":"Somebody Else"}}`
	}
	f.dealings = append(f.dealings, d)
	return d
}

// deal has no payment that stays on one ledger while a restore could lose it for good.
func (f *firms) deal(c *plan) {
	for range 4 {
		p := pick(c.Rand, f.providers)
		near, far := p, f.other(p)
		if p.backup != nil {
			near = far
		}
		for _, d := range []*dealing{
			f.dealing(c, "remittance", p, customer, far, customer), f.dealing(c, "top-up", p, customer, pick(c.Rand, []*provider{near, far}), treasury),
			f.dealing(c, "rebalance", p, treasury, far, treasury), f.dealing(c, "cash-out", p, treasury, near, customer),
		} {
			c.sometime(func() { f.send(d, false) })
		}
	}
}

func (f *firms) ordinary(c *plan) {
	for _, d := range only(f.dealings, func(d *dealing) bool { return c.oneIn(6) }) {
		c.sometime(func() { f.send(d, false) })
	}
	f.deal(c)
	c.mishap()

	// While the connector is frozen or struck off, nothing new goes through it, and what it has in hand still settles.
	p := pick(c.Rand, f.providers)
	if p == f.held {
		p = f.other(p)
	}
	inward, outward := f.dealing(c, "remittance", f.other(p), customer, p, customer), f.dealing(c, "remittance", p, customer, f.other(p), customer)
	flight := client.Transfer{Key: client.NewKey(), To: p.ledger + ":" + customer, Amount: 1}
	c.sometime(func() {
		f.order(p, "freeze", "order")
		inward.barred = "it was frozen"
		f.send(inward, false)
		if _, refusal := atDesk(f, func(ctx context.Context, desk *client.Desk) (any, error) {
			return nil, desk.Transfer(ctx, flight)
		}); refusal == nil || refusal.Code != "frozen" {
			f.breach("a transfer out of the frozen account on %s gets %v", p.ledger, refusal)
		}
		f.order(p, "unfreeze", "order")
		f.list(p, client.List{Refuse: []string{connector}})
		outward.barred = "its provider had refused that"
		f.send(outward, false)
		f.list(p, client.List{})
	})
}

func (f *firms) order(p *provider, act, name string) {
	command := fmt.Sprintf("book %s %s:%s --key %s-%d --reason regulator", act, p.ledger, connector, name, f.chapter)
	f.orders[p] = append(f.orders[p], command)
	f.operate("%s", command)
}

func (f *firms) list(p *provider, l client.List) {
	get(f.world, "setting a list", func(ctx context.Context) (client.Counterparties, error) { return p.office.SetConnectors(ctx, l) })
}

// disaster adds what the guides ask of an operator, a compliance officer and a treasurer to what they ask of a provider.
func (f *firms) disaster(c *plan, p *provider) {
	// A payout that was made just before the disaster leaves a break until it is repeated, so the treasurer cannot wait for the day's end.
	latest := only(f.dealings, func(d *dealing) bool { return d.chapter < f.chapter || d.payout() })
	delete(f.cutOffs, p)
	f.restores = append(f.restores, f.chapter)
	c.restore(p)
	p.resumed = func() {
		for _, command := range f.orders[p] {
			f.until("repeating an order", func(context.Context) error {
				if _, err := f.relay("%s", command); err != nil && !strings.Contains(err.Error(), "key_reused") { // A freeze that has been lifted says so.
					return err
				}
				return nil
			})
		}
		f.list(p, client.List{})
		f.welcome(p)
		f.repeat(p, latest)
	}
}

// repeat sends again all that a restore of a ledger may have touched. One that had failed may have been forgotten.
func (f *firms) repeat(p *provider, all []*dealing) {
	together(f.world, only(all, func(d *dealing) bool { return d.at == p && p.inWindow(d.chapter) }), func(d *dealing) { f.send(d, true) })
}

// atDesk asks whichever node is active. It repeats what a restored ledger refuses until the treasurer has its new token.
func atDesk[T any](f *firms, do func(context.Context, *client.Desk) (T, error)) (T, *client.Error) {
	return ask(f.world, "the desk", func(ctx context.Context) (answer T, err error) {
		endpoint, err := admin.ClientOf(f.net.Path(f.active(connector), local.ConfigFile))
		f.check(err)
		answer, err = do(ctx, client.NewDesk(endpoint.URL, deskKey))
		if refusal := lasting(err); refusal != nil && refusal.Code == "unsupported" {
			err = errors.New(refusal.Message)
		}
		return answer, err
	})
}

func (f *firms) send(d *dealing, mayBeForgotten bool) {
	d.turn.Lock()
	defer d.turn.Unlock()
	var p client.Payment
	var refusal *client.Error
	switch {
	case d.payout():
		payout := client.Payout{Key: d.Key, From: d.at.ledger, To: strings.TrimSuffix(d.Receiver, client.TreasurySuffix), Amount: d.Amount, MaxCost: d.MaxCost, Mode: d.Mode, Reference: d.Memo}
		if d.told.State == unmade && d.chapter < f.chapter { // It was refused with an error, and would be new.
			return
		}
		p, refusal = atDesk(f, func(ctx context.Context, desk *client.Desk) (client.Payment, error) {
			return ended(desk.Pay(ctx, payout))
		})
	case d.told.State != client.Paid && d.told.State != unmade && d.chapter < f.chapter && (mayBeForgotten || len(f.restores) > 0):
		return
	default:
		p, refusal = ask(f.world, "paying", func(ctx context.Context) (client.Payment, error) { return ended(d.at.office.Pay(ctx, d.Order)) })
	}
	f.note("heard of %v: %s %s %v %v", d, p.State, p.ID, p.Failure, refusal)
	if was := d.told; was.State == client.Paid && (p.State != client.Paid || p.ID != was.ID) || was.State.Final() && p.State != was.State && len(f.restores) == 0 {
		f.breach("an answer changed: %v is now %q %s %v", d, p.State, p.ID, refusal)
	}
	first := d.told.State != client.Paid
	if d.told = p; d.carried() && d.barred != "" && first {
		f.breach("%v went through the connector, though %s", d, d.barred)
	} else if d.carried() && f.held != nil && f.held != d.at && first {
		f.breach("%v was paid out by the connector, which is frozen there", d)
	}
	if first && p.State == client.Paid {
		f.checkRoute(d)
	}
}

func (f *firms) trialBalance(p *provider, at time.Time) map[string]int64 {
	command, balances := "book trial-balance "+p.ledger, map[string]int64{}
	if !at.IsZero() {
		command += " --at " + at.Format(time.RFC3339Nano)
	}
	rows, err := table(f.operate("%s", command))
	f.check(err)
	for _, row := range rows {
		if row["line"] == "account" && row["balance"] != "0" {
			balances[row["account"]] = f.number(row["balance"])
		}
	}
	if n := len(rows); rows[n-1]["line"] != "issued" || f.number(rows[n-1]["balance"]) != 3*(issued+connectorsCash+customersCash) || rows[n-2]["balance"] != rows[n-1]["balance"] {
		f.breach("the trial balance of %s ends with %v", p.ledger, rows[n-2:])
	}
	return balances
}

func (f *firms) audit() {
	want, trades := maps.Clone(f.first), map[string]bool{}
	for _, s := range f.slips {
		want[s.at.ledger+":"+customer] += s.Amount
		want[s.at.ledger+":"+client.Float] -= s.Amount
	}
	for _, d := range only(f.dealings, func(d *dealing) bool { return d.told.State == client.Paid }) {
		payer := strings.TrimSuffix(d.Sender, client.TreasurySuffix)
		for i, hop := range d.told.Hops {
			if i > 0 {
				payer = hop.Ledger + ":" + d.told.Hops[i-1].Payee
			}
			want[payer] -= hop.Amount
			want[hop.Ledger+":"+strings.TrimSuffix(hop.Payee, client.TreasurySuffix)] += hop.Amount
		}
		if d.carried() {
			trades[d.told.ID] = true
		}
		if d.Parties != "" && d.chapter == f.chapter {
			f.checkSender(d)
		}
	}
	for _, p := range f.providers {
		var got map[string]int64
		f.until("the trial balance of "+p.ledger+" to agree with the model", func(context.Context) error {
			ours := maps.Clone(want)
			maps.DeleteFunc(ours, func(address string, _ int64) bool { return !strings.HasPrefix(address, p.ledger+":") })
			if got = f.trialBalance(p, time.Time{}); !maps.Equal(got, ours) {
				return fmt.Errorf("it has %v, and should have %v", got, ours)
			}
			return nil
		})
		if last, kept := f.cutOffs[p]; kept && !maps.Equal(f.trialBalance(p, last.at), last.balances) {
			f.breach("the trial balance of %s at %v is no longer %v", p.ledger, last.at, last.balances)
		}
		at := time.Now().UTC()
		if f.cutOffs[p] = (cutOff{at, got}); !maps.Equal(f.trialBalance(p, at), got) {
			f.breach("the trial balance of %s at %v is not %v", p.ledger, at, got)
		}
	}
	f.checkTrades(trades)
}

// checkSender asks the receiver's provider, which keeps the data even if the sender's ledger is restored.
func (f *firms) checkSender(d *dealing) {
	sent := get(f.world, "the party data of "+d.String(), func(ctx context.Context) ([]byte, error) {
		return f.other(d.at).office.ReceivedParties(ctx, d.Receiver, d.told.ID, time.Time{})
	})
	if !strings.Contains(string(sent), "Ada") || strings.Contains(string(sent), "Else") {
		f.breach("%v came with %s", d, sent)
	}
}

func (f *firms) checkTrades(want map[string]bool) {
	text, refusal := atDesk(f, func(ctx context.Context, desk *client.Desk) ([]byte, error) {
		var text bytes.Buffer
		err := desk.Trades(ctx, client.Days{First: "2020-01-01"}, &text)
		return text.Bytes(), err
	})
	f.granted("the trades", refusal)
	rows, err := table(text)
	f.check(err)
	for _, row := range rows {
		if row["kind"] != "in" && row["kind"] != "out" && (row["kind"] != "trade" || !want[row["id"]]) {
			f.breach("the desk has %v, which is no payment that the connector carried", row)
		}
		delete(want, row["id"])
	}
	if len(want) > 0 {
		f.breach("the desk lacks the trades %v", want)
	}
}
