package bank_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
	"example.com/relay/protocol"
)

// lost waits until a ledger's wallet can list its lost postings, and wants their remedies and amounts.
func (w *world) lost(ledger, want string) (s client.Settlement) {
	w.Helper()
	var list []client.LostPosting
	var err error
	w.Eventually("the list", func() bool {
		list, err = w.Wallet(ledger).LostPostings(w.Context())
		return wallet.RefusalOf(err) != protocol.Unavailable
	})
	w.Check(err)
	var got []string
	for _, p := range list {
		got, s.IDs = append(got, fmt.Sprint(p.Remedy, " ", p.Amount)), append(s.IDs, p.ID)
	}
	if strings.Join(got, ", ") != want {
		w.Fatalf("the lost postings are %+v, and not %s", list, want)
	}
	return s
}

// settle does so twice, since a provider may repeat it.
func (w *world) settle(ledger string, s client.Settlement) {
	w.Helper()
	for _, want := range []int{len(s.IDs), 0} {
		var found int
		var err error
		w.Eventually("the settling", func() bool {
			found, err = w.Wallet(ledger).SettlePostings(w.Context(), s)
			return wallet.RefusalOf(err) != protocol.Unavailable
		})
		if err != nil || found > want {
			w.Fatalf("%d are settled, and not %d: %v", found, want, err)
		}
	}
	w.lost(ledger, "")
}

func (w *world) balance(address string) int64 {
	a, err := w.Wallet("A").Account(w.Context(), address)
	w.Check(err)
	return a.Available
}

func TestThePoolEqualsItsMirrorAfterAPaymentIsLostForGood(t *testing.T) {
	w := newWorld(t)
	one, two := w.balance("A:1"), w.balance("A:2")
	backup := w.Backup("A/0")
	w.pay("a", "A:1", "A:2541", 70, "paid")
	w.pay("b", "A:2542", "A:2", 300, "paid")
	w.pay("within the pool", "A:2542", "A:2541", 5, "paid")
	w.pay("comes back", "A:2542", "B:811", 100, "paid")
	balances := map[string]int64{"2541": 1075, "2542": 8593, banking.Pool: 5000}
	w.agree(w.a, "A", balances)
	for range 2 { // The second restore loses the settling.
		w.restore("A", backup)
		w.settle("A", w.lost("A", "put_back 70, put_back 300"))
		w.pay("a", "A:1", "A:2541", 70, "refused already_posted")
		w.agree(w.a, "A", balances)
		if paid, got := one-w.balance("A:1"), w.balance("A:2")-two; paid != 70 || got != 300 {
			t.Fatalf("the sender of 70 has paid %d, and the receiver of 300 has got %d", paid, got)
		}
	}
}

func TestTheFeeOfALostPaymentStaysTheBanks(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	w.Check(w.Wallet("A").SetTariffs(t.Context(), []client.Tariff{{Fixed: 7}}))
	two, backup := w.balance("A:2"), w.Backup("A/0")
	w.pay("a", "A:2542", "A:2", 300, "paid")
	w.pay("b", "A:2542", "A:2541", 50, "paid")
	w.agree(w.a, "A", map[string]int64{"2542": 8636})
	w.restore("A", backup)
	w.settle("A", w.lost("A", "put_back 307, put_back 57"))
	w.agree(w.a, "A", map[string]int64{"2541": 1050, "2542": 8636, banking.Pool: 5014})
	if got := w.balance("A:2") - two; got != 300 {
		t.Errorf("the receiver of 300 has got %d", got)
	}
}

func TestEachBankCarriesAPaymentThatBothLedgersLose(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	a, b := w.Backup("A/0"), w.Backup("B/0")
	w.pay("a", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	w.agree(w.b, "B", map[string]int64{"811": 100})
	w.restoreBoth(a, b)
	w.settle("A", w.lost("A", "carry 102"))
	w.settle("B", w.lost("B", "carry 100"))
	w.agree(w.a, "A", map[string]int64{"2541": 898, banking.Pool: 5102})
	w.agree(w.b, "B", map[string]int64{"811": 100, banking.Pool: -100})
}

func TestALostPostingStaysListedUntilItsSenderCanPayOrItIsDismissed(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	backup := w.Backup("A/0")
	w.pay("a", "A:2", "A:2541", 70, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 1070})
	w.restore("A", backup)
	s := w.lost("A", "put_back 70")
	_, err := w.Wallet("A").Withdraw(t.Context(), "A:2", client.Cash{Key: "all", Amount: w.balance("A:2")})
	w.Check(err)
	if _, err := w.Wallet("A").SettlePostings(t.Context(), s); wallet.RefusalOf(err) != protocol.InsufficientFunds {
		t.Fatalf("the settling gets %v", err)
	}
	s = w.lost("A", "put_back 70")
	s.Dismiss = true
	w.settle("A", s)
	w.posted("2541", 1070)
}

func TestACoreThatListsNoPostingsIsStillPaidAfterARestore(t *testing.T) {
	w := newWorld(t)
	w.a.released.Store(true)
	w.restore("A", w.Backup("A/0"))
	w.pay("a", "A:1", "A:2541", 70, "paid")
	if _, err := w.Wallet("A").LostPostings(t.Context()); wallet.RefusalOf(err) != protocol.Unsupported {
		t.Errorf("the list gets %v", err)
	}
}

func TestAPaymentThatIsPutBackFromItsPostingKeepsItsWebhookID(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	var ids sync.Map // By whether it is of a transfer.
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var hook client.Webhook
		if json.NewDecoder(r.Body).Decode(&hook); hook.Data.Amount == 70 && hook.Data.State == client.Paid && hook.Type != "outgoing.paid" {
			ids.Store(hook.Data.Mode == "", hook.Type+" "+r.Header.Get("webhook-id"))
		}
	}))
	t.Cleanup(endpoint.Close)
	w.Restart("A/wallet", func(n *pocket.Node) {
		n.Config.Webhook = &config.Webhook{URL: endpoint.URL, SecretFile: n.Config.Bank.SecretFile}
	})
	id := func(transfer bool) (id any) {
		w.Eventually("the webhook", func() (came bool) { id, came = ids.Load(transfer); return came })
		return id
	}
	backup := w.Backup("A/0")
	w.pay("a", "A:2541", "A:2", 70, "paid")
	first := id(false)
	w.agree(w.a, "A", map[string]int64{"2541": 930})
	w.restore("A", backup)
	w.settle("A", w.lost("A", "put_back 70"))
	if second := id(true); second != first {
		t.Errorf("it came as %s, and then as %s", first, second)
	}
}
