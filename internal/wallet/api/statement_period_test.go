package api_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// pageCounter is a replica that counts the readings of A:1's history.
type pageCounter struct {
	node.Core
	pages *atomic.Int64
}

func (c pageCounter) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if h, ok := m.Body.(*protocol.History); ok && h.Account == "1" {
			c.pages.Add(1)
		}
	}
	c.Core.Step(now, from, input)
}

func statementLines(n *pocket.Network, from, until time.Time) []string {
	var text strings.Builder
	n.Check(n.Wallet("A").Statement(n.Context(), "A:1", from, until, &text))
	return slices.Collect(strings.Lines(text.String()))[1:]
}

// eachPeriod checks the statements of some short periods against the whole one, and calls read after each.
func eachPeriod(n *pocket.Network, lines int, read func()) {
	timeOf := func(line string) time.Time {
		text, _, _ := strings.Cut(line, ",")
		at, err := time.Parse(time.RFC3339Nano, text)
		n.Check(err)
		return at
	}
	all := statementLines(n, time.Time{}, time.Time{})
	if len(all) != lines {
		n.Fatalf("the whole statement has %d lines of %d", len(all), lines)
	}
	read()
	for i := 0; i < lines; i += lines/8 - 1 {
		from := timeOf(all[i])
		until := from.Add(time.Microsecond)
		want := slices.DeleteFunc(slices.Clone(all), func(line string) bool { return !timeOf(line).Equal(from) })
		if got := statementLines(n, from, until); !slices.Equal(got, want) {
			n.Errorf("the instant of line %d has %d lines of %d", i, len(got), len(want))
		}
		read()
	}
}

func TestAStatementReadsOnlyItsPeriod(t *testing.T) {
	n := pocket.New(t, local.Options{})
	var pages atomic.Int64
	n.Restart("A/0", func(one *pocket.Node) { one.Wrap = func(c node.Core) node.Core { return pageCounter{c, &pages} } })
	const batches, each = 20, 50
	for range batches {
		var batch client.Batch
		for range each {
			batch.Orders = append(batch.Orders, client.Order{Key: client.NewKey(), Sender: "A:1", Receiver: "nowhere:1", Amount: 1, MaxCost: 1})
		}
		n.Eventually("the ledger to have a batch", func() bool {
			result, err := n.Wallet("A").Batch(t.Context(), batch)
			return err == nil && len(result.Orders) == 0
		})
	}
	n.Eventually("every order to end", func() bool { return len(statementLines(n, time.Time{}, time.Time{})) == batches*each })
	pages.Store(0)
	var counts []int64
	eachPeriod(n, batches*each, func() { counts = append(counts, pages.Swap(0)) })
	if counts[0] < 6 || slices.Max(counts[1:]) > 2 { // One finds the start.
		t.Errorf("the whole statement read %d pages, and the short ones %d", counts[0], counts[1:])
	}
}

func TestEachPeriodIsWholeAfterTheLedgersTimeIsPutBack(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	const each = 80
	for i, ahead := range []time.Duration{0, 365 * 24 * time.Hour, 0} {
		n.Restart("A/wallet", func(w *pocket.Node) {
			n.Stop("A/0")
			w.Ahead.Store(int64(ahead))
			n.Nodes["A/0"].Ahead.Store(int64(ahead))
			n.Nodes["A/0"].Flags.ClockIsRight = true
			n.Start("A/0")
		})
		refuse(n, strings.Repeat("k", i+1), each)
	}
	n.Restart("A/0", func(one *pocket.Node) { one.Flags.ClockIsRight = false })
	eachPeriod(n, 3*each, func() {})
}
