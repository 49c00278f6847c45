package operator_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/operator"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// openBook is another process's book of ledger A.
func openBook(n *pocket.Network) *operator.Book {
	c, err := n.Local.Config(local.Operator("A"))
	n.Check(err)
	book, err := operator.NewBook(operator.NewLine(c, c.Network.Ledger("A")))
	n.Check(err)
	return book
}

// A pager does something else before it reads on.
type pager struct {
	strings.Builder
	meanwhile func()
}

func (p *pager) Write(text []byte) (int, error) {
	p.meanwhile()
	return p.Builder.Write(text)
}

func TestAReportThatWaitsForItsReaderHoldsUpNoFreeze(t *testing.T) {
	n, ctx := pocket.New(t, local.Options{}), t.Context()
	const issues = 1200 // Enough for the report to read again after it has written.
	c, err := n.Local.Config(local.Operator("A"))
	n.Check(err)
	line := operator.NewLine(c, c.Network.Ledger("A"))
	release, err := line.Hold(ctx)
	n.Check(err)
	for range issues {
		reply, _, err := line.Ask(ctx, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, client.NewKey()), Payee: "1", Amount: 1})
		if n.Check(err); reply.Refusal != protocol.OK {
			t.Fatal(reply.Refusal)
		}
	}
	release()

	report, pauses := new(pager), 0
	report.meanwhile = func() {
		pauses++
		_, err := openBook(n).Freeze(ctx, client.FreezeOrder{Key: "order", Account: "A:1", Reason: "order 12"})
		n.Check(err)
	}
	n.Check(openBook(n).Statement(ctx, "A:1", time.Time{}, time.Time{}, report))
	var whole strings.Builder
	if n.Check(openBook(n).Statement(ctx, "A:1", time.Time{}, time.Time{}, &whole)); report.String() != whole.String() || pauses < 2 {
		t.Errorf("after %d pauses it has %d bytes of %d", pauses, report.Len(), whole.Len())
	}
}

// An endless replica says that every page of A:1's history is followed by another.
type endless struct {
	node.Core
	reading func()
}

func (c endless) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if h, ok := m.Body.(*protocol.History); ok && h.Account == "1" {
			c.reading()
			h.From, h.Limit = protocol.Present, 1
		}
	}
	c.Core.Step(now, from, input)
}

func TestALongReportHoldsUpNoFreeze(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	for range 2 {
		n.Operate("A", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, client.NewKey()), Payee: "1", Amount: 1})
	}
	begun, begin := context.WithCancel(t.Context())
	defer begin()
	n.Restart("A/0", func(r *pocket.Node) { r.Wrap = func(c node.Core) node.Core { return endless{c, begin} } })
	ctx, stop := context.WithCancel(t.Context())
	book, ended := openBook(n), make(chan error, 1)
	go func() { ended <- book.Statement(ctx, "A:1", time.Time{}, time.Time{}, io.Discard); begin() }()
	<-begun.Done()
	if _, err := openBook(n).Freeze(ctx, client.FreezeOrder{Key: "order", Account: "A:2", Reason: "order 12"}); err != nil || len(ended) > 0 {
		t.Errorf("the freeze gets %v, and %d reports have ended", err, len(ended))
	}
	stop()
	<-ended
}

func TestAShortDiskRefusesNoTrialBalance(t *testing.T) {
	bugs.Open(t, 5432, bugs.Always)
	n := pocket.New(t, local.Options{})
	n.RunShort("A")
	n.Check(openBook(n).TrialBalance(t.Context(), time.Now(), io.Discard))
}
