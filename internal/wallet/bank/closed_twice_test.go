package bank_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
)

func TestALostClosingThatIsRepeatedTwiceCountsOneHolder(t *testing.T) {
	bugs.Open(t, 3105, bugs.Always)
	w, ctx := newWorld(t), t.Context()
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	closing := func(lost bool) {
		w.Eventually("the closing", func() bool {
			result, err := w.Wallet("A").ChangeAccounts(ctx, client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}, Lost: lost})
			return err == nil && len(result.Refused) == 0
		})
	}
	own := func() error { _, err := w.Wallet("A").Payment(ctx, "A:2541", "rent"); return err }
	backup := w.Backup("A/0")
	bank.gone.Store(true)
	closing(false)
	bank.gone.Store(false)
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	w.restoreAndRepeat("A", backup, func() {
		w.Eventually("the payment to be put back", func() bool { return own() == nil })
		closing(true)
		w.Check(own())
		closing(true)
	})
	if err := own(); err != nil {
		t.Errorf("the holder's own payment is refused: %v", err)
	}
}
