package findings

import (
	"math/rand/v2"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

const (
	customers  = 5000
	twoLedgers = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 3, "customers": 5000, "balance": 1000000000, "trust": "all"},
  {"id": "B", "asset": "EUR", "scale": 2, "replicas": 3, "customers": 5000, "balance": 1000000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [
  {"id": "C0", "trust": "all", "accounts": {"A": 10000000000000, "B": 10000000000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]},
  {"id": "C1", "trust": "all", "accounts": {"A": 10000000000000, "B": 10000000000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]}]}`
)

// oneWallet writes a workload in which A's wallet is ordered atomic payments at a steady rate, and returns its folder.
// Shape gives each row its deadline and its receiver's action.
func oneWallet(t *testing.T, perSecond, seconds int, shape func(*workload.Row), mark workload.Mark, events ...workload.Event) string {
	network, err := local.ParseSpec([]byte(twoLedgers))
	if err != nil {
		t.Fatal(err)
	}
	mark.Class, mark.Outcome = "honest", workload.Paid
	w := workload.Workload{Network: network, Events: events}
	w.Name, w.Seed, w.Rate, w.Seconds, w.Marks.Marks = "one-wallet", 1, int64(perSecond)*3600, int64(seconds), []workload.Mark{mark}
	w.SettleMS.Atomic, w.SettleMS.Universal = 40_000, 60_000
	dice := rand.New(rand.NewPCG(1, 0))
	for i := range perSecond * seconds {
		row := workload.Row{
			StartMS: workload.Millis(i * 1000 / perSecond), Amount: 1000, MaxCost: 1100, Mode: client.Atomic, Action: workload.Accept, Class: mark.Class, MinHops: 2,
			Sender: workload.Customer{Number: dice.Int32N(customers)}, Receiver: workload.Customer{Ledger: 1, Number: dice.Int32N(customers)},
		}
		shape(&row)
		w.Rows = append(w.Rows, row)
	}
	folder := t.TempDir()
	if err := w.Write(folder); err != nil {
		t.Fatal(err)
	}
	return folder
}

func restartAt(at workload.Millis) workload.Event {
	return workload.Event{AtMS: at, ForMS: new(workload.Millis(4000)), Do: "kill", Target: []string{"A/wallet"}, Disk: "kept"}
}

// The rate must be about twice what the wallet can carry.
func TestAnOverloadedWalletStillPaysAfterARestart(t *testing.T) {
	slow.Timed(t)
	soonDue := func(r *workload.Row) { r.DeadlineMS = 3000 }
	folder := oneWallet(t, 7000, 42, soonDue, workload.Mark{FromMS: 25_000, MinPercent: "2"}, restartAt(10_000))
	bench(t, folder+" --parties 2048", "MISSED .* at least 2%")
}

func TestAWalletWithManyPaymentsOpenIsSoonBackUnderItsCallersRepeats(t *testing.T) {
	slow.Timed(t)
	t.Setenv("RELAY_SHARED_MACHINE", "on")
	slowReceiver := func(r *workload.Row) { r.DeadlineMS, r.ActionMS = 30_000, 15_000 }
	folder := oneWallet(t, 2000, 60, slowReceiver, workload.Mark{FromMS: 22_000, ToMS: new(workload.Millis(32_000)), MinPercent: "10"}, restartAt(18_000))
	bench(t, folder+" --parties 1024", "MISSED .* at least 10%")
}

// together has every receiver accept a second before one deadline.
func together(r *workload.Row) {
	r.DeadlineMS, r.Action, r.ActionMS = 30_000-r.StartMS, workload.AtDeadline, -1000
}

func TestABurstOfAcceptancesASecondBeforeOneDeadlineIsPaid(t *testing.T) {
	slow.Timed(t)
	bench(t, oneWallet(t, 1500, 20, together, workload.Mark{MinPercent: "1"}), "timely_unpaid")
}

func TestAllThePaymentsInFlightCanBeAcceptedInTheirLastSecond(t *testing.T) {
	bugs.Open(t, 7820, bugs.Sometimes)
	t.Setenv("RELAY_SHARED_MACHINE", "on")
	bench(t, oneWallet(t, 2500, 20, together, workload.Mark{MinPercent: "1"}), "timely_unpaid")
}
