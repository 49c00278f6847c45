package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestAPayrollsResultsHideNoPayment(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", strings.ReplaceAll(threeLedgers, `"replicas": 3`, `"replicas": 1`))
	t.run("relay init network.json --auto-accept")
	t.check(t.network().Up(t.Context()))
	const line = "relay pay A:1 --file wages.csv --key january --deadline 10m"
	want := func(parts ...string) {
		t.Helper()
		results, err := os.ReadFile(filepath.Join(t.command(line).Dir, "january.results.csv"))
		t.check(err)
		for _, part := range parts {
			if !strings.Contains(string(results), part) {
				t.Errorf("the results lack %q:\n%s", part, results)
			}
		}
	}

	t.run("relay auto-accept B:3 off")
	t.write("wages.csv", "receiver,amount\nB:2,700\nB:3,800\n")
	killed := t.command("exec " + line)
	t.check(killed.Start())
	t.await("relay balance B:2", "700")
	t.await("relay offers B:3", "800")
	t.check(killed.Process.Kill())
	_ = killed.Wait()
	want("2,B:2,700,EUR,,unknown,")

	t.write("wages.csv", "receiver,amount\nB:4,700\n")
	for range 2 {
		t.run(line, "B:2 is no longer in the file")
		want("2,B:4,700,EUR,,paid,", "0,B:2,700,EUR,,paid,", "0,B:3,800,EUR,,pending,")
	}
}

func TestAPayrollIsPaidOnlyOnceItsUnitIsClear(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", strings.ReplaceAll(threeLedgers, `"replicas": 3`, `"replicas": 1`))
	t.run("relay init network.json --auto-accept")
	t.check(t.network().Up(t.Context()))
	const line = "relay pay A:1 --file wages.csv --key january --deadline 10m"
	refused := func(sheet, flags, why string) {
		t.Helper()
		t.write("wages.csv", sheet)
		if out, err := t.command(line + flags).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
			t.Errorf("%q gives %s (%v), and not %q", sheet, out, err, why)
		}
	}
	refused("receiver,amount,Note to employee\nB:2,5,Salary in GBP\n", "", "must be in EUR")
	refused("Wages (kEUR)\nreceiver,amount\nB:2,5\n", " --currency EUR", "may give the amounts in")
	refused("Mishahara kwa pauni\nreceiver,amount\nB:2,5\n", " --currency GBP", "must be in EUR")
	refused("Acme Ltd\nreceiver,amount\nB:2,700\n", "", "--total")
	refused("Acme Ltd\nreceiver,amount\nB:2,700\n", " --currency EUR", "--total")
	refused("Acme Ltd\nreceiver,amount\nB:2,700\n", " --total '7000 EUR'", "add up to 700")
	t.run(line+" --total '700 EUR'", "1 row")
	t.await("relay balance B:2", "700")
}
