package connector

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestTheOutgoingLedgerIsPromptedOnlyIfItMayHaveMissedAnAbort(t *testing.T) {
	for name, test := range map[string]struct {
		incoming []protocol.State
		heard    bool // By the outgoing ledger.
		within   time.Duration
		want     int
	}{
		"the incoming escrow is held":   {[]protocol.State{protocol.Prepared}, false, backingLag, 0},
		"both ledgers hear":             {[]protocol.State{protocol.Prepared, protocol.Refunded}, true, backingLag, 0},
		"only the incoming one hears":   {[]protocol.State{protocol.Prepared, protocol.Refunded, protocol.Refunded}, false, abortLag, 1},
		"no incoming escrow ever comes": {nil, false, backingLag, 1},
	} {
		d := earlyDesk(t)
		p := d.plan(100)
		out, in := d.sendLock(d.postbox.Attempt(p).Locks[0]), d.firstHop(p)
		for _, in.State = range test.incoming {
			d.show("A", in)
		}
		if test.heard {
			d.refund(*out)
		}
		d.requests, d.clock = nil, d.clock.Add(test.within)
		d.step("", nil)
		voids := slices.DeleteFunc(d.requests, func(r *protocol.Request) bool { _, void := r.Body.(*protocol.Void); return !void })
		if len(voids) != test.want {
			t.Errorf("%s: it sends %d voids", name, len(voids))
		}
	}
}
