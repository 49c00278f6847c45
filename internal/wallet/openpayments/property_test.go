package openpayments_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A story is a seeded series of Open Payments calls, with a model of what they must have done.
type story struct {
	app
	random *rand.Rand
	log    []string

	asked    []answer // For consent.
	grants   []*storyGrant
	keys     map[string]bool // At A:1, and whether each stands.
	bills    []*storyBill
	quotes   []*storyQuote
	payments []string
	debited  int64

	billing, quoting, auditing string // Tokens that never end.
}

type storyGrant struct {
	answer
	spends  bool // Or else it needs no consent.
	revoked bool
	ended   []string // Its earlier tokens.
	spent   int
}

type storyBill struct {
	url      string
	received int
	closed   bool
}

type storyQuote struct {
	answer
	bill  *storyBill
	value int
	taker *storyGrant
}

const storyLimit, storyBillFor, storyFee = 150, 100, 2

func newStory(t *testing.T, seed uint64) *story {
	s := &story{app: newApp(t), random: rand.New(rand.NewPCG(seed, 0)), keys: map[string]bool{}}
	s.billing = s.token(s.b, "incoming-payment", "create", "read", "list", "complete")
	s.quoting, s.auditing = s.token(s.a, "quote", "create", "read"), s.spender(nil).at("access_token.value")
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the calls were: %s", strings.Join(s.log, ", "))
		}
	})
	return s
}

func pick[T any](s *story, from []T) (item T, ok bool) {
	if len(from) == 0 {
		return item, false
	}
	return from[max(s.random.IntN(len(from)), s.random.IntN(len(from)))], true // The latest are likelier to be in force.
}

func either[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

// step makes one call that changes something, and waits for what follows from it.
func (s *story) step() {
	calls := []struct {
		name string
		make func() bool
	}{
		{"ask", s.askForGrant}, {"consent", s.answerRequest}, {"consent", s.answerRequest}, {"rotate", s.rotate}, {"revoke", s.endGrant},
		{"key", s.changeKey}, {"bill", s.makeBill}, {"complete", s.complete}, {"quote", s.makeQuote}, {"quote", s.makeQuote},
		{"pay", s.payQuote}, {"pay", s.payQuote}, {"pay", s.payQuote},
	}
	for {
		call := calls[s.random.IntN(len(calls))]
		if s.log = append(s.log, call.name); call.make() {
			return
		}
		s.log = s.log[:len(s.log)-1]
	}
}

func (s *story) askForGrant() bool {
	if s.random.IntN(3) == 0 {
		s.grants = append(s.grants, &storyGrant{answer: s.ask(s.a, object{"type": "incoming-payment", "actions": []string{"list"}}, nil).want(200)})
	} else {
		s.asked = append(s.asked, s.askToSpend(object{"debitAmount": usd(storyLimit)}).want(200))
	}
	return true
}

// answerRequest takes two steps over a request that it allows, so that a fault can come between them.
func (s *story) answerRequest() bool {
	if len(s.asked) == 0 {
		return false
	}
	pending := &s.asked[0]
	if reference := pending.header.Get("Reference"); reference != "" {
		s.grants = append(s.grants, &storyGrant{answer: s.proceed(*pending, reference).want(200), spends: true})
		s.asked = s.asked[1:]
	} else if s.random.IntN(5) > 0 {
		pending.header.Set("Reference", s.consent(*pending, "A:1", "allow", "same-origin").want(303).redirected("interact_ref"))
	} else {
		s.consent(*pending, "A:1", "deny", "same-origin").want(303)
		s.grants = append(s.grants, &storyGrant{answer: *pending, revoked: true})
		s.asked = s.asked[1:]
	}
	return true
}

func (s *story) rotate() bool {
	g, ok := pick(s, s.grants)
	if ok = ok && !g.revoked; ok {
		g.ended, g.answer = append(g.ended, g.at("access_token.value")), s.manage("POST", g.answer).want(200)
	}
	return ok
}

func (s *story) endGrant() bool {
	g, ok := pick(s, s.grants)
	if !ok || g.revoked || s.random.IntN(2) == 0 {
		return false
	}
	if g.revoked = true; g.spends && s.random.IntN(2) == 0 {
		s.revoke(g.answer)
	} else {
		s.manage("DELETE", g.answer).want(204)
	}
	return true
}

func (s *story) changeKey() bool {
	id := strconv.Itoa(s.random.IntN(3))
	if s.keys[id] = !s.keys[id]; s.keys[id] {
		_, err := s.Wallet("A").PublishKey(s.Context(), "A:1", id, client.Key{Type: "OKP", Curve: "Ed25519", X: s.public()})
		s.Check(err)
	} else {
		s.Check(s.Wallet("A").WithdrawKey(s.Context(), "A:1", id))
	}
	return true
}

func (s *story) makeBill() bool {
	body := object{"walletAddress": s.receiver(), "incomingAmount": yen(storyBillFor), "metadata": object{"text": strings.Repeat("x", s.random.IntN(7000))}}
	s.bills = append(s.bills, &storyBill{url: s.call("POST", s.b+"/incoming-payments", s.billing, body).want(201).at("id")})
	return true
}

func (s *story) complete() bool {
	b, ok := pick(s, s.bills)
	if ok = ok && s.random.IntN(2) == 0; ok {
		s.call("POST", b.url+"/complete", s.billing, nil).want(200)
		b.closed = true
	}
	return ok
}

func (s *story) makeQuote() bool {
	b, ok := pick(s, s.bills)
	if ok = ok && !b.closed; ok {
		value := min(50*(1+s.random.IntN(2)), storyBillFor-b.received)
		body := object{"walletAddress": s.sender(), "receiver": b.url, "method": "ilp", "receiveAmount": yen(value)}
		s.quotes = append(s.quotes, &storyQuote{answer: s.call("POST", s.a+"/quotes", s.quoting, body).want(201), bill: b, value: value})
	}
	return ok
}

func (s *story) payQuote() bool {
	q, quoted := pick(s, s.quotes)
	g, granted := pick(s, s.grants)
	if !quoted || !granted || !g.spends {
		return false
	}
	switch a, cost := s.pay(g.answer, q.answer), q.value+storyFee; {
	case g.revoked:
		a.want(401)
	case q.taker != nil:
		a.want(either(q.taker == g, 201, 409))
	case g.spent+cost > storyLimit:
		a.want(403)
	default:
		fails := q.bill.closed || q.bill.received+q.value > storyBillFor
		q.taker, s.payments = g, append(s.payments, s.outcome(g.answer, a).want(200, fmt.Sprint("failed=", fails)).at("id"))
		if !fails {
			g.spent, s.debited, q.bill.received = g.spent+cost, s.debited+int64(cost), q.bill.received+q.value
			q.bill.closed = q.bill.received == storyBillFor
			s.awaitReceived(q.bill.url, strconv.Itoa(q.bill.received))
		}
	}
	return true
}

func (s *story) use(g *storyGrant, token string) answer {
	return s.call("GET", s.a+either(g.spends, "/outgoing-payment-grant", "/incoming-payments?wallet-address="+url.QueryEscape(s.sender())), token, nil)
}

func (s *story) serves(id string) bool {
	return strings.Contains(string(s.fetch(s.sender()+"/jwks.json").want(200).body), `"kid":"`+id+`"`)
}

// survey reads all that can be read, and checks it against the model.
func (s *story) survey() map[string]string {
	all := map[string]string{}
	note := func(name string, a answer) { all[name] = fmt.Sprint(a.status, " ", string(a.body)) }
	for i, g := range s.grants {
		a := s.use(g, g.at("access_token.value")).want(either(g.revoked, 401, 200))
		if note(fmt.Sprint("grant ", i), a); g.spent > 0 && !g.revoked {
			a.want(200, fmt.Sprint("spentDebitAmount.value=", g.spent))
		}
		for _, token := range g.ended {
			s.use(g, token).want(401)
		}
	}
	for _, pending := range s.asked {
		note(pending.at("interact.redirect"), s.fetch(pending.at("interact.redirect")).want(either(pending.header.Get("Reference") == "", 200, 404)))
	}
	for id, stands := range s.keys {
		if s.serves(id) != stands {
			s.Fatalf("the key %s should stand: %v", id, stands)
		}
	}
	for _, b := range s.bills {
		note(b.url, s.call("GET", b.url, s.billing, nil).want(200, fmt.Sprint("completed=", b.closed), fmt.Sprint("receivedAmount.value=", b.received)))
		note(b.url+" in public", s.fetch(b.url).want(200, fmt.Sprint("relay.open=", !b.closed)))
	}
	for _, q := range s.quotes {
		note(q.at("id"), s.call("GET", q.at("id"), s.quoting, nil).want(200))
	}
	for _, p := range s.payments {
		note(p, s.call("GET", p, s.auditing, nil).want(200))
		note(p+"/receipt", s.fetch(p+"/receipt"))
	}
	note("keys", s.fetch(s.sender()+"/jwks.json"))
	note("bills", s.call("GET", s.b+"/incoming-payments?first=100&wallet-address="+url.QueryEscape(s.receiver()), s.billing, nil).want(200))
	note("payments", s.call("GET", s.a+"/outgoing-payments?first=100&wallet-address="+url.QueryEscape(s.sender()), s.auditing, nil).want(200))
	grants, err := s.Wallet("A").Grants(s.Context(), "A:1")
	s.Check(err)
	all["grants"] = fmt.Sprint(grants)
	s.wantDebited(s.debited)
	return all
}

func eachSeed(t *testing.T, seeds uint64, test func(*story)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(newStory(t, seed))
		})
	}
}

func TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack(t *testing.T) {
	slow.Test(t)
	eachSeed(t, either[uint64](slow.Wanted(), 8, 1), func(s *story) {
		disks := map[string][]*memdisk.Disk{}
		for range 50 {
			for _, wallet := range []string{"A/wallet", "B/wallet"} {
				disks[wallet] = append(disks[wallet], s.Backup(wallet))
			}
			s.step()
			var before map[string]string
			if s.random.IntN(3) > 0 { // A survey uses tokens, which is a change too, so some faults come straight after the call.
				before = s.survey()
			}
			for _, wallet := range []string{"A/wallet", "B/wallet"} {
				s.Stop(wallet)
				if s.Wipe(wallet); s.random.IntN(2) == 0 {
					s.Nodes[wallet].Disk = disks[wallet][s.random.IntN(len(disks[wallet]))]
					s.Nodes[wallet].Disk = s.Backup(wallet) // A copy, so that the old one stays as it was.
				}
				s.Start(wallet)
			}
			s.Ready()
			after := s.survey()
			for _, name := range slices.Sorted(maps.Keys(before)) {
				if before[name] != after[name] {
					s.Fatalf("%s was\n%s\nand is\n%s", name, before[name], after[name])
				}
			}
		}
	})
}

func TestARestoreRevivesNothing(t *testing.T) {
	eachSeed(t, either[uint64](slow.Wanted(), 8, 1), func(s *story) {
		var backups [][4]*memdisk.Disk
		for range 60 {
			s.step()
			backups = append(backups, [4]*memdisk.Disk{s.Backup("A/0"), s.Backup("A/wallet"), s.Backup("B/0"), s.Backup("B/wallet")})
		}
		from := backups[15+s.random.IntN(30)]
		s.Stop("AB") // It would put back what it could of the payments, and the model would have to know which.
		for i, ledger := range []string{"A", "B"} {
			s.Stop(ledger + "/wallet")
			s.Stop(ledger + "/0")
			s.Restore(ledger+"/0", from[2*i])
			s.Nodes[ledger+"/wallet"].Disk = []*memdisk.Disk{s.Nodes[ledger+"/wallet"].Disk, from[2*i+1], memdisk.New()}[s.random.IntN(3)]
			s.Start(ledger + "/0")
			s.Start(ledger + "/wallet")
		}
		s.Start("AB")
		s.Ready()
		s.LiftHalt("A")
		s.LiftHalt("B")
		s.confirm("B", "auto-accept", "key/8.k") // The application's own, or every call would fail for that.

		wantEnded := func(all bool) {
			for _, g := range s.grants {
				if all || g.revoked {
					for _, token := range append(g.ended, g.at("access_token.value")) {
						s.use(g, token).want(401)
					}
				}
			}
			for id, stands := range s.keys {
				if (all || !stands) && s.serves(id) {
					s.Fatalf("the key %s is served", id)
				}
			}
			for _, b := range s.bills {
				if (all || b.closed) && s.fetch(b.url).at("relay.open") == "true" {
					s.Fatalf("%s is open", b.url)
				}
			}
		}
		wantEnded(true)

		// The holders confirm what they know to stand, and that brings back nothing else.
		stands := map[string]bool{}
		for _, g := range s.grants {
			stands["grant/"+grantID(g.answer)] = !g.revoked
		}
		for id, published := range s.keys {
			stands["key/1."+id] = published
		}
		for _, b := range s.bills {
			stands["bill/"+path.Base(b.url)] = !b.closed
		}
		for _, ledger := range []string{"A", "B"} {
			for _, id := range s.suspended(ledger) {
				if !stands[id] {
					continue
				}
				s.confirm(ledger, id)
				if bill, isBill := strings.CutPrefix(id, "bill/"); isBill {
					s.fetch(s.b+"/incoming-payments/"+bill).want(200, "relay.open=true")
				} else if key, isKey := strings.CutPrefix(id, "key/1."); isKey && !s.serves(key) {
					s.Fatalf("%s is confirmed, and is not served", id)
				}
			}
		}
		wantEnded(false)
	})
}

// A sleeper is a core that stops, as if by SIGSTOP, once it is told to.
type sleeper struct {
	node.Core
	tired, asleep *atomic.Bool
	wake          chan struct{}
}

func (s sleeper) Ready(now protocol.Instant) node.Effects {
	if s.tired.Load() {
		s.asleep.Store(true)
		<-s.wake
	}
	return s.Core.Ready(now)
}

// asTwin pauses a wallet, and has a copy of it serve in its place for a while. It returns how to wake the first, and to stop it.
func (c app) asTwin(ledger string, do func(twin app, holder *client.Client)) (wake, stop func()) {
	name, core := ledger+"/wallet", sleeper{tired: new(atomic.Bool), asleep: new(atomic.Bool), wake: make(chan struct{})}
	c.Stop(name)
	first := c.Nodes[name].Config
	stop = c.run(first, node.World{Disk: c.Backup(name), Now: node.Real().Now, Wrap: func(inner node.Core) node.Core { core.Core = inner; return core }})
	c.Cleanup(stop)
	c.Ready()
	c.fetch(first.Self().API + "/op/accounts/1/jwks.json").want(200)
	token, err := c.Wallet(ledger).Token(c.Context(), ledger+":1")
	c.Check(err)
	core.tired.Store(true)
	go c.Wallet(ledger).Info(c.Context())
	c.Eventually("the pause", core.asleep.Load)
	wake = sync.OnceFunc(func() { core.tired.Store(false); close(core.wake) })
	c.Cleanup(wake)

	settings, api := *first, *first.Wallet
	settings.Listen, api.Listen, settings.Wallet = loopback.Address(c.T), loopback.Address(c.T), &api
	defer c.run(&settings, node.World{Disk: c.Backup(name), Now: node.Real().Now})()
	twin, holder := c, client.New("http://"+api.Listen, token)
	twin.tamper = func(r *http.Request) {
		if strings.HasPrefix(r.URL.String(), first.Self().API) {
			r.URL.Host = api.Listen
		}
	}
	c.Eventually("the twin", func() bool { _, err := holder.Grants(c.Context(), ledger+":1"); return err == nil })
	do(twin, holder)
	return wake, stop
}

func TestAPausedWalletHonoursNothingThatItsTwinEnded(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	own, listing := c.as("A:1"), object{"type": "incoming-payment", "actions": []string{"list", "create", "complete"}}
	revoked, rotated, quote, asked := c.spender(nil), c.spender(nil), c.quoteFor(100), c.askToSpend(nil).want(200)
	plain, owns := c.ask(c.a, listing, nil).want(200), own.ask(c.a, listing, nil).want(200)
	bill := c.call("POST", c.a+"/incoming-payments", plain.at("access_token.value"), object{"walletAddress": c.sender()}).want(201).at("id")
	list := c.a + "/incoming-payments?wallet-address=" + url.QueryEscape(c.sender())
	c.spent(revoked).want(200)
	c.spent(rotated).want(200)

	var made string
	var next answer
	wake, stop := c.asTwin("A", func(twin app, holder *client.Client) {
		made = twin.call("POST", c.a+"/incoming-payments", plain.at("access_token.value"), object{"walletAddress": c.sender()}).want(201).at("id")
		twin.call("POST", bill+"/complete", plain.at("access_token.value"), nil).want(200)
		twin.manage("DELETE", plain).want(204)
		next = twin.manage("POST", rotated).want(200)
		twin.call("DELETE", asked.at("continue.uri"), asked.at("continue.access_token.value"), nil).want(204)
		c.Check(holder.RevokeGrant(t.Context(), "A:1", grantID(revoked)))
		c.Check(holder.WithdrawKey(t.Context(), "A:1", "k"))
	})
	calls := map[string]func() answer{
		"a revoked grant pays":    func() answer { return c.pay(revoked, quote) },
		"a revoked grant reads":   func() answer { return c.spent(revoked) },
		"a revoked grant rotates": func() answer { return c.manage("POST", revoked) },
		"a rotated token reads":   func() answer { return c.spent(rotated) },
		"its successor reads":     func() answer { return c.spent(next) },
		"a revoked token lists":   func() answer { return c.call("GET", list, plain.at("access_token.value"), nil) },
		"a withdrawn key lists":   func() answer { return own.call("GET", list, owns.at("access_token.value"), nil) },
		"a withdrawn key asks":    func() answer { return own.ask(c.a, listing, nil) },
		"the keys are read":       func() answer { return c.fetch(own.address + "/jwks.json") },
		"a closed bill is read":   func() answer { return c.fetch(bill) },
		"a new bill is read":      func() answer { return c.fetch(made) },
		"a cancelled request":     func() answer { return c.fetch(asked.at("interact.redirect")) },
	}
	// Its HTTP side is awake throughout. The first round gets no word from its core, and the second comes as that wakes.
	for _, meanwhile := range []func(){func() {}, wake} {
		var round sync.WaitGroup
		for name, call := range calls {
			round.Go(func() {
				if a := call(); a.status != 0 && a.status < 500 {
					t.Errorf("%s: %d %s", name, a.status, a.body)
				}
			})
		}
		meanwhile()
		round.Wait()
	}
	stop()
	c.Restart("A/wallet", nil)
	c.fetch(own.address+"/jwks.json").want(200, "keys=[]")
	c.fetch(bill).want(200, "relay.open=false")
	c.pay(revoked, quote).want(401)
	c.wantDebited(0)
}
