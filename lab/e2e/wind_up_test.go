package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// Two members of four are down when a receiver accepts, so the log cannot decide. Each operator then winds the committee up,
// before it has a quorum again. One of them has lost its disk meanwhile.
func TestOperatorsWindUpACommitteeAndFoundAnother(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("network.json", expelledMemberNetwork)
	t.run("relay init network.json --auto-accept=false")
	n := t.network()
	t.check(n.Up(t.Context()))
	t.run("relay admin wait relay-net/nodes/N?/node.toml")
	a, err := n.Client("A")
	t.check(err)
	b, err := n.Client("B")
	t.check(err)
	settings := func(notary string) string { return " relay-net/nodes/" + notary + "/node.toml" }

	due := time.Now().Add(10 * time.Second)
	for _, key := range []string{"accepted", "unanswered"} {
		_, err := a.Pay(t.Context(), client.Order{Key: key, Memo: key, Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 101, Mode: client.Atomic, Deadline: due})
		t.check(err)
	}
	var offers []client.Payment
	t.eventually("two offers", func() bool { offers, _ = b.Offers(t.Context()); return len(offers) == 2 })
	n.Kill("N2")
	n.Kill("N3")
	t.check(os.RemoveAll(n.Path("N3", local.DataFolder)))
	for _, offer := range offers {
		if offer.Memo == "accepted" {
			t.check(b.Accept(t.Context(), offer.ID))
		}
	}
	time.Sleep(time.Until(due))

	windUp := "relay admin wind-up $(relay admin status" + settings("N0") + ` | awk -F'"' '/"committee"/ { print $4; exit }')` // As in the guide.
	t.expect(2, "relay admin wind-up 1234"+settings("N0"), "whole ID")
	t.expect(1, "relay admin wind-up "+strings.Repeat("0", 64)+settings("N0"), "no seat")
	t.run(windUp+settings("N0"), "wound up")
	t.run(windUp+settings("N1"), "wound up")
	t.await("relay admin status"+settings("N0"), "it needs the word of N2, N3")
	n.Kill("N0")
	for _, notary := range []string{"N0", "N2", "N3"} {
		t.check(n.Start(notary))
	}
	t.await(windUp+settings("N2"), "wound up")
	t.await(windUp+settings("N3"), "wound up")

	t.eventually("both payments to end", func() bool {
		sender, err := a.Account(t.Context(), "A:1")
		receiver, err2 := b.Account(t.Context(), "B:1")
		return err == nil && err2 == nil && sender.Held == 0 && sender.Available == 899 && receiver.Available == 1100
	})
	t.run("relay admin wait relay-net/nodes/N?/node.toml")

	const offline = " --directory relay-net/directory.json --identities relay-net/identities"
	t.run("relay keys change" + settings("N0") + offline + " >entry.json && relay directory add entry.json" + offline)
	t.run("relay admin reload" + settings("N0"))
	t.run("relay auto-accept B:1 on")
	t.await("relay pay A:1 B:1 10 --mode atomic --deadline 3s", "Paid.")
}
