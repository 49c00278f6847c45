package e2e

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
)

// K's machine freezes, K is started on another, and the old one thaws.
func TestOneProcessOfAConnectorPrevailsOverItsThawedTwin(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(lonePair) {})
	t.check(t.net.Signal("K", syscall.SIGSTOP))
	moved := t.movedSettings("K")
	t.start("relay connector "+moved, "starting")
	t.run("relay admin wait " + moved)
	t.check(t.net.Signal("K", syscall.SIGCONT))

	staysReady := func(file string) bool {
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			if status, _ := t.try("relay admin status " + file); !containsAll(status, []string{`"ready": true`}) {
				return false
			}
		}
		return true
	}
	for began := time.Now(); !staysReady(moved) && !staysReady(t.file); {
		if time.Since(began) > 20*time.Second {
			t.Fatal("each process goes on taking the other's links")
		}
	}
}

// movedSettings are those of a node on a new machine, which the directory does not name.
func (t lonePair) movedSettings(name string) string {
	old, err := t.net.Config(name)
	t.check(err)
	moved, port := t.net.Path(name, "moved.toml"), loopback.Block(t)
	t.run("cp " + t.net.Path(name, local.ConfigFile) + " " + moved)
	t.rewrite(moved, "data = 'data'", "data = 'moved'")
	t.rewrite(moved, old.Listen, fmt.Sprint("127.0.0.1:", port))
	t.rewrite(moved, old.Admin.Listen, fmt.Sprint("127.0.0.1:", port+1))
	return moved
}

func (t lonePair) paysAll(modes ...client.Mode) {
	t.Helper()
	for i := range 10 {
		order := client.Order{Key: rand.Text(), Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 10, Mode: modes[i%len(modes)], Deadline: time.Now().Add(patience)}
		_, err := t.sender.Pay(t.Context(), order)
		t.check(err)
		if p, err := t.sender.Wait(t.Context(), order.Sender, order.Key); err != nil || p.State != client.Paid {
			t.Fatalf("order %d is %s: %v", i, p.State, err)
		}
	}
}

func TestOfTwoProcessesOnlyTheOneThatTheDirectoryNamesServes(test *testing.T) {
	slow.Test(test)
	for role, name := range map[string]string{"connector": "K", "notary": "N0"} {
		test.Run("the named "+role+" thaws", func(test *testing.T) { thawBesideTwin(test, role, name, true) })
		test.Run("the other "+role+" thaws", func(test *testing.T) { thawBesideTwin(test, role, name, false) })
	}
}

func thawBesideTwin(test *testing.T, role, name string, namedThaws bool) {
	t := newLonePair(test, func(t lonePair) {
		t.rewrite(t.net.Path("B/wallet", local.ConfigFile), "auto_accept = false", "auto_accept = true")
	})
	t.paysAll(client.Atomic)
	named, other := t.net.Path(name, local.ConfigFile), t.movedSettings(name)
	t.check(t.net.Signal(name, syscall.SIGSTOP))
	if !namedThaws {
		t.net.Kill(name)
	}
	twin := t.start("relay "+role+" "+other, "starting")
	defer twin.cmd.Process.Signal(syscall.SIGCONT) // Or it could not be stopped.
	t.run("relay admin wait " + other)
	if namedThaws {
		t.check(t.net.Signal(name, syscall.SIGCONT))
	} else {
		t.check(twin.cmd.Process.Signal(syscall.SIGSTOP))
		t.check(t.net.Start(name))
		t.run("relay admin wait " + named)
		t.check(twin.cmd.Process.Signal(syscall.SIGCONT))
	}
	t.await("relay admin status "+other, "stands aside: stop one of the two for good")
	t.run("relay admin wait " + named)

	// The committee now needs this member's votes.
	t.net.Kill("N3")
	height := func(file string) (sum uint64) {
		var status admin.Status
		t.tryRead("relay admin status "+file, &status)
		for _, seat := range status.Notary.Seats {
			if sum += seat.Height; seat.Halted || len(seat.Forked) > 0 {
				t.Errorf("what the two have signed has forked the log: %+v", seat)
			}
		}
		return sum
	}
	t.paysAll(client.Atomic, client.Universal)
	if role == "notary" {
		stood := height(other)
		t.paysAll(client.Atomic)
		if now := height(other); now != stood || now >= height(named) {
			t.Errorf("the process that stands aside has followed the log from %d to %d", stood, now)
		}
		time.Sleep(2 * time.Second)
		rested := height(named)
		if time.Sleep(2 * time.Second); height(named) != rested {
			t.Error("the two go on taking the seat from each other")
		}
	}

	// Neither has exited, so it does not matter which is lost.
	t.check(t.net.Start("N3"))
	t.check(t.net.Signal(name, syscall.SIGSTOP))
	t.await("relay admin status "+other, `"ready": true`)
}
