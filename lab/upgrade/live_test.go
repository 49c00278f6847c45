package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

const lastRelease = "9966010b"

// The last release's own program runs a network under load, which is then upgraded well, too soon, or in part.
func TestAnUpgradeOfARunningNetworkLosesNothing(t *testing.T) {
	slow.Heavy(t)
	earlier := buildLastRelease(t)
	for i, upgrade := range []struct {
		name string
		play func(*live)
	}{{"drained", upgradeDrained}, {"undrained", upgradeUndrained}, {"half-finished", upgradeHalf}} {
		t.Run(upgrade.name, func(t *testing.T) {
			t.Parallel()
			l := startEarlier(t, earlier, 1856+64*i)
			upgrade.play(l)
			l.audit()
		})
	}
}

func upgradeDrained(l *live) {
	l.load(5 * time.Second)
	l.holdAtomic()
	l.wantUndrained(l.replicas()...)
	if said, err := l.command("ledger", l.config("kenya/0"), anyway); err == nil || !strings.Contains(said, "Stop it first") {
		l.Errorf("a start beside the earlier release gives %v: %s", err, said)
	}
	l.drain()
	l.each(l.Stop, l.names()...)
	l.startAs(l.latest, l.names()...)
	l.awaitWallets()
	l.settleAtomic()
}

func upgradeUndrained(l *live) {
	l.load(heldFor)
	l.holdAtomic()
	l.holdOne("held-accept", client.Universal, european)
	l.holdOne("held-halfway", client.Universal, asked)
	l.each(l.Kill, l.selected("kenya/*")...)
	l.accept("held-halfway/universal")
	l.incomingIsPaid("held-halfway/universal")
	l.each(l.Kill, l.names()...)

	l.wantRefusal(l.replicas()...)
	others := slices.DeleteFunc(l.names(), func(name string) bool { return slices.Contains(l.replicas(), name) })
	l.startAs(l.latest, others...)
	for _, name := range others {
		eventually(l.T, name+" has started", func() error { _, err := l.status(name); return err })
	}
	l.each(l.Stop, others...)

	l.startAs(l.earlier, l.names()...)
	l.awaitWallets()
	l.ends("held-halfway/universal", client.Paid)
	l.accept("held-accept/universal")
	l.ends("held-accept/universal", client.Paid)
	l.settleAtomic()
}

func upgradeHalf(l *live) {
	l.load(5 * time.Second)
	l.holdAtomic()
	l.ends(l.pay(order("before", client.Atomic, european, relented, 100)).Key, client.Paid)

	if said, err := l.command("--net", l.Dir, "issue", "japan:9", "1"); err == nil || !strings.Contains(said, "another release runs at japan/0, japan/1, japan/2") {
		l.Errorf("a command to a ledger of the earlier release gives %v: %s", err, said)
	}

	// A replica stops while a payment is held, and so does not learn of its end.
	key := l.holdOne("held-decline", client.Universal, asked)
	eventually(l.T, "kenya/2 has the escrow", func() error {
		if said, _ := l.command("check", l.config("kenya/2")); !strings.Contains(said, l.Orders[key].Deadline.UTC().Format("2006-01-02T15:04")) {
			return errors.New(said)
		}
		return nil
	})
	l.Stop("kenya/2")
	l.decline(key)
	l.ends(key, client.Refunded)
	l.drain("kenya/2")

	// One of japan's replicas goes first, and its ledger runs on without it. Europe's ledger goes without its wallet.
	first := []string{"kenya/0", "kenya/1", "kenya/wallet", "savanna", "oslo", "lima", "japan/2", "europe/0"}
	l.each(l.Stop, first...)
	l.startAs(l.latest, first...)
	l.wantRefusal("kenya/2")
	l.wantOtherRelease("japan/2", "japan/0")
	l.wantOtherRelease("europe/0", "europe/wallet")
	l.wantOtherRelease("savanna", "accra", "delhi", "japan/0", "japan/1", "europe/wallet", "japan/wallet")
	l.wantOtherRelease("oslo", "accra")
	l.ends(l.pay(order("meanwhile", client.Universal, relented, merchant, 100)).Key, client.Paid)
	ctx, cancel := context.WithTimeout(l.Context(), 5*time.Second)
	defer cancel()
	if p, err := l.as(european).Pay(ctx, order("shut-out", client.Universal, european, relented, 100)); err == nil && p.State.Final() {
		l.Errorf("a wallet that cannot link with its ledger answers %+v", p)
	}
	l.Stop("japan/2")
	l.Executable = l.earlier
	if said, err := l.command("ledger", l.config("japan/2")); err == nil || !strings.Contains(said, "format-4.4") {
		l.Errorf("the earlier release takes an upgraded folder: %v: %s", err, said)
	}

	rest := slices.DeleteFunc(l.names(), func(name string) bool { return name == "kenya/2" || slices.Contains(first, name) })
	l.each(l.Stop, rest...)
	l.startAs(l.latest, append(rest, "japan/2")...)
	l.awaitWallets()
	l.settleAtomic()
	l.ends(l.pay(l.Orders["before/atomic"]).Key, client.Paid)

	check(l.StartAll([]string{"kenya/2"}, anyway))
	run(l.T, l.latest, l.Dir, "admin", "wait", "--timeout", patience.String(), l.config("kenya/2"))
}

// buildLastRelease takes the program from $RELAY_EARLIER, or builds it from the repository's history.
func buildLastRelease(t *testing.T) string {
	if program := os.Getenv("RELAY_EARLIER"); program != "" {
		return program
	}
	dir := t.TempDir()
	if said, err := exec.Command("git", "-C", "../..", "archive", "-o", filepath.Join(dir, "source.tar"), lastRelease).CombinedOutput(); err != nil {
		fmt.Printf("SKIPPED %s: it needs commit %s in the history, or its program in $RELAY_EARLIER: %s\n", t.Name(), lastRelease, said)
		t.SkipNow()
	}
	for _, args := range [][]string{{"tar", "xf", "source.tar"}, {"go", "build", "-trimpath", "-o", "relay", "./cmd/relay"}} {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Dir = dir
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, said)
		}
	}
	return filepath.Join(dir, "relay")
}

// A live network has two programs to run its nodes with.
type live struct {
	*user
	earlier, latest string

	stopLoad func()
	mu       sync.Mutex
	loaded   []client.Order
}

func startEarlier(t *testing.T, earlier string, port int) *live {
	holdPorts(t, port)
	dir := filepath.Join(t.TempDir(), "net")
	run(t, earlier, dir, "init", "testdata/network.json", "--first-port", fmt.Sprint(port+2))
	u := &user{T: t, Network: must(local.Open(dir)), record: &record{Orders: map[string]client.Order{}, Tokens: map[string]string{}}}
	l := &live{user: u, earlier: earlier, latest: u.Executable}
	u.runAt(time.Now())
	t.Cleanup(u.noNodeComplained)
	l.startAs(earlier, l.names()...)
	l.awaitWallets()
	for _, account := range []string{sender, holder, taker, merchant, asked, relented, european} {
		ledger, _, _ := strings.Cut(account, ":")
		u.Tokens[account] = must(must(u.Client(ledger)).Token(t.Context(), account))
	}
	for _, account := range []string{asked, european} {
		check(u.as(account).SetAutoAccept(t.Context(), account, false))
	}
	return l
}

func (l *live) names() (all []string) {
	for _, n := range l.Nodes() {
		all = append(all, n.Name)
	}
	return all
}

func (l *live) selected(selector string) []string { return must(l.Select(selector)) }

func (l *live) each(do func(name string), names ...string) {
	var all sync.WaitGroup
	for _, name := range names {
		all.Go(func() { do(name) })
	}
	all.Wait()
}

func (l *live) startAs(program string, names ...string) {
	l.Executable = program
	check(l.StartAll(names))
	l.Executable = l.latest
}

func (l *live) awaitWallets() {
	ctx, cancel := context.WithTimeout(l.Context(), patience)
	defer cancel()
	if err := l.WaitReady(ctx); err != nil {
		l.Fatal(err)
	}
}

func (l *live) status(name string) (s admin.Status, err error) {
	said, err := l.command("admin", "status", l.config(name))
	if err != nil {
		return s, errors.New(said)
	}
	return s, json.Unmarshal([]byte(said), &s)
}

// wantOtherRelease expects a node to name one of some peers, in its status and its log.
func (l *live) wantOtherRelease(name string, peers ...string) {
	l.Helper()
	eventually(l.T, name+" names a peer of another release", func() error {
		s, err := l.status(name)
		log := string(must(os.ReadFile(l.Path(name, local.LogFile))))
		if !slices.ContainsFunc(peers, func(peer string) bool {
			return slices.Contains(s.OtherRelease, peer) && strings.Contains(log, "peer="+peer+" ours=relay/5")
		}) {
			return fmt.Errorf("its status has %v (%v)", s.OtherRelease, err)
		}
		if !s.Ready && !strings.Contains(s.Unready, "another release") {
			return fmt.Errorf("it is unready as %q", s.Unready)
		}
		return nil
	})
}

// drain follows the changelog, while atomic payments go on.
func (l *live) drain(stopped ...string) {
	for _, n := range l.Nodes() {
		if n.Role == config.Connector {
			settings := string(must(os.ReadFile(l.config(n.Name))))
			check(os.WriteFile(l.config(n.Name), []byte(strings.Replace(settings, "atomic_only = false", "atomic_only = true", 1)), 0o600))
			run(l.T, l.earlier, l.Dir, "admin", "reload", l.config(n.Name))
		}
	}
	for _, name := range l.replicas() {
		eventually(l.T, name+" is drained", func() error {
			if said, err := l.command("check", l.config(name)); err != nil && !slices.Contains(stopped, name) {
				return errors.New(said)
			}
			return nil
		})
	}
}

func (l *live) holdOne(fate string, mode client.Mode, to string) (key string) {
	o := order(fate, mode, holder, to, 130)
	o.Deadline = l.now().Add(heldFor).Truncate(time.Minute)
	l.offer(l.pay(o).Key)
	return o.Key
}

func (l *live) holdAtomic() {
	l.holdOne("held-accept", client.Atomic, asked)
	l.holdOne("held-decline", client.Atomic, asked)
}

func (l *live) settleAtomic() {
	l.accept("held-accept/atomic")
	l.decline("held-decline/atomic")
	l.ends("held-accept/atomic", client.Paid)
	l.ends("held-decline/atomic", client.Refunded)
}

func (l *live) incomingIsPaid(key string) {
	eventually(l.T, key+" has reached its receiver", func() error {
		if !slices.ContainsFunc(l.history(l.Orders[key].Receiver), func(e client.Event) bool { return e.Payment.Memo == key && e.Payment.State == client.Paid }) {
			return errors.New("its history lacks it")
		}
		return nil
	})
}

// load sends orders of both modes until the audit, and returns once each has been paid. It does not repeat one that fails: the audit does.
func (l *live) load(deadline time.Duration) {
	ctx, stop := context.WithCancel(l.Context())
	var all sync.WaitGroup
	l.stopLoad = func() { stop(); all.Wait() }
	l.Cleanup(l.stopLoad)
	for _, mode := range modes {
		first := order("first", mode, sender, taker, 10)
		first.Deadline = time.Now().Add(max(deadline, 20*time.Second))
		l.ends(l.pay(first).Key, client.Paid)
		all.Go(func() {
			for k := 0; ctx.Err() == nil; k++ {
				o := order(fmt.Sprint("load-", k), mode, sender, taker, 10)
				o.Deadline = time.Now().Add(deadline)
				l.mu.Lock()
				l.loaded = append(l.loaded, o)
				l.mu.Unlock()
				all.Go(func() { _, _ = l.as(sender).Pay(ctx, o) })
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

// audit repeats every order. Each account must then have just what the senders were told, so no connector has paid out in vain.
func (l *live) audit() {
	l.stopLoad()
	change, outcomes := map[string]int64{}, map[string]int{}
	for _, o := range l.Orders {
		l.loaded = append(l.loaded, o)
	}
	for _, o := range l.loaded {
		eventually(l.T, o.Key+" ends", func() error {
			p, err := l.as(o.Sender).Pay(l.Context(), o)
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "expired" { // It never reached its wallet in time.
				p.State = client.Refused
			} else if !p.State.Final() {
				return cmp.Or(err, fmt.Errorf("it is %s", p.State))
			}
			if outcomes[fmt.Sprint(o.Mode, " ", p.State)]++; p.State == client.Paid {
				change[o.Sender] -= p.Cost
				change[o.Receiver] += p.Amount
			}
			return nil
		})
	}
	l.Log(outcomes)
	for account := range l.Tokens {
		want := change[account]
		for _, ledger := range l.Spec.Ledgers {
			if strings.HasPrefix(account, ledger.ID+":") {
				want += int64(ledger.Balance)
			}
		}
		eventually(l.T, account+" has what its payments say", func() error {
			if a, err := l.as(account).Account(l.Context(), account); err != nil || a.Available != want || a.Held != 0 {
				return fmt.Errorf("it has %+v (%v), and not %d", a, err, want)
			}
			return nil
		})
	}
}
