package banks_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// relay repeats a command until it succeeds.
func (w *world) relay(args ...string) (output []byte) {
	w.Helper()
	w.eventually(func() (err error) {
		cmd := exec.Command(os.Args[0], args...)
		cmd.Env = append(os.Environ(), "RELAY_NET="+w.net.Dir)
		if output, err = cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("relay %v: %w\n%s", args, err, output)
		}
		return nil
	})
	return output
}

func (w *world) pay(sender, receiver string, amount int64) {
	w.Helper()
	o := client.Order{Key: "rent", Sender: sender, Receiver: receiver, Amount: amount, MaxCost: amount + 3, Mode: client.Atomic}
	_, err := insist(func() (client.Payment, error) { return w.wallet(sender).Pay(w.Context(), o) })
	w.check(err)
	if p, err := w.wallet(sender).Wait(w.Context(), sender, o.Key); p.State != client.Paid {
		w.Fatalf("it ends as %+v, %v", p, err)
	}
}

// backUp returns what restores ledger A, and returns what that command has printed.
func (w *world) backUp() (restore func() []byte) {
	config, backup := w.net.Path("A/0", local.ConfigFile), filepath.Join(w.TempDir(), "backup")
	w.relay("open", "A:suspense", "--owner", "A/operator")
	w.relay("issue", "A:suspense", "5000", "--key", "suspense")
	w.relay("ledger", "backup", config, backup)
	return func() []byte {
		w.net.Kill("A/0")
		w.check(os.RemoveAll(w.net.Path("A/0", local.DataFolder)))
		printed := w.relay("ledger", "restore", config, backup)
		w.check(w.net.Start("A/0"))
		return printed
	}
}

func (w *world) firstBreak() string {
	var report struct {
		Open   bool
		Breaks []struct{ ID string }
	}
	w.eventually(func() error {
		cmd := exec.Command(os.Args[0], "ledger", "breaks", "A", "--json", "--net", w.net.Dir)
		if output, _ := cmd.Output(); json.Unmarshal(output, &report) != nil || !report.Open || len(report.Breaks) == 0 {
			return fmt.Errorf("the breaks are %s", output)
		}
		return nil
	})
	return report.Breaks[0].ID
}

func (b *bank) balance(name string) (balance int64) {
	b.check(b.books.QueryRow(b.Context(), `SELECT balance FROM accounts WHERE name = $1`, name).Scan(&balance))
	return balance
}

func (b *bank) awaitBalance(name string, want int64) {
	b.Helper()
	b.eventually(func() error {
		if got := b.balance(name); got != want {
			return fmt.Errorf("%s has %d in the core, and not %d", name, got, want)
		}
		return nil
	})
}

// has waits until the core has been told of all that has happened, and then wants a balance, and a mirror that equals the pool.
func (b *bank) has(name string, want int64) {
	b.Helper()
	before := b.balance("c1")
	b.relay("issue", "A:c1", "1", "--key", client.NewKey())
	b.awaitBalance("c1", before+1)
	if got := b.balance(name); got != want {
		b.Fatalf("%s has %d in the core, and not %d", name, got, want)
	}
	b.eventually(b.unsettled)
}

func direct(url string) string { return url }

func TestASettledBreakCreditsAPooledCustomerOnce(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	b := w.newBank("A", 2, 10, direct)
	w.up(b)
	restore := w.backUp()
	w.pay("B:1", "A:c0", 5000)
	b.awaitBalance("c0", 5010)
	w.net.Kill("AB")
	restore()
	w.relay("ledger", "waive", "A", "AB")
	w.relay("ledger", "settle", "A", w.firstBreak())
	b.has("c0", 5010)

	w.check(w.net.Start("AB"))
	w.eventually(func() error {
		var suspense struct {
			FromSuspense int64 `json:"from_suspense"`
		}
		if err := json.Unmarshal(w.relay("ledger", "breaks", "A", "--json"), &suspense); err != nil || suspense.FromSuspense != 0 {
			return fmt.Errorf("the hop is not put back: %+v, %v", suspense, err)
		}
		return nil
	})
	b.has("c0", 5010)
}

func TestAnAdvanceForAPooledSenderIsTheBanks(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	b := w.newBank("A", 2, 4003, direct)
	w.up()
	restore := w.backUp()
	w.relay("issue", "A:pool", "5000", "--key", "top-up")
	w.pay("A:c0", "B:1", 4000)
	b.awaitBalance("c0", 1)
	restore()
	w.relay("ledger", "settle", "A", w.firstBreak())
	w.relay("issue", "A:pool", "5000", "--key", "top-up")
	b.has("c0", 1)
}

func TestTheCoreNamesJustThePostingsThatARestoreLosesForGood(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	b := w.newBank("A", 2, 10, direct)
	w.up(b)
	w.pay("A:1", "A:c0", 1)
	restore := w.backUp()
	w.pay("B:1", "A:c0", 20)
	w.pay("A:2", "A:c0", 300)
	b.awaitBalance("c0", 331)
	cursors := regexp.MustCompile(`up to cursor (\d+)\. New ones come after (\d+)`).FindSubmatch(restore())
	b.eventually(func() error {
		var lost string
		query := fmt.Sprintf(`SELECT string_agg(counterparty || ' ' || amount, ', ') FROM lost_postings(%s, %s)`, cursors[1], cursors[2])
		if b.check(b.books.QueryRow(t.Context(), query).Scan(&lost)); lost != "A:2 300" {
			return fmt.Errorf("it names %s", lost)
		}
		return nil
	})
}

// This is bug 2410. One commit is as if only the sweep had sent it, and one as if the backup had another change at its cursor.
func TestEveryPostingThatARestoreLosesIsListedAndMadeOnce(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	b := w.newBank("A", 2, 10, direct)
	w.up(b)
	w.pay("A:1", "A:c0", 1)
	restore := w.backUp()
	w.pay("B:1", "A:c0", 20)
	lost := map[string]int64{"A:2": 300, "A:3": 400, "A:4": 500}
	for sender, amount := range lost {
		w.pay(sender, "A:c0", amount)
	}
	b.awaitBalance("c0", 1231)
	said := regexp.MustCompile(`(?s)it did from (\S+) to .*up to cursor (\d+)\. New ones come after (\d+)`).FindSubmatch(restore())
	for sender, cursor := range map[string]string{"A:3": "0", "A:4": string(said[2])} {
		_, err := b.books.Exec(t.Context(), `UPDATE reservations SET cursor = `+cursor+` WHERE id IN (SELECT id FROM postings WHERE counterparty = $1)`, sender)
		b.check(err)
	}
	var export strings.Builder
	b.eventually(func() error { export.Reset(); return w.wallet("A:1").Export(t.Context(), client.Period{}, &export) })
	b.eventually(func() error {
		var named string
		query := fmt.Sprintf(`SELECT string_agg(counterparty || ' ' || sure, ', ' ORDER BY counterparty) FROM lost_postings(%s, %s, '%s')
			WHERE sure OR position(payment IN $1) = 0`, said[2], said[3], said[1])
		if b.check(b.books.QueryRow(t.Context(), query, export.String()).Scan(&named)); named != "A:2 true, A:3 false, A:4 false" {
			return fmt.Errorf("it names %s", named)
		}
		return nil
	})
	w.relay("confirm", "A", "freezes", "auto-accept")
	for sender, amount := range lost {
		p, err := w.wallet(sender).Pay(t.Context(), client.Order{Key: "rent", Sender: sender, Receiver: "A:c0", Amount: amount, MaxCost: amount + 3, Mode: client.Atomic})
		if w.check(err); !p.State.Final() {
			p, _ = w.wallet(sender).Wait(t.Context(), sender, "rent")
		}
		if p.Failure == nil || p.Failure.Code != "already_posted" {
			t.Errorf("the repeat from %s is %s (%v)", sender, p.State, p.Failure)
		}
	}
	w.pay("A:5", "A:c0", 1)
	b.awaitBalance("c0", 1232)
}

func TestALostClosingIsRepeatedByTheGuide(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t)
	b := w.newBank("A", 2, 10, direct)
	w.up(b)
	restore := w.backUp()
	inCore := func(statement string) { _, err := b.books.Exec(t.Context(), statement); b.check(err) }
	inCore(`DELETE FROM accounts WHERE name IN ('c0', 'c1')`)
	w.relay("accounts", "close", "A:c0", "--key", "case 120")
	w.relay("accounts", "close", "A:c1")
	inCore(`INSERT INTO accounts (name, balance) VALUES ('c0', 100), ('c1', 100)`)
	for _, account := range []string{"c0", "c1"} {
		w.pay("A:"+account, "B:1", 20)
		b.eventually(func() error {
			if a, err := w.wallet("A:1").Account(t.Context(), "A:"+account); err != nil || a.Held > 0 {
				return fmt.Errorf("it has %+v (%v)", a, err)
			}
			return nil
		})
	}
	restore()
	for account, flags := range map[string][]string{"A:c0": {"--key", "case 120"}, "A:c1": nil} {
		for _, want := range []string{"Closed 1 account", "Left " + account + " as it is"} {
			said := string(w.relay(append([]string{"accounts", "close", account, "--lost"}, flags...)...))
			if !strings.Contains(said, want) || !strings.Contains(said, "were put back on "+account) || !strings.Contains(said, "to B:1") {
				t.Errorf("it does not say %q, with the payment:\n%s", want, said)
			}
		}
	}
	w.relay("confirm", "A", "freezes")
	w.pay("A:c0", "B:1", 20)
	w.pay("A:c1", "B:1", 20)
}
