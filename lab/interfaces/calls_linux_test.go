package interfaces

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/client"
)

const short = 1000

var long = flag.Int("payments", 100_000, "how many the long history has")

// measure reports a call's CPU time, and how many lines, events or records it answered with.
func measure(b *testing.B, name string, cpu func() time.Duration, call func() (items int)) {
	b.Run(name, func(b *testing.B) {
		items, before := 0, cpu()
		for b.Loop() {
			items += call()
		}
		b.ReportMetric((cpu()-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
		b.ReportMetric(float64(items)/float64(b.N), "items/op")
	})
}

type lineCount int

func (n *lineCount) Write(p []byte) (int, error) {
	*n += lineCount(bytes.Count(p, []byte("\n")))
	return len(p), nil
}

func lines(write func(io.Writer) error) int {
	var n lineCount
	check(write(&n))
	return int(n)
}

// BenchmarkCalls times the wallet's interfaces. An "early" period is that of the short history, and a "late" one has as many of the latest payments.
func BenchmarkCalls(b *testing.B) {
	n := newNetwork(b)
	app := newApp(b, n)
	n.writeWorkload("meridian", "meridian", 10, 1)
	n.run("relay", "init", "meridian/network.json", "--net", "large", "--first-port", "20000") // It is never started.
	var early time.Time
	for _, payments := range []int{short, *long} {
		inParallel(4, n.made/100, payments/100, func(int) { app.remit() })
		n.growTo(b, payments-short)
		late := time.Now()
		n.timeHooks(b, func() { n.growTo(b, payments) })
		if early.IsZero() {
			early = time.Now()
		}
		b.Run(fmt.Sprint(payments), func(b *testing.B) {
			n.timeReads(b, early, late)
			measure(b, "open-payments-list", n.cpu, func() int { return len(app.list()) })
			measure(b, "open-payments-remittance", n.cpu, func() int { app.remit(); return 1 })
		})
	}
}

// timeHooks reports how long after some payments their last webhook came, and how much more CPU their wallet took than the other, which has as many payments.
func (n *network) timeHooks(b *testing.B, pay func()) {
	drain := func() (last time.Time) {
		for count := int64(-1); time.Since(last) < time.Second || count < 0; time.Sleep(time.Millisecond) {
			if now := n.hooks.Load(); now != count {
				count, last = now, time.Now()
			}
		}
		return last
	}
	excess := func() time.Duration { return cpuOf(n.nodes["B.wallet"]) - cpuOf(n.nodes["A.wallet"]) }
	drain()
	hooks, cpu := n.hooks.Load(), excess()
	pay()
	paid := time.Now()
	lag := drain().Sub(paid)
	hooks, cpu = n.hooks.Load()-hooks, excess()-cpu
	b.Run(fmt.Sprint(n.made, "/webhooks"), func(b *testing.B) {
		b.ReportMetric(float64(lag), "ns/op")
		b.ReportMetric(cpu.Seconds()*1000, "cpu-ms/op")
		b.ReportMetric(float64(hooks), "items/op")
	})
}

func (n *network) timeReads(b *testing.B, early, late time.Time) {
	ctx, wallet, never := b.Context(), n.wallets["A"], time.Time{}
	one := func(name string, call func()) { measure(b, name, n.cpu, func() int { call(); return 1 }) }
	one("quote", func() { must(wallet.Quote(ctx, client.Order{Sender: quiet, Receiver: "B:1", Amount: 10})) })
	one("balance", func() { must(wallet.Account(ctx, shop)) })
	one("old-receipt", func() { must(wallet.Receipt(ctx, quiet, "early-0")) })
	check(os.WriteFile(filepath.Join(n.dir, "receipt.json"), must(wallet.Receipt(ctx, quiet, "early-0")), 0o644))
	one("verify", func() { n.run("relay", "verify", "receipt.json") })
	one("verify-meridian", func() { n.run("relay", "verify", "receipt.json", "--directory", "large/directory.json") })

	history := func(name, account string) {
		measure(b, "history-"+name, n.cpu, func() int { return len(must(wallet.History(ctx, account, 0)).Events) })
	}
	history("shop", shop)
	history("quiet", quiet)

	statement := func(name, account string, from, until time.Time) {
		measure(b, "statement-"+name, n.cpu, func() int {
			return lines(func(to io.Writer) error { return wallet.Statement(ctx, account, from, until, to) })
		})
	}
	statement("quiet", quiet, never, never)
	statement("whole", shop, never, never)
	statement("early", shop, never, early)
	statement("late", shop, late, never)

	replay := func(name string, reader *client.Client, events int) {
		measure(b, "replay-"+name, n.cpu, func() int {
			stream := must(reader.Events(ctx, 0))
			defer stream.Close()
			for range events {
				must(stream.Next())
			}
			return events
		})
	}
	replay("quiet", client.New(n.urls["A"], must(wallet.Token(ctx, quiet))), 10)
	replay("whole", wallet, n.made)

	if n.command("relay", "export", "--help").Run() != nil {
		return // This version has no back office.
	}
	export := func(name string, p client.Period) {
		measure(b, "export-"+name, n.cpu, func() int { return lines(func(to io.Writer) error { return wallet.Export(ctx, p, to) }) })
	}
	export("whole", client.Period{})
	export("early", client.Period{Until: early})
	export("late", client.Period{From: late})
	measure(b, "accounts", n.cpu, func() int { return len(must(wallet.Accounts(ctx, "")).Accounts) })
	must(wallet.Withdraw(ctx, shop, client.Cash{Key: client.NewKey(), Amount: 1}))
	measure(b, "staff-audit", n.cpu, func() int { return len(must(wallet.Audit(ctx, 0)).Entries) })
}

// BenchmarkAudit times the check of a run's history.
func BenchmarkAudit(b *testing.B) {
	const rate = 500 // A second.
	f := newFolder(b)
	for _, seconds := range []int{2, 40} {
		out := fmt.Sprint(rate * seconds)
		judged := func(args ...string) { // A run may miss its marks on a busy machine, which is status 1.
			cmd := f.command("relay-lab", args...)
			if output, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode()&^1 != 0 {
				b.Fatalf("%s", output)
			}
		}
		f.writeWorkload("corridor", "workload"+out, rate, seconds)
		judged("bench", "workload"+out, "--out", out)
		measure(b, out, cpuOfCommands, func() int { judged("audit", out); return rate * seconds })
	}
}
