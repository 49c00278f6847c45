package e2e

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// A notary's machine is replaced, with a new key. It is ready, everybody knows its entry, and payments go on for a while.
// They must have moved to a committee on which it can vote, so that the failure of one other notary stops none of them.
func TestPaymentsMoveToACommitteeWithAReplacedNotarysNewKey(t *testing.T) {
	slow.Test(t)
	for name, payments := range map[string]int{"payments go on meanwhile": 50, "the network is quiet meanwhile": 0} {
		t.Run(name, func(t *testing.T) { replaceANotaryAndLoseAnother(t, 0, payments) })
	}
}

// The same, after the notary has had as many keys as routine changes may give it.
func TestANotarysFifthKeyGetsASeat(t *testing.T) {
	slow.Test(t)
	replaceANotaryAndLoseAnother(t, 3, 0)
}

func replaceANotaryAndLoseAnother(test *testing.T, changes, payments int) {
	t := newTerminal(test)
	t.write("network.json", expelledMemberNetwork)
	t.run("relay init network.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	a, err := n.Client("A")
	t.check(err)
	pay := func(key string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		p, err := a.Pay(ctx, client.Order{Key: key, Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 2, Mode: client.Atomic, Deadline: time.Now().Add(15 * time.Second)})
		if err == nil {
			p, err = a.Wait(ctx, "A:1", key)
		}
		if err == nil && p.State != client.Paid {
			err = fmt.Errorf("it is %s: %v", p.State, p.Failure)
		}
		return err
	}
	t.check(pay("first"))

	const files = " --directory relay-net/directory.json --identities relay-net/identities"
	for i := range changes {
		t.run("relay keys change " + n.Path("N0", local.ConfigFile) + files + " >N0.json")
		t.run("relay directory add N0.json" + files)
		t.run("relay admin reload relay-net/nodes/*/node.toml")
		time.Sleep(4 * time.Second)
		t.check(pay(fmt.Sprint("changed-", i)))
	}
	n.Kill("N0")
	t.check(os.RemoveAll(n.Path("N0", "")))
	t.run("relay keygen notary N0 --replace --folder relay-net/nodes/N0 --address " + n.Directory.Member("N0").Address + files + " >N0.json")
	t.run("relay directory add N0.json" + files)
	t.check(n.Start("N0"))
	t.run("relay admin wait " + n.Path("N0", local.ConfigFile))
	t.run("relay admin reload relay-net/nodes/*/node.toml")
	for i := range 50 {
		if i < payments {
			t.check(pay(fmt.Sprint("meanwhile-", i)))
		}
		time.Sleep(200 * time.Millisecond)
	}

	n.Kill("N1")
	if err := pay("last"); err != nil {
		status, _ := t.try("relay admin status " + n.Path("N0", local.ConfigFile))
		t.Errorf("three notaries of four are up and ready, and a payment has not been made: %v. N0 says:\n%s", err, status)
	}
}
