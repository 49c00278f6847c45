package cost_test

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/cost"
	"example.com/relay/lab/sim"
	"example.com/relay/lab/testkit/slow"
)

var lower = flag.String("lower", "", "lower the budgets of these roles, separated by commas, to what a payment costs now")

var modes = []client.Mode{client.Atomic, client.Universal}

func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

type item struct {
	name string
	each float64
}

func itemize(b *cost.Bill, payments int) []item {
	each := func(total uint64) float64 { return float64(total) / float64(payments) }
	return []item{
		{"allocations", each(b.Allocations)}, {"bytes-allocated", each(b.Allocated)},
		{"digests", each(b.Digests)}, {"signatures-checked", each(b.Signatures)},
		{"messages", each(b.Messages)}, {"socket-writes", each(b.Packets)}, {"bytes-sent", each(b.Sent)}, {"commands", each(b.Commands)},
	}
}

// A change in one role moves the others' batches a little, and maps grow at different moments in each run.
func within(each, budget float64) bool { return each <= budget*1.15+0.1 }

func TestEachRoleKeepsToItsBudget(t *testing.T) {
	if slow.Racing() {
		t.Skip("the race detector allocates, and empties pools")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Counting allocations stops every thread.
	const payments, seeds = 1000, 3                 // Some counts differ by a third from one seed to the next.
	costs := map[string][]item{}
	for _, mode := range modes {
		meter := cost.NewMeter(true)
		for seed := range uint64(seeds) {
			if err := sim.Meter(meter, 1+seed, mode, payments); err != nil {
				t.Fatal(err)
			}
		}
		for role, bill := range meter.Bills {
			for _, it := range itemize(bill, seeds*payments) {
				costs[string(role)] = append(costs[string(role)], item{fmt.Sprint(mode, "/", it.name), it.each})
			}
		}
	}
	for role, items := range costs {
		file := filepath.Join("testdata", role+".txt")
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		budgets := map[string]float64{}
		for line := range strings.Lines(string(text)) {
			var it item
			if _, err := fmt.Sscan(line, &it.name, &it.each); err != nil {
				t.Fatalf("%s: %q: %v", file, line, err)
			}
			budgets[it.name] = it.each
		}
		var lowered []byte
		for _, it := range items {
			budget := budgets[it.name]
			t.Logf("%-10s %-30s %10.1f of %10.1f", role, it.name, it.each, budget)
			if !within(it.each, budget) {
				t.Errorf("%s: %s is %.1f for a payment, and its budget is %.1f", role, it.name, it.each, budget)
			}
			lowered = fmt.Appendf(lowered, "%-30s %.1f\n", it.name, min(budget, it.each))
		}
		if strings.Contains(*lower, role) {
			if err := os.WriteFile(file, lowered, 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// BenchmarkPayment times the cores and their encoding, with no links or disks. Its ns/op includes the simulator, and means nothing.
func BenchmarkPayment(b *testing.B) {
	for _, mode := range modes {
		b.Run(string(mode), func(b *testing.B) {
			meter := cost.NewMeter(false)
			if err := sim.Meter(meter, 1, mode, b.N); err != nil {
				b.Fatal(err)
			}
			for role, bill := range meter.Bills {
				b.ReportMetric(float64(bill.Time.Microseconds())/float64(b.N), string(role)+"-µs")
			}
		})
	}
}
