package upgrade

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// 701b10d5 would have fetched each from the ledger when it was next named.
func TestAnUpgradeKeepsTheBillsThatTheWalletsDiskHadLost(t *testing.T) {
	slow.Test(t)
	u := open(t, "testdata/701b10d5.tar.gz", 10*time.Second, func(u *user) {
		check(os.RemoveAll(u.Path("japan/wallet", local.DataFolder)))
	})
	u.Grants["billing"] = u.grant(merchant, billing) // One without consent was only on the disk.
	// An offer is the first to name this one.
	payment := u.spend(u.Quotes["open"], u.Grants["spending"]).id()
	key := "open-payments/" + payment[strings.LastIndex(payment, "/")+1:]
	u.Orders[key] = client.Order{Sender: spender}
	if u.ends(key, client.Paid); t.Failed() {
		return
	}
	u.received("open", 200)

	u.readsAreUnchanged(func(r read) bool {
		fits := r.Grant == "" || r.URL == u.Bills["paid"] // The ledger was given only metadata that fits in one slot.
		return fits && slices.Contains([]string{u.Bills["paid"], u.Bills["part"], u.Bills["closed"], u.Bills["large"]}, r.URL)
	})
	u.refused("a quote for the closed bill", u.quote("closed", nil), http.StatusBadRequest)
	u.refused("a quote for the paid bill", u.quote("paid", nil), http.StatusBadRequest)
	u.spend(u.quote("part", nil).id(), u.Grants["spending"]).into(nil)
	u.received("part", 1000)
}
