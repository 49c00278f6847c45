package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// "All are safe to repeat", and a filled slot is answered with its escrow before any bound is looked at.
// The client repeats by itself whatever a broken link left unanswered.
func TestARepeatOfACommittedCommandIsNotRefusedAsOverLimit(t *testing.T) {
	bugs.Open(t, 77, bugs.Always)
	t.Parallel()
	for name, behind := range map[string]bool{"control, the payee keeps up": false, "the payee is behind": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0)
			c.trace = nil
			wallet, carol := c.up().member("wallet"), c.member("carol")
			carol.watch(protocol.Watch{After: protocol.Present}, nil)
			c.pass(time.Second)

			transfer := &protocol.Transfer{Slot: slot("1", "transfer"), Payee: "carol", Amount: 500}
			prepare := escrow(protocol.Universal, slot("1", "prepare"), "carol", c.now.Add(time.Hour))
			prepare.Route.Origin = ""
			wallet.ok(transfer)
			wallet.ok(prepare)

			// The payee is slow to read for a moment, while the same account pays it some more.
			if behind {
				carol.host.paused = c.now.Add(8 * time.Second)
			}
			for i := range 500 {
				p := escrow(protocol.Universal, slot("1", i), "carol", c.now.Add(time.Hour))
				p.Route = protocol.Route{Letters: slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)}
				wallet.ask(p)
			}

			for _, command := range []wire.Value{transfer, prepare} {
				if r := wallet.ask(command); r.Refusal != protocol.OK || r.Body == nil {
					t.Errorf("a %T that has committed is repeated, and the answer is %q with the body %v", command, r.Refusal, r.Body)
				}
			}
			c.wantBalance("carol", opening+500, 0)
		})
	}
}
