package api_test

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// recordless is a ledger that voids some other slot than it is asked to, and so has no records, as under an earlier release.
type recordless struct {
	node.Core
	on *atomic.Bool
}

func (r recordless) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok && r.on.Load() {
		if void, ok := m.Body.(*protocol.Void); ok {
			void.Key[0]++
			void.Note = nil
		}
		if filing, ok := m.Body.(*protocol.Receive); ok {
			filing.Records = nil
		}
	}
	r.Core.Step(now, from, input)
}

func TestAStatementKeepsAnUnrecordedPaymentBetweenCustomersWhenItsKeyIsLost(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	var earlier atomic.Bool
	earlier.Store(true)
	n.Restart("A/0", func(l *pocket.Node) { l.Wrap = func(c node.Core) node.Core { return recordless{c, &earlier} } })
	pay(n, "invoice 17", "A:1", "A:2", 500)
	statement := func() string {
		var text strings.Builder
		n.Check(n.Wallet("A").Statement(t.Context(), "A:2", time.Time{}, time.Time{}, &text))
		return text.String()
	}
	before := statement()
	if !strings.Contains(before, "invoice 17") {
		t.Fatal(before)
	}

	replaced := replaceKey(n, "A/wallet")
	for _, reading := range []string{"first", "with its record"} {
		n.Restart("A/wallet", func(w *pocket.Node) {
			w.Config = replaced
			earlier.Store(false)
		})
		if now := statement(); now != before {
			t.Errorf("read %s, A:2's statement is\n%sIt was\n%s", reading, now, before)
		}
	}
}

// replaceKey returns the configuration of a wallet that has lost its key file.
func replaceKey(n *pocket.Network, name string) *config.Node {
	wallet := *n.Nodes[name].Config
	draft, err := config.Safe(filepath.Join(n.Local.Dir, local.SafeFolder)).Open(name, wallet.Network.Signed.Firm(name).Entry)
	n.Check(err)
	wallet.Inherited = wallet.RowKeys() // As from "relay keygen --replace".
	wallet.Key, wallet.Keys = config.NewKey(), nil
	draft.Change(name, wallet.Key, protocol.InstantOf(time.Now()), 0)
	register, err := wallet.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Editor)
	n.Check(err)
	return wallet.With(register)
}

// senderAfterALostKey is whom a payment from A:1 is then said to be from.
func senderAfterALostKey(t *testing.T) string {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "invoice 17", "A:1", "B:2", 500)
	paid, err := n.Wallet("A").Wait(t.Context(), "A:1", "invoice 17")
	if n.Check(err); paid.State != client.Paid {
		t.Fatalf("set-up: %v", paid.Failure)
	}
	var received client.Payment
	read := func() bool { received, err = n.Wallet("B").Received(t.Context(), "B:2", paid.ID); return err == nil }
	n.Eventually("the payment", read)
	replaced := replaceKey(n, "B/wallet")
	n.Restart("B/wallet", func(w *pocket.Node) { w.Config = replaced })
	n.Eventually("the payment", read)
	return received.Sender
}

func TestAWalletThatHasLostItsKeyNamesNoWrongSender(t *testing.T) {
	if sender := senderAfterALostKey(t); sender != "" && sender != "A:1" {
		t.Errorf("it is said to be from %q", sender)
	}
}

func TestAWalletThatHasLostItsKeyStillKnowsItsSenders(t *testing.T) {
	if sender := senderAfterALostKey(t); sender != "A:1" {
		t.Errorf("it is said to be from %q", sender)
	}
}
