package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/testkit/weed"
)

// A stored is a network whose horizon is two seconds, beside a real object store.
type stored struct {
	terminal
	n     *local.Network
	store *weed.Server
}

var (
	storedReplicas = []string{"A/0", "A/1", "A/2"}
	storedNotaries = []string{"N0", "N1", "N2", "N3"}
)

func newStored(test *testing.T) stored {
	store := weed.New(test)
	t := newTerminal(test)
	t.write("network.json", strings.Replace(expelledMemberNetwork, `"replicas": 1, "customers": 5, "balance": 1000,`, `"replicas": 3, "customers": 5, "balance": 1000000,`, 1))
	t.run("relay init network.json")
	s := stored{t, t.network(), store}
	for _, name := range append(storedReplicas, storedNotaries...) {
		s.edit(name, func(text string) string { return "horizon = '2s'\n" + text })
	}
	return s
}

func (t stored) settings(name string) string { return t.n.Path(name, local.ConfigFile) }

func (t stored) edit(name string, change func(string) string) {
	text, err := os.ReadFile(t.settings(name))
	t.check(err)
	t.check(os.WriteFile(t.settings(name), []byte(change(string(text))), 0o600))
}

// useStore gives some nodes the settings that the guide has.
func (t stored) useStore(names ...string) {
	s := t.store.Settings()
	for _, name := range names {
		firm, _, _ := strings.Cut(name, "/")
		t.edit(name, func(text string) string {
			return fmt.Sprintf("archive = '%s'\n%s\n[store]\nendpoint = '%s'\nregion = '%s'\ncredentials_file = '%s'\nonly_copy = true\n", weed.URL(firm), text, s.Endpoint, s.Region, s.CredentialsFile)
		})
	}
}

// keepPaying makes payments until it is told to stop, so that history goes on leaving.
func (t stored) keepPaying() (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for said := ""; ; {
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
				if output, status := t.try("relay pay A:2 B:2 1 --mode atomic --deadline 2s --timeout 5s"); status != 0 && output != said {
					said = output
					t.Logf("%s: %s", time.Now().Format(time.TimeOnly), output)
				}
			}
		}
	})
	stop = sync.OnceFunc(func() { close(done); running.Wait() })
	t.Cleanup(stop)
	return stop
}

// archived returns the volumes or the closings in a node's own archive, the oldest first.
func (t stored) archived(name string) []string {
	found, _ := filepath.Glob(t.n.Path(name, "data/archive/2*Z-*"))
	closings, _ := filepath.Glob(t.n.Path(name, "data/archive/*/*/*.closing"))
	return append(found, closings...)
}

// awaitShipped waits until some nodes have archived a few more times, and have none of that left.
func (t stored) awaitShipped(names ...string) {
	t.Helper()
	for _, name := range names {
		firm, _, _ := strings.Cut(name, "/")
		count := func() int { sizes, _ := t.store.Objects(firm + "/"); return len(sizes) }
		had, began, shipped := count(), time.Now(), false
		defer func() {
			if !shipped {
				status, _ := t.try("relay admin status " + t.settings(name) + " | grep archive")
				t.Logf("%s has %v, and the store had %d objects and has %d:\n%s", name, t.archived(name), had, count(), status)
			}
		}()
		t.eventually(name+" to ship its archive", func() bool {
			for _, path := range t.archived(name) {
				if info, err := os.Stat(path); err != nil || info.ModTime().Before(began) {
					return false
				}
			}
			return count() > had+1
		})
		shipped = true
	}
}

func (t stored) verify(firm, member string, phrases ...string) {
	t.Helper()
	line := "relay archive verify " + weed.URL(firm) + " --config " + t.settings(member)
	for _, name := range append([]string{"A/0", "A/1", "A/2"}, storedNotaries...) {
		line += " --trust " + t.n.Directory.Member(name).Identity().String()
	}
	t.run(line+" --through 0", phrases...)
}

const firstPayment = "relay pay A:1 B:1 10 --mode atomic --deadline 5s --max-cost 20 --key first --memo the-first"

func TestArchivesOutliveKillsOfNodesAndOfTheirStore(test *testing.T) {
	slow.Timed(test) // With less than a core, the store takes volumes more slowly than they are made.
	t := newStored(test)
	t.useStore(append(storedReplicas, storedNotaries...)...)
	t.check(t.n.Up(t.Context()))
	t.run(firstPayment, "Paid.")
	receipt := t.run("relay receipt A:1 first")
	stop := t.keepPaying()
	t.awaitShipped("A/0", "N0")

	// While it hangs, and then while it is gone, nodes start and pay without it. Each then has volumes to send at once.
	t.check(t.store.Signal(syscall.SIGSTOP))
	t.await("relay admin status "+t.settings("A/1"), "archive_fault", weed.URL("A"))
	t.await("relay admin status "+t.settings("N1"), "store needs attention")
	for round, name := range []string{"A/0", "N0", "A/1"} {
		t.n.Kill(name)
		t.check(t.n.Start(name))
		t.run("relay admin wait --timeout 3m " + t.settings(name))
		t.await(fmt.Sprint("relay pay A:3 B:3 1 --mode atomic --key $$-", round), "Paid.")
		t.store.Kill()
	}
	for round := range 3 {
		t.check(t.store.Restart())
		had := t.archived("A/0")
		t.eventually("uploads to begin", func() bool { return len(had) == 0 || !slices.Contains(t.archived("A/0"), had[0]) })
		t.n.Kill(storedReplicas[round])
		t.n.Kill(storedNotaries[round])
		t.store.Kill()
		t.check(t.n.StartAll([]string{storedReplicas[round], storedNotaries[round]}))
		t.run("relay admin wait --timeout 3m " + t.settings(storedReplicas[round]) + " " + t.settings(storedNotaries[round]))
	}
	t.check(t.store.Restart())
	t.awaitShipped(append(storedReplicas, storedNotaries...)...)
	stop()
	t.verify("A", "A/0", "is sound", "cursors from 1 to")
	t.verify("N0", "N0", "is sound")
	t.await("relay statement A:1", "the-first")
	t.await("relay receipt A:1 first", receipt)
	t.run(firstPayment, "Paid.")

	t.check(t.store.Wipe("A/"))
	t.check(t.store.Wipe("N3/"))
	t.await("relay admin status "+t.settings("A/2"), "has lost")
	t.try(firstPayment + " --timeout 5s")
	t.run("relay balance A:1", "999,989")
	t.keepPaying()
	t.awaitShipped("N3") // It has the other members' closings again, and stores them.
	t.eventually("N3 to have all its closings", func() bool {
		status, _ := t.try("relay admin status " + t.settings("N3"))
		return strings.Contains(status, "seats") && !strings.Contains(status, "store needs attention")
	})
	t.verify("N3", "N3", "is sound")
}

func TestALedgerAndANotaryAreRestoredFromTheStoreAlone(test *testing.T) {
	slow.Test(test)
	t := newStored(test)
	t.check(t.n.Up(t.Context()))
	t.run(firstPayment, "Paid.")
	receipt := t.run("relay receipt A:1 first")
	stop := t.keepPaying()
	t.eventually("folders to fill", func() bool { return len(t.archived("A/0")) > 5 && len(t.archived("N0")) > 5 })

	// Each had its archive in a folder. One command moves that.
	for _, name := range append(storedReplicas, "N0") {
		t.n.Stop(name)
		cold := filepath.Join(t.dir, "cold-"+strings.ReplaceAll(name, "/", "."))
		t.check(os.Rename(t.n.Path(name, "data/archive"), cold))
		t.useStore(name)
		t.run("relay archive move "+t.settings(name)+" "+cold, "read back", "no longer in")
		t.run("relay archive move "+t.settings(name)+" "+cold, "has 0 ")
		t.check(t.n.Start(name))
		t.run("relay admin wait --timeout 3m " + t.settings(name))
	}
	t.verify("A", "A/0", "is sound", "cursors from 1 to")
	t.verify("N0", "N0", "is sound")
	t.awaitShipped(append(storedReplicas, "N0")...)

	backup := weed.URL("backups/A")
	t.expect(1, "relay ledger backup "+t.settings("A/2")+" "+weed.URL("A"), "a prefix of its own")
	for range 3 {
		t.run("relay ledger backup "+t.settings("A/2")+" "+backup, "goes to cursor")
	}
	stop()
	t.run("relay pay A:1 A:4 5 --key last --memo the-last", "Paid.")
	cursor := func(name string) uint64 {
		var status admin.Status
		t.tryRead("relay admin status "+t.settings(name), &status)
		return status.Ledger.Cursor
	}
	last := max(cursor("A/0"), cursor("A/1"))
	t.eventually("the follower to apply it", func() bool { return cursor("A/2") >= last })
	time.Sleep(time.Second) // For its disk to show that it was committed.
	t.run("relay ledger backup "+t.settings("A/2")+" "+backup, "goes to cursor")
	if manifests, err := t.store.Objects("backups/A/backups/"); len(manifests) != 2 {
		t.Errorf("it keeps %v: %v", manifests, err)
	}
	t.run("relay ledger verify "+backup+" --config "+t.settings("A/0"), "are sound")
	t.run("relay notary backup "+t.settings("N0")+" "+weed.URL("backups/N0"), "is up to date")

	for _, name := range append(storedReplicas, "N0") {
		t.n.Kill(name)
		t.check(os.RemoveAll(t.n.Path(name, local.DataFolder)))
	}
	t.run("relay notary restore "+t.settings("N0")+" "+weed.URL("backups/N0"), "Closings put back")
	t.run("relay ledger restore "+t.settings("A/0")+" "+backup, "begins era")
	t.check(t.n.StartAll(append(storedReplicas, "N0")))
	t.run("relay admin wait --timeout 3m " + t.settings("N0") + " " + t.settings("A/1"))
	t.await("relay statement A:1", "the-first", "the-last")
	t.await("relay receipt A:1 first", receipt)
	t.run("relay balance A:1", "999,984")
	for _, name := range storedReplicas {
		t.eventually(name+" to lack nothing", func() bool {
			status, _ := t.try("relay admin status " + t.settings(name))
			return strings.Contains(status, "archived") && !strings.Contains(status, "archive_")
		})
	}
}
