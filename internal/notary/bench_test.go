package notary_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// BenchmarkCommittee offers a committee of seven a steady load for five seconds,
// on real disks. The CPU is that of the whole process, the one client included.
func BenchmarkCommittee(b *testing.B) {
	for _, load := range []struct {
		rate, dead, lapsing int
		far                 []string // Members that are 100 ms from the others.
	}{
		{rate: 1}, {rate: 20}, {rate: 556}, {rate: 5556},
		{rate: 556, dead: 1}, {rate: 556, dead: 2}, {rate: 5556, dead: 2}, {rate: 556, lapsing: 20_000},
		{rate: 556, far: []string{"n2", "n5"}}, {rate: 556, far: []string{"n0", "n2", "n5"}},
	} {
		b.Run(fmt.Sprintf("rate=%d/dead=%d/lapsing=%d/far=%d", load.rate, load.dead, load.lapsing, len(load.far)), func(b *testing.B) {
			c := newCluster(b, 7)
			for i := range c.disks {
				c.disks[i], c.dirs[i] = vfs.Default, b.TempDir()
			}
			c.world = func(member int, w *node.World) {
				w.Tap = func(peer string, conn net.Conn) net.Conn {
					if slices.Contains(load.far, peer) == slices.Contains(load.far, c.names[member]) {
						return conn
					}
					return delayed(b.Context(), conn, 100*time.Millisecond)
				}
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
	wallet, err := link.New(b.Context(), keyOf("wallet"), c.network)
	if err != nil {
		b.Fatal(err)
	}
	c.send(&protocol.Arrivals{Payments: len(submits), Held: len(submits)}, c.everyone()...)
	for sent, repeated := 0, 0; len(prompt)+len(lapsed) < len(submits)+lapsing; {
		offered := func(ago time.Duration) int {
			return min(len(submits), int((time.Since(start)-ago).Seconds()*float64(rate)))
		}
		for due := offered(0); sent < due; sent++ {
			started[idOf(submits[sent])] = time.Now()
			for _, name := range c.names {
				wallet.Send(name, submits[sent])
			}
		}
		for due := offered(500 * time.Millisecond); repeated < due; repeated++ {
			for i := 0; i < len(c.names) && !c.verdicts[idOf(submits[repeated])]; i++ {
				wallet.Send(c.names[i], submits[repeated])
			}
		}
		for len(wallet.Urgent()) > 0 {
			wallet.Handle(<-wallet.Urgent(), c.receive)
		}
		wallet.Flush()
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

type slowConn struct {
	net.Conn
	writes chan func()
	delay  time.Duration
}

func delayed(ctx context.Context, conn net.Conn, delay time.Duration) net.Conn {
	c := slowConn{conn, make(chan func(), 4096), delay}
	go func() {
		for {
			select {
			case write := <-c.writes:
				write()
			case <-ctx.Done():
				return
			}
		}
	}()
	return c
}

func (c slowConn) Write(data []byte) (int, error) {
	data, due := slices.Clone(data), time.Now().Add(c.delay)
	c.writes <- func() {
		time.Sleep(time.Until(due))
		_, _ = c.Conn.Write(data) // The reader will notice a failure.
	}
	return len(data), nil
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
