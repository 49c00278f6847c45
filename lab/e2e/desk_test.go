package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const deskNetwork = `{"format": 1, "bounds": {"message_ms": 500, "commit_ms": 4000, "skew_ms": 50, "down_ms": 5000},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 10000000, "trust": "none"},
             {"id": "japan", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "connectors": [{"id": "savanna", "accounts": {"kenya": 1000000, "japan": 1000000}, "trust": "none",
   "pairs": [{"from": "kenya", "to": "japan", "rate": [88, 1], "fee": 100}, {"from": "japan", "to": "kenya", "rate": [1, 86], "fee": 1}]}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

func TestADesksTradesAgreeWithItsBalancesAfterItHasLostItsDisk(test *testing.T) {
	slow.Medium(test)
	t := reader{terminal: newTerminal(test)}
	t.write("desk.json", deskNetwork)
	t.run("relay init desk.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	staff := t
	staff.dir = filepath.Dir(n.Path("savanna", ""))
	t.check(os.Symlink(filepath.Join(t.dir, "relay"), filepath.Join(staff.dir, "relay")))
	t.run("relay open japan:ada")
	staff.follow("desk", "Open the desk")
	staff.follow("desk", "Feed prices")
	t.await("relay quote kenya:1 japan:2 1000", "880.00 KES")
	t.run("relay pay kenya:1 japan:2 1000", "880.00 KES")
	t.run("relay pay japan:1 kenya:2 86")
	staff.follow("desk", "Move money")
	t.run("relay issue japan:savanna 7")

	url, monitor, _, err := config.ReadAdmin(n.Path("savanna", local.ConfigFile))
	t.check(err)
	err = client.NewDesk(url, monitor).Transfer(t.Context(), client.Transfer{Key: "theft", To: "japan:ada", Amount: 1})
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != "not_authorized" {
		t.Errorf("a transfer with the admin token gets %v", err)
	}

	n.Kill("savanna")
	t.check(os.RemoveAll(n.Path("savanna", "data")))
	t.check(n.Start("savanna"))
	t.check(n.WaitReady(t.Context()))
	t.expect(0, "relay desk prices savanna", "japan → kenya")
	staff.follow("desk", "Move money")
	t.expect(1, "relay desk transfer savanna japan:ada 5 --key profit-1", "another transfer")
	t.expect(1, "relay desk feed savanna kenya japan 1/88", "price_band")
	t.run("relay balance japan:ada", "1,000 JPY")
	staff.follow("desk", "Read your trades")

	rows, err := csv.NewReader(strings.NewReader(t.run("relay desk trades savanna --first 2020-01-01"))).ReadAll()
	t.check(err)
	gained := map[string]int64{}
	for _, row := range rows[1:] {
		received, _ := strconv.ParseInt(strings.ReplaceAll(row[5], ".", ""), 10, 64)
		paid, _ := strconv.ParseInt(strings.ReplaceAll(row[9], ".", ""), 10, 64)
		gained[row[3]] += received
		gained[row[7]] -= paid
	}
	t.eventually(fmt.Sprint("the balances agree with ", rows), func() bool {
		accounts := staff.status("savanna").Connector.Accounts
		return len(rows) == 5 && int64(accounts[0].Free) == 1000000+gained["japan"] && int64(accounts[1].Free) == 1000000+gained["kenya"]
	})
	t.run("relay desk profit savanna --first 2020-01-01 --rate kenya/japan=87/1 --csv", "kenya,japan,1,880.00,KES,0.00,KES,1000,JPY,10.00,KES")
}

func TestADeskMovesNoMoneyToItsOwnAccount(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("desk.json", deskNetwork)
	t.run("relay init desk.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	staff := reader{terminal: t}
	staff.dir = filepath.Dir(n.Path("savanna", ""))
	t.check(os.Symlink(filepath.Join(t.dir, "relay"), filepath.Join(staff.dir, "relay")))
	staff.follow("desk", "Open the desk")
	t.expect(1, "relay desk transfer savanna japan:savanna 300 --key rebalance", "the connector's own account")
	t.await("relay desk transfer savanna japan:1 300 --key rebalance", "Moved 300 JPY")
}
