package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The notaries are back long before the deadline, and the receiver's wallet is not.
func TestAnAcceptanceIsNotConfirmedWhileItWaitsForItsLinks(test *testing.T) {
	slow.Test(test)
	t := newLonePair(test, func(lonePair) {})
	receiver, err := t.net.Client("B")
	t.check(err)
	order := client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 10, Mode: client.Atomic, Deadline: time.Now().Add(20 * time.Second)}
	_, err = t.sender.Pay(t.Context(), order)
	t.check(err)
	var offers []client.Payment
	t.eventually("the offer", func() bool { offers, _ = receiver.Offers(t.Context()); return len(offers) == 1 })
	notaries := []string{"N0", "N1", "N2", "N3"}
	for _, name := range notaries {
		t.net.Kill(name)
	}
	patient, stop := context.WithTimeout(t.Context(), 3*time.Second) // The call waits for the notaries.
	defer stop()
	confirmed := receiver.Accept(patient, offers[0].ID) == nil
	if confirmed {
		t.net.Kill("B/wallet")
	}
	for _, name := range notaries {
		t.check(t.net.Start(name))
	}
	t.run("relay admin wait relay-net/nodes/N?/node.toml")
	if !confirmed {
		// The wallet has gone on sending it, so the offer may have ended.
		if refusal, _ := errors.AsType[*client.Error](receiver.Accept(t.Context(), offers[0].ID)); refusal != nil && refusal.Code != string(protocol.NotFound) {
			t.Fatal(refusal)
		}
		t.net.Kill("B/wallet")
	}
	left := time.Until(order.Deadline).Round(time.Second)
	if p, err := t.sender.Wait(t.Context(), order.Sender, order.Key); err != nil || p.State != client.Paid {
		t.Errorf("its acceptance was confirmed, the notaries were back with %v left, and it is %s (%v)", left, p.State, err)
	}
}

// The wallet has stopped, as it does once a thief's twin has deposed it.
func TestAReloadDoesNotPassWhileARevocationHasReachedNobody(test *testing.T) {
	bugs.Open(test, 7650, bugs.Always)
	const offline = " --directory relay-net/directory.json --identities relay-net/identities"
	t := newLonePair(test, func(lonePair) {})
	file := t.net.Path("A/wallet", local.ConfigFile)
	t.net.Kill("A/wallet")
	t.run("relay keys change " + file + " --stolen 24h" + offline + " >entry.json && relay directory add entry.json" + offline)
	if output, status := t.try("relay admin reload " + file); status == 0 && strings.Contains(output, "not running") {
		t.Errorf("no node has been told of the revocation, and the command exits with 0: %s", output)
	}
}

// Oslo installs the expulsion, and is in touch with accra. A revocation would spread within the time that this waits.
func TestAnExpelledFirmIsSoonOutAtEveryMember(test *testing.T) {
	bugs.Open(test, 6260, bugs.Always)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.run("cp directory.json before.json && relay directory remove lima")
	t.run("relay admin reload oslo/node.toml && cp before.json directory.json")
	lists := func(node string) bool {
		output, _ := t.try("relay directory --config " + node + "/node.toml")
		return strings.Contains(output, "lima")
	}
	if lists("oslo") {
		t.Fatal("set-up: oslo has not taken the expulsion")
	}
	for began := time.Now(); lists("accra"); time.Sleep(time.Second) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("accra still has the firm that was expelled as a member")
		}
	}
}

// The node has nothing to log, so it has not seen that its pipe is full.
func TestANodeThatCrashesEndsThoughItHasNotSeenItsLogStall(test *testing.T) {
	bugs.Open(test, 6300, bugs.Always)
	if runtime.GOOS != "linux" {
		test.Skip("only Linux has the guard")
	}
	t := newTerminal(test)
	t.write("pair.json", strings.ReplaceAll(pair, `"replicas": 3`, `"replicas": 1`))
	t.run("relay init pair.json")
	ledger := t.watch(t.network(), "kenya/0")
	from, to, err := os.Pipe()
	t.check(err)
	defer from.Close()
	defer to.Close()
	cmd := t.command("exec relay ledger " + ledger.config)
	cmd.Stderr = to
	t.check(cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	t.run("relay admin wait " + ledger.config)
	// The node's own descriptor must go on blocking, so the pipe is filled through another.
	filler, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", to.Fd()), os.O_WRONLY|syscall.O_NONBLOCK, 0)
	t.check(err)
	defer filler.Close()
	t.fill(filler)
	t.check(cmd.Process.Signal(syscall.SIGABRT))
	limit := time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() })
	if _ = cmd.Wait(); !limit.Stop() {
		t.Error("it has not ended 20 s after its crash")
	}
}
