package openpayments_test

import (
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// Clients offer three times what the grant allows, and twice what each bill
// takes, while both wallets lose power and the sender's goes back to an old disk.
func TestPromisesHoldWhileWalletsFailUnderLoad(t *testing.T) {
	slow.Test(t)
	const bills, each, cost = 30, 4, 12
	const limit = bills * each * cost / 3
	c := newApp(t)
	grant := c.spender(object{"debitAmount": usd(limit)})
	var quotes []answer
	for range bills {
		bill := c.bill(yen(20))
		for range each {
			quotes = append(quotes, c.quote(bill, "receiveAmount", yen(10)).want(201))
		}
	}
	old := c.Backup("A/wallet")

	answers, next := make([]answer, len(quotes)), make(chan int)
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for i := range next {
				for answers[i] = c.pay(grant, quotes[i]); answers[i].status == 0 || answers[i].status >= 500; answers[i] = c.pay(grant, quotes[i]) {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	for i := range quotes {
		switch next <- i; i % 30 {
		case 9:
			c.Restart("A/wallet", nil)
		case 19:
			c.Restart("B/wallet", nil)
		case 29:
			c.Restart("A/wallet", func(n *pocket.Node) { n.Disk = old })
			old = c.Backup("A/wallet")
		}
	}
	close(next)
	clients.Wait()

	debited, limited, received := 0, 0, map[string]int{}
	for i, a := range answers {
		key, _, _ := strings.Cut("open-payments/"+path.Base(quotes[i].at("id")), "~") // The quote's seal follows its ID.
		if a.status != 201 {
			a.want(403, insufficient)
			limited++
			if p, err := c.Wallet("A").Payment(t.Context(), "A:1", key); err == nil {
				t.Errorf("a payment that was refused is on the ledger: %+v", p)
			}
			continue
		}
		failed := c.outcome(grant, a).at("failed")
		p, err := c.Wallet("A").Wait(t.Context(), "A:1", key)
		if c.Check(err); failed != strconv.FormatBool(p.State != client.Paid) {
			t.Errorf("failed is %s, and the ledger has %+v", failed, p)
		} else if p.State == client.Paid {
			debited, received[a.at("receiver")] = debited+cost, received[a.at("receiver")]+10
		}
	}
	if debited == 0 || debited > limit || limited == 0 {
		t.Errorf("%d was debited under a limit of %d, which refused %d payments", debited, limit, limited)
	}
	c.wantDebited(int64(debited))
	c.spent(grant).want(200, "spentDebitAmount.value="+strconv.Itoa(debited))
	for bill, sum := range received {
		if c.awaitReceived(bill, strconv.Itoa(sum)); sum > 20 {
			t.Errorf("%s got %d", bill, sum)
		}
	}
}
