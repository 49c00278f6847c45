package api_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// What another firm does with its own entry must not change our customers' records.
func TestAReceiversStatementOutlastsTheSendersKeyChanges(t *testing.T) {
	bugs.Open(t, 52, bugs.Always)
	t.Run("control: fifteen changes", func(t *testing.T) { statementAfterKeyChanges(t, 15, false) })
	t.Run("sixteen changes", func(t *testing.T) { statementAfterKeyChanges(t, 16, false) })
	t.Run("one change that leaves out the old grants", func(t *testing.T) { statementAfterKeyChanges(t, 1, true) })
}

func statementAfterKeyChanges(t *testing.T, changes int, leaveOut bool) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "invoice 17", "A:1", "B:2", 500)
	statement := func() string {
		var text strings.Builder
		n.Check(n.Wallet("B").Statement(t.Context(), "B:2", time.Time{}, time.Time{}, &text))
		return text.String()
	}
	before := statement()
	if !strings.Contains(before, ",A:1,") || !strings.Contains(before, "invoice 17") {
		t.Fatal(before)
	}

	safe, sender := config.Safe(filepath.Join(n.Local.Dir, local.SafeFolder)), *n.Nodes["A/wallet"].Config
	register := sender.Network.Signed
	for range changes { // Each is what "relay keys change" and "relay directory add" do.
		draft, err := safe.Open("A/wallet", register.Firm("A/wallet").Entry)
		n.Check(err)
		if leaveOut {
			draft.Grants = nil
		}
		key := config.NewKey()
		draft.Change("A/wallet", key, protocol.InstantOf(time.Now()), 0)
		sender.Keys = append(sender.Held(), key)
		register, err = register.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Editor)
		if err != nil && leaveOut {
			t.Logf("the entry is refused, which is safe: %v", err)
			return
		}
		n.Check(err)
	}
	n.Restart("A/wallet", func(node *pocket.Node) { node.Config = sender.With(register) })
	pay(n, "later", "A:1", "B:3", 1) // So B's wallet has heard. It keeps running, and keeps its disk.
	if now := statement(); now != before {
		t.Errorf("B:2's statement is\n%sIt was\n%s", now, before)
	}
}
