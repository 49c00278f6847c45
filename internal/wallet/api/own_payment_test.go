package api_test

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/pocket"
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

	wallet := *n.Nodes["A/wallet"].Config
	draft, err := config.Safe(filepath.Join(n.Local.Dir, local.SafeFolder)).Open("A/wallet", wallet.Network.Signed.Firm("A/wallet").Entry)
	n.Check(err)
	wallet.Inherited = wallet.RowKeys() // As from "relay keygen --replace".
	wallet.Key, wallet.Keys = config.NewKey(), nil
	draft.Change("A/wallet", wallet.Key, protocol.InstantOf(time.Now()), 0)
	register, err := wallet.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Editor)
	n.Check(err)
	for _, reading := range []string{"first", "with its record"} {
		n.Restart("A/wallet", func(w *pocket.Node) {
			w.Config = wallet.With(register)
			earlier.Store(false)
		})
		if now := statement(); now != before {
			t.Errorf("read %s, A:2's statement is\n%sIt was\n%s", reading, now, before)
		}
	}
}
