package attacks_test

// Each case locks money in atomic payments that nobody answers, attacks for a bounded time, and
// reports how long after its deadline each refund was committed. docs/notary.md's bound for f = 1 is 0.9 s.

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const attackTime = 60 * time.Second

// An attack is called every 100 ms.
type attack func(round int, c *config.Node, committee protocol.CommitteeID, mesh *link.Mesh)

func TestVerdictsAreLate(t *testing.T) {
	slow.Timed(t)
	t.Run("control, one notary dead", func(t *testing.T) {
		late(t, "N3", 12*time.Second, func(int, *config.Node, protocol.CommitteeID, *link.Mesh) {})
	})

	// Two packets a second to each member (8 MB/s), each a list of four million empty consensus messages.
	t.Run("one faulty notary", func(t *testing.T) {
		const items = 4_000_000
		every := 5 // Rounds. Try EVERY=10 for half the rate.
		fmt.Sscan(os.Getenv("EVERY"), &every)
		data := append(binary.AppendUvarint([]byte{2, 0}, items), make([]byte, items)...)
		late(t, "N3", attackTime, func(round int, _ *config.Node, committee protocol.CommitteeID, mesh *link.Mesh) {
			for i := 0; i < 3 && round%every == 0; i++ {
				mesh.Send(fmt.Sprint("N", i), &notary.Packet{Within: notary.Within{Committee: committee}, Data: data})
			}
		})
	})

	// No notary is faulty. The monitor, a member that "has no rights", stays within its quota of 10,000 a second.
	t.Run("one member, within quota", func(t *testing.T) {
		late(t, "network/monitor", attackTime, func(round int, c *config.Node, committee protocol.CommitteeID, mesh *link.Mesh) {
			for i := range 4 { // Each notary is asked about different ones.
				ask := new(protocol.Ask)
				for j := range 1000 {
					ask.Payments = append(ask.Payments, protocol.Terms{Mode: protocol.Atomic, Committee: committee, Deadline: 1, Details: protocol.Digest("", &round, &i, &j)})
				}
				mesh.Send(fmt.Sprint("N", i), ask)
			}
		})
	})
}

func late(t *testing.T, attacker string, lasts time.Duration, act attack) {
	n := start(t, spec)
	ctx, a, b := t.Context(), must(n.Client("A")), must(n.Client("B"))
	committee := committeeOf(n, 4)
	must(0, b.SetAutoAccept(ctx, "B:2", true))

	began, deadlines := time.Now(), []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second, 40 * time.Second}
	deadlines = slices.DeleteFunc(deadlines, func(d time.Duration) bool { return d > lasts })
	for i, d := range deadlines {
		o := client.Order{Key: fmt.Sprint(i), Sender: "A:0", Receiver: "B:1", Amount: 100, MaxCost: 200, Mode: client.Atomic, Deadline: began.Add(d)}
		if p := must(a.Pay(ctx, o)); p.State != client.Pending {
			t.Fatal(p.State, p.Failure)
		}
	}
	time.Sleep(time.Second)
	if n.Directory.Is(attacker, config.Notary) {
		n.Kill(attacker)
	}
	var work sync.WaitGroup
	work.Go(func() {
		ctx, stop := context.WithTimeout(ctx, lasts)
		defer stop()
		c := must(n.Config(attacker))
		mesh := must(link.New(ctx, c.Key, c.Network))
		serve(ctx, mesh, ignore, 100*time.Millisecond, func(round int) { act(round, c, committee.ID(), mesh) })
	})
	work.Go(func() { // Meanwhile, payments that their receiver accepts at once.
		for i := 0; time.Since(began) < lasts-5*time.Second; i++ {
			time.Sleep(5 * time.Second)
			work.Go(func() {
				sent, o := time.Now(), client.Order{Key: fmt.Sprint("accepted ", i), Sender: "A:1", Receiver: "B:2", Amount: 100, MaxCost: 200, Mode: client.Atomic}
				must(a.Pay(ctx, o))
				p := must(a.Wait(ctx, o.Sender, o.Key))
				t.Logf("  an accepted payment sent at %2.0f s: %s after %.2f s %v", sent.Sub(began).Seconds(), p.State, time.Since(sent).Seconds(), p.Failure)
			})
		}
	})
	var worst time.Duration
	for i, d := range deadlines {
		must(a.Wait(ctx, "A:0", fmt.Sprint(i)))
		hop := must(a.Trace(ctx, "A:0", fmt.Sprint(i))).Hops[0]
		lateness := hop.SettledAt.Sub(began.Add(d))
		t.Logf("deadline at %v: %s %.2f s after it", d, hop.State, lateness.Seconds())
		worst = max(worst, lateness)
	}
	work.Wait()
	if worst > refundBound {
		t.Errorf("PROMISE 4 BROKEN: money stayed locked for %v past its deadline, in an attack of %v", worst, lasts)
	}
}
