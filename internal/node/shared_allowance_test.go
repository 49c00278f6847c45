package node_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A claimer sends its partner a claim at each tick, if it has a partner, and notes when claims come.
type claimer struct {
	partner string
	out     node.Outbox

	mu   sync.Mutex
	came []time.Time
}

func (c *claimer) Step(_ protocol.Instant, _ string, input any) {
	switch input.(type) {
	case node.Tick:
		if c.partner != "" {
			c.out.Send(c.partner, &protocol.Request{Body: &protocol.Claim{Escrow: protocol.EscrowID{1}, Signature: protocol.Signature{1}}})
		}
	case *protocol.Request:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.came = append(c.came, time.Now())
	}
}

func (c *claimer) Ready(protocol.Instant) node.Effects { return c.out.Take() }

// longestSilence is the longest time without a claim between two moments.
func (c *claimer) longestSilence(from, to time.Time) (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, at := range append(slices.Clone(c.came), to) {
		if at.After(from) && !at.After(to) {
			longest, from = max(longest, at.Sub(from)), at
		}
	}
	return longest
}

// The connector C is cut off from L/0, and goes round by another of L's replicas. H is another ledger, with which it need have no business.
func TestOneLedgerCannotStopTheDetoursToAnother(t *testing.T) {
	slow.Timed(t)
	floods := map[string]wire.Value{"control, it floods C with echoes": &protocol.Echo{Number: 1}, "it floods C with relayed Seeks": nil}
	for name, flood := range floods {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			key := func(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }
			listen := func() net.Listener {
				l, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				return l
			}
			void := listen() // It takes connections, and says nothing.
			defer void.Close()
			var members []config.Member
			for _, name := range []string{"C", "L/0", "L/1", "L/2", "H/0", "H/1", "H/2"} {
				l := listen()
				m := config.Member{Name: name, Role: config.Replica, Ledger: name[:1], Key: key(name).Public(), Address: l.Addr().String()}
				if l.Close(); name == "C" {
					m.Role, m.Ledger = config.Connector, ""
				}
				members = append(members, m)
			}
			directory := func(cutOffFrom string) *config.Directory {
				d := &config.Directory{Ledgers: []config.Ledger{{ID: "L"}, {ID: "H"}}, Members: slices.Clone(members)}
				if err := d.Index(); err != nil {
					t.Fatal(err)
				}
				if m := d.Member(cutOffFrom); m != nil {
					m.Address = void.Addr().String()
				}
				return d
			}
			cores := map[string]*claimer{"C": {partner: "L/0"}, "L/0": {}, "L/1": {}, "L/2": {}}
			for _, m := range members[:4] {
				c := &config.Node{File: config.File{Name: m.Name, Listen: m.Address}, Key: key(m.Name), Network: directory(map[string]string{"C": "L/0", "L/0": "C"}[m.Name])}
				shell := node.NewShell(c, node.Real())
				shell.TickEvery = 100 * time.Millisecond
				running.Go(func() { _ = shell.Run(ctx, cores[m.Name]) })
			}
			time.Sleep(3 * time.Second)
			if now := time.Now(); cores["L/0"].longestSilence(now.Add(-time.Second), now) > 500*time.Millisecond {
				t.Fatal("set-up: the detour has yet to work")
			}

			if flood == nil {
				flood = &protocol.Relayed{From: key("H/0").Public(), To: key("C").Public(), Message: wire.EncodeMessage(&protocol.Seek{Number: 1})}
			}
			for _, name := range []string{"H/1", "H/2"} {
				mesh, err := link.New(ctx, key(name), directory(""))
				if err != nil {
					t.Fatal(err)
				}
				running.Go(func() {
					for ticks := time.Tick(2 * time.Millisecond); ctx.Err() == nil; mesh.Flush() {
						select {
						case e := <-mesh.Events():
							mesh.Handle(e, func(string, any) {})
						case <-ticks:
							for range 500 {
								mesh.Send("C", flood)
							}
						case <-ctx.Done():
						}
					}
				})
			}
			began := time.Now()
			time.Sleep(12 * time.Second)
			// A detour takes about a second to find, and the ordinary workloads' connectors have 4.8 s of their gap for it.
			if silence := cores["L/0"].longestSilence(began, time.Now()); silence > 2*time.Second {
				t.Errorf("none of C's claims reached L/0 for %v, though L's other replicas could talk to both", silence.Round(100*time.Millisecond))
			} else {
				t.Logf("the longest silence was %v", silence.Round(10*time.Millisecond))
			}
		})
	}
}
