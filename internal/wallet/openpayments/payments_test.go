package openpayments_test

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

const insufficient = "error.code=insufficient_grant"

func TestARemittance(t *testing.T) {
	c := newApp(t)
	c.fetch(c.sender()).want(200, "assetCode=USD", "authServer="+c.a+"/auth", "resourceServer="+c.a)
	c.fetch(c.a + "/accounts/nobody").want(404)
	grant, bill := c.spender(object{"debitAmount": usd(1000)}), c.bill(yen(500))
	c.spent(grant).want(200, "spentDebitAmount=<nil>")

	first := c.quote(bill, "debitAmount", usd(202)).want(201, "receiveAmount.value=200", "debitAmount.value=202")
	paid := c.outcome(grant, c.pay(grant, first)).want(200, "failed=false", "sentAmount.value=202", "metadata.ours=kept",
		"metadata.relay.maxLockMs=452700") // What six hops need with this network's bounds.
	c.fetch(paid.at("metadata.relay.receipt")).want(200, "details.amount=200")
	c.awaitReceived(bill, "200")

	c.pay(grant, first).want(201, "id="+paid.at("id"), "grantSpentDebitAmount.value=202")
	c.pay(c.spender(nil), first).want(409, "error.code=quote_used")
	c.quote(bill, "receiveAmount", yen(301)).want(400)
	c.quote(bill, "receiveAmount", usd(1)).want(400)
	c.quote(bill, "debitAmount", usd(2)).want(400, "error.code=too_expensive")
	if told := c.quote(bill, "debitAmount", usd(2)).at("error.description"); !strings.Contains(told, "the least is 3,") {
		t.Errorf("it does not name the least debit: %s", told)
	}
	c.quote(c.bill(nil), "debitAmount", nil).want(400)
	c.quote("https://elsewhere.example/incoming-payments/1.a", "receiveAmount", yen(1)).want(400)

	rest, again := c.quote(bill, "debitAmount", nil).want(201, "receiveAmount.value=300"), c.quote(bill, "debitAmount", nil)
	c.outcome(grant, c.pay(grant, rest)).want(200, "failed=false")
	failed := c.outcome(grant, c.pay(grant, again)).want(200, "failed=true", "sentAmount.value=0", "metadata.relay.failure.code=declined")
	c.fetch(failed.at("id") + "/receipt").want(404)
	c.spent(grant).want(200, "spentDebitAmount.value=504", "spentReceiveAmount.value=500")

	unquoted := object{"walletAddress": c.sender(), "incomingPayment": c.bill(nil), "debitAmount": usd(96)}
	c.outcome(grant, c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), unquoted)).want(200, "receiveAmount.value=94")
	c.wantDebited(600)
}

func TestLimits(t *testing.T) {
	c := newApp(t)
	month := func(from time.Duration) string { return "R1/" + time.Now().Add(from).Format(time.RFC3339) + "/P1M" }
	for _, limits := range []object{
		{"debitAmount": usd(101)}, {"receiveAmount": yen(99)}, {"receiveAmount": usd(1000)}, {"receiver": c.bill(nil)},
		{"interval": month(time.Hour)}, {"interval": month(-32 * 24 * time.Hour)},
	} {
		c.pay(c.spender(limits), c.quoteFor(100)).want(403, insufficient)
	}
	for _, limits := range []object{{"debitAmount": yen(1)}, {"debitAmount": usd(-1)}, {"interval": "monthly"}, {"receiver": "anyone"}} {
		c.askToSpend(limits).want(400, "error.code=invalid_request")
	}

	grant := c.spender(object{"debitAmount": usd(306), "interval": month(-time.Hour)})
	answers := make([]answer, 8)
	for i := range answers {
		answers[i] = c.quoteFor(100)
	}
	var racing sync.WaitGroup
	for i := range answers {
		racing.Go(func() { answers[i] = c.pay(grant, answers[i]) })
	}
	racing.Wait()
	for _, a := range answers {
		if a.status != 403 {
			c.outcome(grant, a)
		}
	}
	c.wantDebited(306)
}

func TestAnOldDiskForgetsNoSpendingAndNoRevocation(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant, other, doomed := c.spender(object{"debitAmount": usd(250)}), c.spender(nil), c.spender(nil)
	quotes := []answer{c.quoteFor(100), c.quote(c.bill(nil), "receiveAmount", yen(100)), c.quoteFor(100)}
	old := c.Backup("A/wallet")

	c.outcome(grant, c.pay(grant, quotes[0]))
	c.outcome(grant, c.pay(grant, quotes[1]))
	rotated := c.manage("POST", grant).want(200)
	c.manage("DELETE", doomed).want(204)
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })

	c.pay(grant, quotes[2]).want(401)
	c.pay(doomed, quotes[2]).want(401)
	c.pay(rotated, quotes[2]).want(403, insufficient)
	// This bill would take a second payment, and nothing on the old disk says that its quote was used.
	c.pay(other, quotes[1]).want(409, "error.code=quote_used")
	c.outcome(rotated, c.pay(rotated, quotes[0])).want(200, "sentAmount.value=102")
	c.wantDebited(204)

	c.Restart("A/wallet", func(*pocket.Node) { c.Wipe("A/wallet") })
	c.pay(grant, quotes[2]).want(401)
	c.pay(doomed, quotes[2]).want(401)
	c.pay(rotated, c.quoteFor(100)).want(403, insufficient)
}

// The disk lacks the grant that paid, so only the ledger can say that the quote was used.
func TestAQuoteThatAForgottenGrantPaidIsNotPaidAgain(t *testing.T) {
	c := newApp(t)
	other, quote := c.spender(nil), c.quote(c.bill(nil), "receiveAmount", yen(100))
	old := c.Backup("A/wallet")
	forgotten := c.spender(nil)
	c.outcome(forgotten, c.pay(forgotten, quote))
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })
	c.pay(other, quote).want(409, "error.code=quote_used")
	c.wantDebited(102)
}

func TestAReplayedRequestPaysOnce(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant := c.spender(nil)
	old := c.Backup("A/wallet")
	// overhear pays with no quote, and returns a way to send the same bytes again.
	overhear := func(bill, note string) (first answer, replay func() answer) {
		tapped := c
		tapped.tamper = func(r *http.Request) {
			replay = func() answer {
				again := r.Clone(t.Context())
				again.Body, _ = r.GetBody()
				return c.send(again)
			}
		}
		body := object{"walletAddress": c.sender(), "incomingPayment": bill, "debitAmount": usd(102), "metadata": object{"note": note}}
		first = tapped.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body)
		return first, replay
	}

	bottomless := c.bill(nil)
	first, replay := overhear(bottomless, "one")
	same := "error.details.id=" + c.outcome(grant, first).want(200, "failed=false").at("id")
	replay().want(409, "error.code=already_made", same)
	c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })
	replay().want(409, same)
	c.spent(grant).want(200, "spentDebitAmount.value=102")
	c.wantDebited(102)

	another, _ := overhear(bottomless, "two")
	c.outcome(grant, another)
	exact := c.bill(yen(100))
	last, replayLast := overhear(exact, "three")
	c.outcome(grant, last)
	c.awaitReceived(exact, "100")
	replayLast().want(409, "error.details.id="+last.at("id")) // It still names the payment, though the bill is now closed.

	c.Restart("A/wallet", func(*pocket.Node) { c.Wipe("A/wallet") })
	replay().want(409, same)
	c.spent(grant).want(200, "spentDebitAmount.value=306")
	c.wantDebited(306)
}

func TestWhatWasConfirmedSurvivesAPowerCut(t *testing.T) {
	c := newApp(t)
	grant, bill := c.spender(object{"debitAmount": usd(150)}), c.bill(yen(100))
	quote := c.quote(bill, "receiveAmount", nil)
	c.Restart("A/wallet", nil)
	c.Restart("B/wallet", nil)
	old := c.Backup("B/wallet")

	c.Stop("AB") // So that the payment cannot reach the ledger before the cut.
	payment := c.pay(grant, quote).want(201, "sentAmount.value=0")
	c.Stop("A/wallet")
	c.Start("AB")
	c.Start("A/wallet")
	c.awaitReceived(bill, "100") // With no help from the client.
	c.outcome(grant, payment).want(200, "sentAmount.value=102", "metadata.ours=kept")
	c.pay(grant, c.quoteFor(100)).want(403, insufficient)

	c.Restart("B/wallet", func(n *pocket.Node) { n.Disk = old })
	c.awaitReceived(bill, "100")
	c.fetch(bill).want(200, "relay.open=false")
}

func TestOffersToAnIncomingPayment(t *testing.T) {
	slow.Medium(t)
	c := newApp(t).as("B:2") // Its own bills need no answer from it.
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	wallet := c.Wallet("A")
	offer := func(bill, receiver string, amount int64) client.State {
		o := client.Order{Key: rand.Text(), Sender: "A:1", Receiver: receiver, Amount: amount, MaxCost: 1000, Memo: "open-payments/" + path.Base(bill)}
		_, _ = wallet.Pay(t.Context(), o)
		p, _ := wallet.Wait(t.Context(), o.Sender, o.Key)
		return p.State
	}
	token := c.token(c.b, "incoming-payment", "create", "complete", "read")
	bill, closed := c.bill(yen(100)), c.bill(nil)
	c.call("POST", closed+"/complete", token, nil).want(200, "completed=true")
	c.Nodes["B/wallet"].Ahead.Store(int64(-3 * time.Minute))
	expired := c.call("POST", c.b+"/incoming-payments", token, object{"walletAddress": c.receiver(), "expiresAt": time.Now()}).want(201).at("id")
	c.Nodes["B/wallet"].Ahead.Store(0)

	for why, state := range map[string]client.State{
		"overpaid": offer(bill, "B:2", 101), "completed": offer(closed, "B:2", 1), "expired": offer(expired, "B:2", 1),
		"unknown": offer("2.x", "B:2", 1), "to another account": offer(bill, "B:3", 1),
	} {
		if state != client.Refunded {
			t.Errorf("%s: %s", why, state)
		}
	}
	var racing sync.WaitGroup
	for range 8 {
		racing.Go(func() { offer(bill, "B:2", 30) })
	}
	racing.Wait()
	c.wantDebited(3 * 32)
	offer(bill, "B:2", 10)
	c.awaitReceived(bill, "100")
	c.call("GET", bill, token, nil).want(200, "completed=true")
}

// JSON can read this zone, but not write it.
func TestAnExpiryInAnyZoneIsKept(t *testing.T) {
	c, at := newApp(t), time.Now().UTC().Add(time.Hour)
	body := object{"walletAddress": c.receiver(), "expiresAt": at.Add(24*time.Hour).Format("2006-01-02T15:04:05") + "+24:00"}
	c.call("POST", c.b+"/incoming-payments", c.token(c.b, "incoming-payment", "create"), body).want(201, "expiresAt="+at.Format(time.RFC3339))
}

func TestLists(t *testing.T) {
	c := newApp(t)
	bills := []string{c.bill(nil), c.bill(nil), c.bill(nil)}
	theirs := c.as("B:9").bill(nil)
	token := c.token(c.b, "incoming-payment", "list", "read", "complete")
	list := func(query string) answer {
		return c.call("GET", c.b+"/incoming-payments?wallet-address="+url.QueryEscape(c.receiver())+query, token, nil)
	}
	page := list("&first=2").want(200, "result.0.id="+bills[2], "result.1.id="+bills[1], "result.0.methods=<nil>", "pagination.hasNextPage=true")
	page = list("&first=2&cursor="+page.at("pagination.endCursor")).want(200, "result.0.id="+bills[0], "pagination.hasNextPage=false")
	list("&last=5&cursor="+page.at("pagination.startCursor")).want(200, "result.0.id="+bills[2], "result.1.id="+bills[1], "pagination.hasPreviousPage=false")
	list("&first=101").want(400)
	c.call("GET", theirs, token, nil).want(403, insufficient)
	c.call("POST", theirs+"/complete", token, nil).want(403, insufficient)
	c.call("GET", theirs, c.token(c.b, "incoming-payment", "read-all"), nil).want(200)
}
