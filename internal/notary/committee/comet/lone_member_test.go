package comet

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A syncSpy is a disk that does something at each sync.
type syncSpy struct {
	*memstore.Store
	synced func()
}

func (s syncSpy) Sync() error {
	defer s.synced()
	return s.Store.Sync()
}

// runAlone runs the log of a committee of one until it has delivered an entry, and returns what it panicked with, if anything.
func runAlone(t *testing.T, disk syncSpy) (panicked any) {
	key := protocol.KeyFromSeed([32]byte{1})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	l := New(Config{
		Committee: protocol.Committee{Members: firms.Members(key.Public())}, Key: key, Store: disk,
		Send: func(int, []byte) {}, Pruned: func() {}, Failed: func(err error) { t.Error(err) },
		Deliver: func(_ uint64, entries [][]byte) {
			if len(entries) > 0 {
				stop()
			}
		},
	})
	l.Offer(0, []byte("an entry"))
	defer func() { panicked = recover() }()
	if l.Run(ctx); ctx.Err() == context.DeadlineExceeded {
		t.Error("the entry was never delivered")
	}
	return nil
}

// The power fails just after the member has synced its prevote. When it comes back, its disk is slow, except in the control.
func TestACommitteeOfOneComesBackOnASlowDisk(t *testing.T) {
	slow.Test(t)
	for _, sync := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(fmt.Sprint("sync=", sync), func(t *testing.T) {
			var left []*memstore.Store // By a power cut at each sync: of the proposal, the prevote, and so on.
			disk := memstore.New()
			runAlone(t, syncSpy{disk, func() { left = append(left, disk.Synced()) }})
			if panicked := runAlone(t, syncSpy{left[1], func() { time.Sleep(sync) }}); panicked != nil {
				t.Errorf("the notary crashes: %v", panicked)
			}
		})
	}
}
