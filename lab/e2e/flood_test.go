package e2e

import (
	"fmt"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// crossroads has a dear connector, H, that can attack without being missed. Its bounds are the ordinary workloads'.
const crossroads = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 0, "skew_ms": 50, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "AAA", "scale": 0, "replicas": 3, "customers": 100, "balance": 1000000, "trust": "all"},
  {"id": "B", "asset": "BBB", "scale": 0, "replicas": 3, "customers": 100, "balance": 1000000, "trust": "all"},
  {"id": "C", "asset": "CCC", "scale": 0, "replicas": 3, "customers": 100, "balance": 1000000, "trust": "all"}],
 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
 "connectors": [
  {"id": "AB", "trust": "all", "accounts": {"A": 900000000, "B": 900000000},
   "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}, {"from": "B", "to": "A", "rate": [1, 1], "fee": 1}]},
  {"id": "BC", "trust": "all", "accounts": {"B": 900000000, "C": 900000000},
   "pairs": [{"from": "B", "to": "C", "rate": [1, 1], "fee": 1}, {"from": "C", "to": "B", "rate": [1, 1], "fee": 1}]},
  {"id": "H", "trust": "all", "accounts": {"A": 0, "B": 900000000}, "pairs": [{"from": "A", "to": "B", "rate": [2, 1], "fee": 1}]}]}`

// This is the flood workload in small. Its attackers may take all the cores that a test has,
// so it allows more time than the workload does. The audit sees to it that every attack happened.
func TestPromisesHoldInAFlood(test *testing.T) {
	slow.Timed(test)
	const calm, turn = 2000, 10_000
	attackers := []string{"A:99", "B/wallet", "H", "notaries/leader"}
	end := calm + len(attackers)*(turn+calm)
	var events, marks []string
	for i, attacker := range attackers {
		from := calm + i*(turn+calm)
		events = append(events, fmt.Sprintf(`{"at_ms": %d, "for_ms": %d, "do": "flood", "target": [%q]}`, from, turn, attacker))
		for _, mark := range []string{`"class": "honest", "outcome": "paid", "within_ms": 5000`, `"class": "unanswered", "outcome": "refunded"`} {
			marks = append(marks, fmt.Sprintf(`{%s, "bystanders": true, "from_ms": %d, "to_ms": %d, "min_percent": 90}`, mark, from, from+turn))
		}
	}
	rows := "start_ms,sender,receiver,amount,max_cost,mode,deadline_ms,action,action_ms,class,min_hops\n"
	for i := range end / 50 {
		kind := []string{"atomic,10000,accept,0,honest", "universal,10000,accept,0,honest", "atomic,5000,never,0,unanswered"}[i%5/2]
		rows += fmt.Sprintf("%d,A:%d,C:%d,10,12,%s,3\n", 50*i, i%47, i%50, kind)
	}

	t := newTerminal(test)
	t.write("w/network.json", crossroads)
	t.write("w/payments.csv", rows)
	t.write("w/events.json", "["+strings.Join(events, ",\n")+"]")
	t.write("w/marks.json", fmt.Sprintf(`{"name": "flood", "seed": 1, "rate": 72000, "seconds": %d, "excused": [], "refund_ms": 5000,
		"settle_ms": {"atomic": 10000, "universal": 30000}, "marks": [%s]}`, end/1000, strings.Join(marks, ",\n")))
	t.run("relay bench w --out out")
}
