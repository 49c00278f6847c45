package notary_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The worst that a bug in the engine's journal could do: after a power cut, every member's engine
// has forgotten all that it decided, and they agree on a new log from the first block on.
func TestEnginesThatForgetTheirLogGiveNoSecondVerdict(t *testing.T) {
	slow.Test(t)
	c := newCluster(t, 4)
	c.start(0, 1, 2, 3)
	c.found()
	c.kill(3) // So that the log decides.
	terms := c.terms(in(3 * time.Second))
	c.expect(terms, true, c.submit(terms, true), 0, 1, 2)
	c.kill(0, 1, 2)

	id := c.committee.ID()
	for i := range c.names {
		disk, err := store.Open(c.disks[i], "/data/store", func(error) {})
		if err != nil {
			t.Fatal(err)
		}
		forget := func(table store.Table, numbers ...uint64) { disk.Write(store.Change{Key: table.Key(id, numbers...)}) }
		forget(store.Ends)
		forget(store.LastSigned)
		forget(store.Journal)
		for n := range uint64(256) {
			forget(store.Blocks, n)
			forget(store.Journal, n)
		}
		if err := disk.Sync(); err != nil {
			t.Fatal(err)
		}
		disk.Close()
	}

	var halted [4]atomic.Bool
	c.world = func(i int, w *node.World) {
		w.Wrap = func(core node.Core) node.Core {
			return spy{core, func(any) { halted[i].Store(core.(*notary.Notary).Status().Seats[0].Halted) }}
		}
	}
	c.start(0, 1, 2, 3)
	// The cluster fails the test if it hears an abort.
	over := terms.Deadline.Add(2 * time.Second)
	c.until("the alarm", func() { c.send(ask(terms), 0, 1, 2, 3) }, func() bool {
		return protocol.InstantOf(time.Now()) > over && halted[0].Load() && halted[1].Load() && halted[2].Load()
	})

	// Those that halted still answer for what they had filed.
	c.expect(terms, true, ask(terms), 0, 1, 2, 3)
}
