package notary_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// BenchmarkBatches offers a committee the batches of one busy wallet, as in corridor, or of many, as in meridian, on real disks and links.
// The CPU is that of the whole process, whose wallets only send what was signed beforehand, and whose ledgers only count.
func BenchmarkBatches(b *testing.B) {
	const seconds, gap = 6, protocol.LongestBeat
	for _, load := range []struct{ members, wallets, rate, dead int }{
		{4, 1, 8000, 0}, {4, 1, 8000, 1}, {4, 1, 40_000, 0}, {4, 1, 40_000, 1},
		{7, 32, 2800, 0}, {7, 32, 2800, 1}, {7, 32, 8000, 0}, {7, 32, 8000, 1}, {7, 32, 16_000, 0}, {7, 32, 30_000, 0}, {7, 32, 30_000, 1},
	} {
		b.Run(fmt.Sprintf("members=%d/rate=%d/dead=%d", load.members, load.rate, load.dead), func(b *testing.B) {
			c := newCluster(b, load.members)
			c.addLedgers(load.wallets)
			for i := range c.disks {
				c.disks[i], c.dirs[i] = vfs.Default, b.TempDir()
			}
			c.start(c.everyone()...)
			c.found()
			c.pay()
			c.kill(c.everyone()[:load.dead]...)

			size, rounds := int(float64(load.rate/load.wallets)*gap.Seconds()), int(seconds*time.Second/gap)
			offered := int64(size * rounds * load.wallets)
			var voted atomic.Int64
			paid := func() int64 { return voted.Load() / int64(min(load.wallets, 3)) }
			var feeders []*feeder
			for i := range load.wallets {
				hops := []string{fmt.Sprint("L", i), fmt.Sprint("L", (i+1)%load.wallets), fmt.Sprint("L", (i+7)%load.wallets)}
				feeders = append(feeders, &feeder{name: hops[0] + "/0", notaries: c.names, arrivals: size, voted: &voted},
					&feeder{name: hops[0] + "/wallet", notaries: c.names, batches: c.signBatches(rounds, size, gap, hops, load.dead == 0)})
			}
			for _, f := range feeders {
				f.wait = int(time.Second / gap)
				shell := node.NewShell(&config.Node{File: config.File{Name: f.name, Data: b.TempDir()}, Key: keyOf(f.name), Network: c.network}, node.Real())
				shell.TickEvery = gap
				go func() { _ = shell.Run(b.Context(), f) }()
			}
			time.Sleep(time.Second)
			began, cpu := time.Now(), cpuTime()
			for paid() < offered && time.Since(began) < (seconds+1)*time.Second {
				time.Sleep(10 * time.Millisecond)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(paid())/time.Since(began).Seconds(), "payments/s")
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(paid()), "cpu-µs/payment")
		})
	}
}

func (c *cluster) addLedgers(n int) {
	d := &config.Directory{Format: config.Format, Members: c.network.Members, Ledgers: []config.Ledger{{ID: "L"}}}
	for i := range n {
		id := fmt.Sprint("L", i)
		d.Ledgers = append(d.Ledgers, config.Ledger{ID: id})
		d.Members = append(d.Members,
			config.Member{Name: id + "/0", Role: config.Replica, Ledger: id, Key: keyOf(id + "/0").Public()},
			config.Member{Name: id + "/wallet", Role: config.Wallet, Ledger: id, Key: keyOf(id + "/wallet").Public()})
	}
	if c.network = d; d.Index() != nil {
		c.t.Fatal("the directory is not sound")
	}
}

func (c *cluster) signBatches(rounds, size int, gap time.Duration, hops []string, fast bool) (batches [][]*protocol.Submit) {
	terms := c.terms(in(time.Minute))
	for round := range rounds {
		responses := make([]protocol.Response, size)
		for i := range responses {
			terms.Deadline, terms.Details = terms.Deadline.Add(gap/time.Duration(size)), protocol.Digest("test", &terms.Details)
			responses[i] = protocol.Response{Terms: terms, Accept: true, Ledgers: hops}
		}
		batches = append(batches, nil)
		for some := range slices.Chunk(responses, protocol.MaxAnswers) {
			m := c.receiver.Submit(some...)
			m.Fast, m.Gather, m.Carrier = fast, fast, round*2/5%len(c.names)
			batches[round] = append(batches[round], m)
		}
	}
	return batches
}

// A feeder is a wallet that sends a batch at each tick, or a ledger that counts the payments which the last member has voted on.
type feeder struct {
	out      node.Outbox
	name     string
	notaries []string
	wait     int // Ticks, for its links to be made.

	batches [][]*protocol.Submit

	arrivals int
	voted    *atomic.Int64
}

func (f *feeder) Step(_ protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.Votes:
		if !m.Gathered && from == f.notaries[len(f.notaries)-1] {
			f.voted.Add(int64(len(m.Payments)))
		}
	case *protocol.Seals:
		for i := range m.Batches {
			f.voted.Add(int64(len(m.Batches[i].Lines)))
		}
	case node.Tick:
		f.wait--
		for _, name := range f.notaries {
			switch {
			case f.wait > 0:
				f.out.Send(name, &protocol.WatchVerdicts{})
			case len(f.batches) > 0:
				for _, m := range f.batches[0] {
					f.out.Send(name, m)
				}
			case f.arrivals > 0 && f.wait%2 == 0:
				f.out.Send(name, &protocol.Arrivals{Payments: 8 * f.arrivals, Held: 8 * f.arrivals})
			}
		}
		if f.wait <= 0 && len(f.batches) > 0 {
			f.batches[0], f.batches = nil, f.batches[1:]
		}
	}
}

func (f *feeder) Ready(protocol.Instant) node.Effects { return f.out.Take() }
