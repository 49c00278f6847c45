package notary_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/bugs"
)

// A notary that a full disk has stopped is started again, as its supervisor would, before anyone has made room. It must stop
// again with the error. The control starts it with room, and then asks it to stop.
func TestANotaryThatStartsOnAFullDiskStops(t *testing.T) {
	bugs.Open(t, 88, bugs.Always)
	for _, isFull := range []bool{false, true} {
		t.Run(fmt.Sprint("full=", isFull), func(t *testing.T) {
			c := newCluster(t, 4)
			c.start(c.everyone()...)
			c.found()
			c.pay()
			c.kill(1)

			var full atomic.Bool
			var refused atomic.Int64
			full.Store(isFull)
			w := node.Real()
			w.Disk = errorfs.Wrap(c.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
					refused.Add(1)
					return syscall.ENOSPC
				}
				return nil
			}))
			settings := c.config(c.names[1])
			settings.Data = c.dirs[1]
			ctx, terminate := context.WithCancel(context.Background())
			defer terminate()
			defer full.Store(false) // So that it does not spin beside other tests.
			stopped := make(chan error, 1)
			go func() { stopped <- notary.Run(ctx, settings, w) }()

			select {
			case err := <-stopped:
				if !isFull || err == nil {
					t.Errorf("it stopped with %v", err)
				}
				return
			case <-time.After(5 * time.Second):
				if isFull {
					t.Errorf("after 5 s and %d failed writes, it has not stopped", refused.Load())
				}
			}
			terminate()
			select {
			case <-stopped:
			case <-time.After(5 * time.Second):
				t.Error("it does not stop when it is asked to, as by SIGTERM")
			}
		})
	}
}
