package attacks_test

// Nobody is hostile here. An operator changes a ledger's replicas under load, with the commands of the guide.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A staff runs the replicas of ledger A.
type staff struct {
	*local.Network
	t *testing.T
}

func newStaff(t *testing.T, replicas string) staff {
	return staff{create(t, strings.Replace(spec, `"replicas": 3`, replicas, 1), local.Options{AutoAccept: true}), t}
}

func (s staff) config(name string) string { return s.Path(name, local.ConfigFile) }

func (s staff) command(args ...string) *exec.Cmd {
	cmd := exec.Command(s.Executable, args...)
	cmd.Dir = s.Dir
	return cmd
}

func (s staff) relay(args ...string) string {
	s.t.Helper()
	out, err := s.command(args...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("relay %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// status is zero if the replica does not answer.
func (s staff) status(name string) ledger.Status {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
	defer cancel()
	if status, err := must(admin.ClientOf(s.config(name))).Status(ctx); err == nil && status.Ledger != nil {
		return *status.Ledger
	}
	return ledger.Status{}
}

func (s staff) await(what string, done func() bool) {
	s.t.Helper()
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			s.t.Fatalf("waited two minutes for %s", what)
		}
	}
}

func (s staff) awaitVoters(want ...string) {
	s.t.Helper()
	s.await(fmt.Sprint("the voters to be ", want), func() bool {
		return !slices.ContainsFunc(want, func(name string) bool {
			got := s.status(name)
			return !slices.Equal(got.Voters, want) || len(got.Demoted) > 0 || got.Serial == 0
		})
	})
}

func (s staff) leader(among ...string) (leader string) {
	s.await("a leader", func() bool {
		return slices.ContainsFunc(among, func(name string) bool { leader = name; return s.status(name).Leading })
	})
	return leader
}

// enlist makes a replica's files afresh, on the ports that it had, and lists it. Nobody is reloaded.
func (s staff) enlist(name, like string, flags ...string) {
	old := must(config.ReadSettings(s.config(name)))
	must(0, os.RemoveAll(s.Path(name, "")))
	s.relay(append([]string{"keygen", "ledger", name, "--address", old.Listen, "--folder", s.Path(name, ""), "--config", s.config(like)}, flags...)...)
	made := must(config.ReadSettings(s.config(name)))
	made.Admin.Listen = old.Admin.Listen
	must(0, made.File.Write(s.config(name)))
	s.relay("directory", "add", filepath.Join(local.SafeFolder, "A.json"))
}

func TestReplicasComeAndGoUnderLoad(t *testing.T) {
	slow.Heavy(t)
	comeAndGo(t, func(t *testing.T, n *local.Network) func() {
		end := checkedLoad(t, n)
		return func() {
			if paid, _ := end(); paid == 0 {
				t.Error("nothing was paid")
			}
		}
	})
}

func TestReplicasComeAndGoAtNoCostToPayments(t *testing.T) {
	slow.Timed(t)
	comeAndGo(t, steadyLoad)
}

func comeAndGo(t *testing.T, load func(*testing.T, *local.Network) (end func())) {
	s := newStaff(t, `"replicas": 1, "spares": 2, "followers": 3`)
	run(t, s.Network, "H", "A/1", "A/2", "A/3", "A/4", "A/5")
	s.relay("ledger", "replicas", s.config("A/0"), "--remove", "A/1,A/2,A/3,A/4,A/5") // They were listed only to have ports.
	end := load(t, s.Network)
	step := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s took %v", what, time.Since(began).Round(time.Millisecond))
		time.Sleep(time.Second)
	}
	add := func(flags []string, names ...string) {
		for _, name := range names {
			s.enlist(name, "A/0", flags...)
		}
		for _, name := range names {
			must(0, s.Start(name))
		}
		for _, name := range names {
			s.relay("admin", "wait", s.config(name))
		}
	}
	step("one to three", func() { add(nil, "A/1", "A/2"); s.awaitVoters("A/0", "A/1", "A/2") })
	step("three to five", func() { add(nil, "A/3", "A/4"); s.awaitVoters("A/0", "A/1", "A/2", "A/3", "A/4") })
	step("a spare", func() { add([]string{"--spare"}, "A/5") })
	step("five to three, without the leader", func() {
		s.relay("ledger", "replicas", s.config("A/4"), "--remove", "A/0,A/1")
		s.awaitVoters("A/2", "A/3", "A/4")
	})
	s.Stop("A/0") // A/1 is left running, as an operator might leave it.
	step("the spare's taking over", func() { s.Kill("A/2"); s.awaitVoters("A/3", "A/4", "A/5") })
	step("a new machine", func() { add([]string{"--replace"}, "A/2"); s.awaitVoters("A/2", "A/3", "A/4") })
	end()
	must(0, s.Err())
}

// The steps are milliseconds apart, so a fault may come a step late. The ledger's own tests stop at each exactly.
func TestAChangeOfMembersIsInterruptedAtEachStepUnderLoad(t *testing.T) {
	slow.Heavy(t)
	s := newStaff(t, `"replicas": 3, "followers": 3`)
	run(t, s.Network, "H")
	end := checkedLoad(t, s.Network)
	from, to := []string{"A/0", "A/1", "A/2"}, []string{"A/3", "A/4", "A/5"}
	all := slices.Concat(from, to)
	signed := func() uint64 {
		return must(config.ReadDirectory(filepath.Join(s.Dir, local.DirectoryFile))).Member("A/0").Firm.Serial
	}
	s.relay("admin", "wait", s.config(to[0]))
	for _, step := range []struct {
		what    string
		reached func(leader, newcomer ledger.Status) bool
	}{
		{"the entry is signed", func(_, _ ledger.Status) bool { return true }},
		{"the leader has the first record", func(l, _ ledger.Status) bool { return slices.Contains(l.Voters, to[0]) }},
		{"a newcomer knows that it is committed", func(_, n ledger.Status) bool { return n.Serial > 0 && slices.Contains(n.Voters, to[0]) }},
		{"the leader hands over", func(l, _ ledger.Status) bool { return !l.Leading }},
		{"the last record is committed", func(_, n ledger.Status) bool { return slices.Equal(n.Voters, to) }},
	} {
		for _, everyone := range []bool{false, true} {
			leader, serial := s.leader(from...), signed()
			args := []string{"ledger", "replicas", s.config(to[0]), "--voter", strings.Join(to, ","), "--follower", strings.Join(from, ",")}
			change := s.command(args...)
			must(0, change.Start())
			s.await("the entry", func() bool { return signed() > serial })
			s.await(step.what, func() bool { return step.reached(s.status(leader), s.status(to[0])) })
			victims := []string{leader}
			if everyone {
				victims = all
			}
			for _, name := range victims {
				must(0, s.Signal(name, syscall.SIGSTOP))
			}
			_, _ = change.Process.Kill(), change.Wait() // It may have finished.
			for _, name := range victims {
				s.Kill(name)
			}
			for _, name := range victims {
				must(0, s.Start(name))
			}
			s.await("a newcomer to answer", func() bool { return s.status(to[0]).ID != "" })
			s.relay(args...)
			s.awaitVoters(to...)
			from, to = to, from
		}
	}
	if paid, _ := end(); paid == 0 {
		t.Error("nothing was paid")
	}
	must(0, s.Err())
}

// loseEveryVoter has each sender make local transfers, one after another, until every voter is destroyed. It restores
// the ledger from its follower, and returns for how long the transfers that it then lacks had been confirmed.
func loseEveryVoter(t *testing.T) (lost time.Duration) {
	const senders, opening = 8, 1_000_000
	s, voters := newStaff(t, `"replicas": 3, "followers": 1`), []string{"A/0", "A/1", "A/2"}
	run(t, s.Network)
	s.relay("admin", "wait", s.config("A/3"))
	wallet := must(s.Client("A"))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var confirmed [senders][]time.Time
	var count atomic.Int64
	var all sync.WaitGroup
	for i := range senders {
		all.Go(func() {
			for k := 0; ctx.Err() == nil; {
				order := client.Order{Key: fmt.Sprint(k), Sender: fmt.Sprint("A:", i), Receiver: "A:9", Amount: 1, MaxCost: 1}
				_, _ = wallet.Pay(ctx, order) // The wait will fail too.
				p, _ := wallet.Wait(ctx, order.Sender, order.Key)
				if p.State == client.Paid {
					confirmed[i] = append(confirmed[i], time.Now())
					count.Add(1)
				}
				if p.State.Final() {
					k++
				}
			}
		})
	}
	s.await("some transfers", func() bool { return count.Load() >= 500 })
	reached := s.status(s.leader(voters...)).Cursor
	s.await("the follower to have them", func() bool { return s.status("A/3").Cursor >= reached })
	time.Sleep(time.Duration(time.Now().Nanosecond() % int(100*time.Millisecond))) // Or the loss would always follow an append.
	for _, name := range voters {
		must(0, s.Signal(name, syscall.SIGSTOP))
	}
	destroyed := time.Now()
	s.Kill("A/wallet") // It would repeat what is unanswered.
	stop()
	all.Wait()
	for _, name := range voters {
		s.Kill(name)
		s.enlist(name, "A/3", "--replace")
	}
	s.Stop("A/3")
	s.relay("ledger", "restore", s.config("A/0"), s.Path("A/3", local.DataFolder))
	for _, name := range append(voters, "A/3", "A/wallet") { // The follower's old history must not be in the way.
		must(0, s.Start(name))
	}
	s.relay("admin", "wait", s.config("A/0"), s.config("A/1"), s.config("A/2"), s.config("A/wallet"))
	missing, total := 0, 0
	for i, times := range confirmed {
		kept := int(opening - must(wallet.Account(t.Context(), fmt.Sprint("A:", i))).Available)
		if total += len(times); kept < len(times) {
			missing, lost = missing+len(times)-kept, max(lost, destroyed.Sub(times[kept]))
		}
	}
	if t.Logf("of %d confirmed transfers the copy lacked %d, from the last %v", total, missing, lost); total-missing < 500 {
		t.Error("it lacks what the follower had applied")
	}
	return lost
}

func TestALedgerIsRestoredFromItsFollower(t *testing.T) {
	slow.Heavy(t)
	loseEveryVoter(t)
}

func TestAFollowerLacksAtMostASecond(t *testing.T) {
	slow.Timed(t)
	if lost := loseEveryVoter(t); lost > time.Second {
		t.Error("that is too much")
	}
}
