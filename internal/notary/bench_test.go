package notary_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/protocol"
)

// BenchmarkCommittee offers a committee of seven a steady load for five seconds,
// on real disks. The CPU is that of the whole process, the one client included.
func BenchmarkCommittee(b *testing.B) {
	for _, load := range []struct{ rate, dead, lapsing int }{
		{rate: 1}, {rate: 20}, {rate: 556}, {rate: 5556},
		{rate: 556, dead: 1}, {rate: 556, dead: 2}, {rate: 5556, dead: 2}, {rate: 556, lapsing: 20_000},
	} {
		b.Run(fmt.Sprintf("rate=%d/dead=%d/lapsing=%d", load.rate, load.dead, load.lapsing), func(b *testing.B) {
			c := newCluster(b, 7)
			for i := range c.disks {
				c.disks[i], c.dirs[i] = vfs.Default, b.TempDir()
			}
			c.start(c.everyone()...)
			time.Sleep(time.Second) // For them to start listening.
			began := time.Now()
			c.found()
			b.ReportMetric(time.Since(began).Seconds()*1000, "founding-ms")
			c.pay()
			c.kill(c.everyone()[:load.dead]...)
			c.offer(b, load.rate, load.lapsing)
		})
	}
}

// offer submits payments as wallets do, and has others lapse in the course of one second.
func (c *cluster) offer(b *testing.B, rate, lapsing int) {
	const seconds = 5
	submits := make([]*protocol.Submit, rate*seconds)
	for i := range submits {
		submits[i] = c.submit(c.terms(in(time.Minute)), true)
	}
	var (
		prompt, lapsed []time.Duration
		started        = map[protocol.PaymentID]time.Time{}
		unanswered     []protocol.Terms
		start, cpu     = time.Now(), cpuTime()
	)
	for i := range lapsing {
		deadline := start.Add(time.Second + time.Second*time.Duration(i)/time.Duration(lapsing))
		unanswered = append(unanswered, c.terms(protocol.InstantOf(deadline)))
		started[unanswered[i].ID()] = deadline
	}
	c.arrived = func(id protocol.PaymentID) {
		if c.verdicts[id] {
			prompt = append(prompt, time.Since(started[id]))
		} else {
			lapsed = append(lapsed, time.Since(started[id]))
		}
	}
	for sent, repeated := 0, 0; len(prompt)+len(lapsed) < len(submits)+lapsing; {
		offered := func(ago time.Duration) int {
			return min(len(submits), int((time.Since(start)-ago).Seconds()*float64(rate)))
		}
		for due := offered(0); sent < due; sent++ {
			started[submits[sent].Terms.ID()] = time.Now()
			for i, name := range c.names {
				c.mesh.Send(name, submits[sent], i > 0)
			}
		}
		for due := offered(500 * time.Millisecond); repeated < due; repeated++ {
			if !c.verdicts[submits[repeated].Terms.ID()] {
				c.send(submits[repeated], c.everyone()...)
			}
		}
		for len(unanswered) >= 100 && unanswered[99].Deadline < in(0) {
			c.send(ask(unanswered[:100]...), c.everyone()...)
			unanswered = unanswered[100:]
		}
		c.listen(min(time.Second/time.Duration(rate)+time.Millisecond, 10*time.Millisecond), func() bool { return false })
		if time.Since(start) > 6*seconds*time.Second {
			b.Fatalf("only %d and %d verdicts", len(prompt), len(lapsed))
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((cpuTime()-cpu).Seconds()*1000/float64(len(submits)+lapsing), "cpu-ms/payment")
	for name, times := range map[string][]time.Duration{"": prompt, "lapsed-": lapsed} {
		if slices.Sort(times); len(times) > 0 {
			b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"p50-ms")
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, name+"p99-ms")
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for this process.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIdle is what seven members cost together with nothing to do.
func BenchmarkIdle(b *testing.B) {
	c := newCluster(b, 7)
	c.start(c.everyone()...)
	c.found()
	time.Sleep(time.Second)
	cpu := cpuTime()
	time.Sleep(5 * time.Second)
	b.ReportMetric((cpuTime()-cpu).Seconds()/5, "cores")
}
