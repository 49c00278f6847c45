package sim

import (
	"fmt"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// Each script has a customer try to get connectors' money locked without locking its own.
func TestACustomerLocksNothingForFree(t *testing.T) {
	slow.Medium(t)
	const orders = 20
	each := func(format string) (script string) {
		for i := range orders {
			script += fmt.Sprintf(format+"\n", i)
		}
		return script
	}
	for name, script := range map[string]string{
		"it has too little money":       each("pay p%d from=A:1 amount=20000 receiver=never"),
		"it has enough for one of them": each("pay p%d from=A:1 amount=10000 receiver=never"),
		"it repeats orders that were refused": strings.Join([]string{
			"kill c1", "wait 100ms", each("pay p%d from=A:1 amount=100 deadline=19s"), "wait 6s", "start c1", "wait 1s", each("repeat p%d"),
		}, "\n"),
	} {
		s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B) money=1000000\nconnector c1 on=(B,C) money=1000000"))
		play := func(script string) {
			for _, l := range lines(t, strings.ReplaceAll(script, "\n\n", "\n")) {
				s.step(l)
			}
		}
		play("slow A 100ms\nslow B 100ms\nslow C 100ms")
		play(fmt.Sprintf("pay spend from=A:1 to=A:2 amount=%d\npay first\nsettle\nwait 20s\npay second\nsettle", customerBalance-15_000))
		if s.counts["Locks at once"]+s.counts["Locks after the sender's hop"] == 0 {
			t.Fatal("the wallet does not lock in parallel")
		}
		play(script + "settle\nwait 20s")
		var amount, seconds float64
		for _, e := range s.audit.shown {
			if e.payer != nil && e.in == nil && e.Amount > 0 {
				amount += float64(e.Amount)
				seconds += float64(e.Amount) * e.SettledAt.Sub(e.PreparedAt).Seconds()
			}
		}
		if amount > 0 {
			t.Errorf("when %s, it locks %.0f for %.2f s", name, amount, seconds/amount)
		}
		s.end()
	}
}
