package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/protocol"
)

// The balancer is the guide's: it asks five times a second, and allows a second for each answer.
func TestReadinessFollowsTheLedgersBounds(t *testing.T) {
	for _, b := range []protocol.Bounds{
		{Message: 250 * time.Millisecond, Commit: 500 * time.Millisecond, Failover: 1500 * time.Millisecond},
		{Message: time.Second, Commit: 2 * time.Second, Failover: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r readiness
			var takes atomic.Int64
			limit, command := checkTime(b), 2*b.Message+b.Commit
			ready := func() bool {
				time.Sleep(200 * time.Millisecond)
				began := time.Now()
				serves := r.serves(t.Context(), limit, func() bool {
					took := time.Duration(takes.Load())
					time.Sleep(min(took, limit))
					return took <= limit
				})
				return serves && time.Since(began) < time.Second
			}
			for _, took := range []time.Duration{0, 2 * command, command + b.Failover} {
				takes.Store(int64(took))
				for range 50 {
					if !ready() {
						t.Fatalf("with the bounds %v, a check of %v fails", b, took)
					}
				}
			}
			takes.Store(int64(time.Hour))
			for cut := time.Now(); ready(); {
				if time.Since(cut) > 2*limit+time.Second {
					t.Fatal("it is still ready, long after it was cut off")
				}
			}
			for range 50 {
				if ready() {
					t.Fatal("it is ready again, and still cut off")
				}
			}
			takes.Store(0)
			if !ready() {
				t.Fatal("it is unready, though the ledger answers")
			}
			time.Sleep(limit)
			if takes.Store(int64(time.Hour)); r.serves(t.Context(), limit, func() bool { time.Sleep(limit); return false }) {
				t.Error("it goes by an old finding")
			}
		})
	}
}
