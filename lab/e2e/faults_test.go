package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/history"
	"example.com/relay/lab/testkit/slow"
)

// chain has one route, A to B to C, so that no payment can go round a fault.
// Its bounds cover the events below on a very slow machine.
const chain = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 3000},
 "ledgers": [
  {"id": "A", "asset": "AAA", "scale": 0, "replicas": 3, "customers": 50, "balance": 100000, "trust": "all", "site": "a"},
  {"id": "B", "asset": "BBB", "scale": 0, "replicas": 3, "customers": 50, "balance": 100000, "trust": "all"},
  {"id": "C", "asset": "CCC", "scale": 0, "replicas": 3, "customers": 50, "balance": 100000, "trust": "all", "site": "c"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [
  {"id": "AB", "trust": "all", "accounts": {"A": 0, "B": 900000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]},
  {"id": "BC", "trust": "all", "accounts": {"B": 0, "C": 900000000}, "pairs": [{"from": "B", "to": "C", "rate": [1, 1], "fee": 1}]}]}`

// workload writes one with a payment every 50 ms, in the modes given by turns.
// It asks that some are paid, and that no promise is broken.
func (t terminal) workload(seconds, deadlineMS int, events []string, modes ...string) {
	rows := "start_ms,sender,receiver,amount,max_cost,mode,deadline_ms,action,action_ms,class,min_hops\n"
	for i := range seconds * 20 {
		rows += fmt.Sprintf("%d,A:%d,C:%d,10,12,%s,%d,accept,0,honest,3\n", 50*i, i%50, i%47, modes[i%len(modes)], deadlineMS)
	}
	t.write("w/network.json", chain)
	t.write("w/payments.csv", rows)
	t.write("w/events.json", "["+strings.Join(events, ",\n")+"]")
	t.write("w/marks.json", fmt.Sprintf(`{"name": "faults", "seed": 1, "rate": 72000, "seconds": %d, "excused": [],
		"settle_ms": {"atomic": 60000, "universal": 120000}, "marks": [{"class": "honest", "outcome": "paid", "min_percent": 1}]}`, seconds))
}

// A trial is an event, and the evidence that it must leave.
type trial struct{ event, evidence string }

// inject runs a workload, which must pass the audit, and returns its history.
func (t terminal) inject(seconds, deadlineMS int, trials []trial, modes ...string) history.Folder {
	return t.injectInto(chain, seconds, deadlineMS, trials, modes...)
}

func (t terminal) injectInto(network string, seconds, deadlineMS int, trials []trial, modes ...string) history.Folder {
	var events []string
	for _, trial := range trials {
		if strings.Contains(trial.event, `"partition"`) && !drop.Possible {
			t.Skip("a partition needs Linux")
		}
		events = append(events, trial.event)
	}
	t.workload(seconds, deadlineMS, events, modes...)
	t.write("w/network.json", network)
	t.run("relay bench w --out out")
	folder := history.Folder{Path: filepath.Join(t.dir, "out", "history")}
	faults, err := history.Read[history.Fault](folder, history.FaultsFile)
	if t.check(err); len(faults) != len(trials) {
		t.Fatalf("%d of %d events were recorded", len(faults), len(trials))
	}
	for i, f := range faults {
		t.Logf("%+v", f)
		lacking := slices.DeleteFunc(strings.Fields(trials[i].evidence), func(what string) bool { return f.Evidence[what] > 0 })
		if len(lacking) > 0 || f.To <= f.From || f.Note != "" {
			t.Errorf("%s lacks %v: %+v", trials[i].event, lacking, f)
		}
	}
	return folder
}

func TestPromisesHoldUnderCrashesAndBadNetworks(test *testing.T) {
	slow.Test(test)
	newTerminal(test).inject(12, 30_000, []trial{
		{`{"at_ms": 0, "do": "skew", "target": ["N1", "site:c"], "ms": -150}`, "clock_readings"},
		{`{"at_ms": 0, "for_ms": 6000, "do": "delay", "target": ["site:a"], "ms": 20}`, "bytes_held customer_bytes_held"},
		{`{"at_ms": 0, "for_ms": 6000, "do": "slow_commit", "target": ["A/*"], "ms": 100}`, "acknowledgements_held"},
		{`{"at_ms": 0, "for_ms": 1500, "do": "slow_disk", "target": ["C/*"], "ms": 20}`, "syncs_held"},
		{`{"at_ms": 0, "for_ms": 1500, "do": "stutter", "target": ["B/follower"], "ms": 100}`, "paused"},
		{`{"at_ms": 2000, "for_ms": 500, "do": "kill", "target": ["B/leader", "BC"], "disk": "kept"}`, "killed restarted"},
		{`{"at_ms": 3000, "for_ms": 500, "do": "kill", "target": ["C/leader"], "disk": "old", "age_ms": 2000}`, "killed old_bytes_restored"},
		{`{"at_ms": 4000, "for_ms": 500, "do": "kill", "target": ["notaries/leader"], "disk": "empty"}`, "killed disk_bytes_lost"},
		{`{"at_ms": 5000, "for_ms": 500, "do": "kill", "target": ["A/follower", "A/wallet"], "disk": "empty"}`, "killed disk_bytes_lost"},
		{`{"at_ms": 6000, "for_ms": 1500, "do": "pause", "target": ["B/leader"]}`, "paused"},
		{`{"at_ms": 7000, "for_ms": 1500, "do": "partition", "target": ["C/leader"]}`, "packets_dropped"},
		{`{"at_ms": 8000, "for_ms": 1500, "do": "partition", "target": ["B/*"], "peers": ["B/follower"], "one_way": true}`, "packets_dropped"},
		{`{"at_ms": 10000, "for_ms": 500, "do": "kill", "target": ["A/*", "N0", "N1", "N2", "N3"], "disk": "synced"}`, "killed restarted"},
	}, "atomic", "universal")
}

// Each partition leaves no way round, and lasts until its connections have timed out.
func TestPaymentsResumeAfterConnectionsTimeOut(test *testing.T) {
	slow.Test(test)
	const links = "packets_dropped connections_lost dials_blocked"
	newTerminal(test).inject(8, 30_000, []trial{
		{`{"at_ms": 2000, "for_ms": 7000, "do": "partition", "target": ["B/*"]}`, links},
		{`{"at_ms": 3000, "for_ms": 7000, "do": "partition", "target": ["site:a"]}`,
			"packets_dropped customer_packets_dropped customer_connections_lost customer_dials_blocked"},
	}, "atomic")
}

// The middle ledger has one replica, so nobody could give it back what it lost.
func TestNothingIsLostWhenEveryDiskIsTornAtOnce(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	var trials []trial
	for i := range 6 {
		trials = append(trials, trial{fmt.Sprintf(`{"at_ms": %d, "for_ms": 200, "do": "kill", "disk": "synced",
			"target": ["A/*", "B/*", "C/*", "N0", "N1", "N2", "N3"]}`, 1500+2500*i), "killed restarted"})
	}
	lone := strings.Replace(chain, `"BBB", "scale": 0, "replicas": 3`, `"BBB", "scale": 0, "replicas": 1`, 1)
	faults, err := history.Read[history.Fault](t.injectInto(lone, 16, 30_000, trials, "atomic", "universal"), history.FaultsFile)
	t.check(err)
	if !slices.ContainsFunc(faults, func(f history.Fault) bool { return f.Evidence["unsynced_bytes_kept"] > 0 }) {
		t.Error("no power cut kept any of an unsynced write")
	}
}

// The cuts never end, and no choice of leaders would get round them.
func TestPaymentsGoRoundPartialCuts(test *testing.T) {
	slow.Test(test)
	newTerminal(test).inject(8, 30_000, []trial{
		{`{"at_ms": 0, "do": "partition", "target": ["A/leader"], "peers": ["A/wallet"]}`, "packets_dropped"},
		{`{"at_ms": 0, "do": "partition", "target": ["C/leader"], "peers": ["N0", "N1", "N2", "N3", "BC"], "one_way": true}`, "packets_dropped"},
		{`{"at_ms": 0, "do": "partition", "target": ["B/0"], "peers": ["N0", "N1", "N2", "N3"]}`, ""},
		{`{"at_ms": 0, "do": "partition", "target": ["B/1"], "peers": ["AB"]}`, ""},
		{`{"at_ms": 0, "do": "partition", "target": ["B/2"], "peers": ["BC"]}`, ""},
	}, "atomic", "universal")
}

func TestPromisesHoldAmongCheats(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	folder := t.inject(12, 10_000, []trial{
		{`{"at_ms": 0, "do": "misbehave", "target": ["N2"], "how": ["silent", "lie", "equivocate", "censor"]}`,
			"silent lie equivocate censor entries_made_up verdicts_forged"},
		{`{"at_ms": 5000, "do": "misbehave", "target": ["AB"], "how": ["stall", "withhold", "underpay", "tamper", "forge"]}`,
			"stall withhold underpay tamper forge escrows_underpaid escrows_tampered claims_forged verdicts_forged forgeries_refused"},
	}, "atomic")

	// What the connector says that it did must show on the next ledger.
	cheats, err := history.Read[history.Cheat](folder, history.CheatsFile)
	t.check(err)
	onward, err := history.Read[history.Escrow](folder, history.EscrowsFile("B"))
	t.check(err)
	for _, cheat := range cheats {
		i := slices.IndexFunc(onward, func(e history.Escrow) bool { return e.Payment == cheat.Payment })
		if want := map[string]int64{"withhold": 11, "underpay": 10}[cheat.How]; cheat.Node == "AB" && i >= 0 && int64(onward[i].Amount) != want {
			t.Errorf("%+v, but it escrowed %+v", cheat, onward[i])
		}
	}
}

// Every member has its turns as the carrier. The selector finds the first, once payments have begun.
func TestPromisesHoldWithACheatingCarrier(test *testing.T) {
	slow.Test(test)
	newTerminal(test).inject(16, 10_000, []trial{
		{`{"at_ms": 4000, "do": "misbehave", "target": ["notaries/leader"], "how": ["silent", "lie", "equivocate", "censor"]}`,
			"votes_withheld votes_spoiled votes_leaked consensus_messages_withheld votes_made_up votes_equivocated blocks_censored"},
	}, "atomic")
}

func TestAnEventThatCannotBeInjectedIsUnusable(test *testing.T) {
	t := newTerminal(test)
	for event, complaint := range map[string]string{
		`"do": "kill", "target": ["D/leader"]`:                     "selects no node",
		`"do": "pause", "target": ["site:z"]`:                      "selects no node",
		`"do": "delay", "target": ["A/0"], "peers": ["A/3"]`:       "selects no node",
		`"do": "kill", "target": ["A/0"], "disk": "melted"`:        "melted",
		`"do": "slow_commit", "target": ["A/wallet"], "ms": 1`:     "not a ledger's replica",
		`"do": "misbehave", "target": ["N0"], "how": ["underpay"]`: "cheats of a notary",
	} {
		t.workload(1, 1000, []string{`{"at_ms": 0, ` + event + `}`}, "atomic")
		t.expect(2, "relay bench w --out out", "event 0", complaint)
	}
}
