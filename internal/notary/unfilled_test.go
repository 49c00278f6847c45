package notary_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// spoilManifest damages a stopped member's store so that it cannot be opened.
func (c *cluster) spoilManifest(member int) {
	names, _ := c.disks[member].List("/data/store")
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			if err := files.Replace(c.disks[member], "/data/store/"+name, []byte("not a manifest")); err != nil {
				c.t.Fatal(err)
			}
		}
	}
}

// A payment is executed, and then too many members lose their stores. A wallet asks for the
// committee again, and the receiver now declines. The cluster fails the test if it hears an abort.
func TestMembersThatHaveLostTheLogDoNotBeginItAgain(t *testing.T) {
	slow.Test(t)
	wipe := func(c *cluster, member int) { c.disks[member] = memdisk.New() }
	for name, test := range map[string]struct {
		lose    func(c *cluster, member int)
		members []int
		lagging bool // The last member was down when the payment was made.
	}{
		"all corrupt":           {(*cluster).spoilManifest, []int{0, 1, 2, 3}, false},
		"three wiped":           {wipe, []int{0, 1, 2}, false},
		"three wiped, one lags": {wipe, []int{0, 1, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			var seats [4]atomic.Pointer[notary.SeatStatus]
			c.world = func(i int, w *node.World) {
				seats[i].Store(new(notary.SeatStatus))
				w.Wrap = func(core node.Core) node.Core {
					return spy{core, func(any) {
						if status := core.(*notary.Notary).Status(); len(status.Seats) > 0 {
							seats[i].Store(&status.Seats[0])
						}
					}}
				}
			}
			all := func(are func(member int) bool) func() bool {
				return func() bool { return !slices.ContainsFunc(c.everyone(), func(i int) bool { return !are(i) }) }
			}
			c.start(c.everyone()...)
			c.found()
			c.until("everyone to keep the charter", func() {}, all(func(i int) bool {
				_, err := c.disks[i].Stat("/data/seat-" + c.committee.ID().String())
				return err == nil && seats[i].Load().CaughtUp
			}))
			stop := func(members ...int) {
				for _, i := range members {
					if err := c.stops[i](); err != nil {
						t.Fatal(err)
					}
				}
			}
			if test.lagging {
				stop(3)
			}
			paid := c.pay()
			stop(c.everyone()...)

			var kept []*memdisk.Disk
			for _, i := range test.members {
				kept = append(kept, c.disks[i].(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{}))
				test.lose(c, i)
			}
			for range 2 { // A restart must not make them forget.
				c.start(c.everyone()...)
				ctx, hangUp := context.WithCancel(t.Context())
				c.until("everyone to have its seat", func() {
					wallet, _ := link.New(ctx, keyOf("wallet"), c.network)
					for _, name := range c.names {
						wallet.Send(name, &protocol.Found{Committee: c.committee})
					}
					wallet.Flush()
				}, all(func(i int) bool { return seats[i].Load().Members != nil }))
				for range 4 {
					c.send(&protocol.WatchVerdicts{}, c.everyone()...)
					c.send(c.submit(paid, false), c.everyone()...)
					c.listen(200*time.Millisecond, func() bool { return false })
				}
				hangUp()
				for _, i := range test.members {
					if seat := seats[i].Load(); seat.CaughtUp {
						t.Fatalf("n%d serves, with the seat %+v", i, seat)
					}
				}
				stop(c.everyone()...)
			}

			c.disks[0], c.disks[1] = kept[0], kept[1]
			c.start(c.everyone()...)
			c.until("everyone to catch up", func() {}, all(func(i int) bool { return seats[i].Load().CaughtUp }))
			c.expect(paid, true, ask(paid), c.everyone()...)
		})
	}
}
