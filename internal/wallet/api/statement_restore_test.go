package api_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	home "example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// firstPageOnly is a replica that never hears a request for a later page of A:1's history.
type firstPageOnly struct {
	node.Core
	pages *atomic.Int64
}

func (c firstPageOnly) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if h, ok := m.Body.(*protocol.History); ok && h.Account == "1" && h.Limit > 1 && c.pages.Add(1) > 1 {
			return
		}
	}
	c.Core.Step(now, from, input)
}

func TestAStatementDoesNotGoOnAcrossARestore(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	n := pocket.New(t, local.Options{})
	var pages atomic.Int64
	backup := n.Backup("A/0")
	n.Restart("A/0", func(one *pocket.Node) { one.Wrap = func(c node.Core) node.Core { return firstPageOnly{c, &pages} } })
	refuse(n, "lost", home.PageSize+10)

	var text strings.Builder
	wallet, ended := n.Wallet("A"), make(chan error, 1)
	go func() { ended <- wallet.Statement(t.Context(), "A:1", time.Time{}, time.Time{}, &text) }()
	n.Eventually("the second page to be asked for", func() bool { return pages.Load() > 1 })
	n.Restart("A/0", func(one *pocket.Node) {
		one.Wrap = nil
		n.Restore("A/0", backup)
	})
	if <-ended == nil {
		t.Errorf("%d lines that the ledger has lost pass for a whole statement", strings.Count(text.String(), "\n")-1)
	}
}
