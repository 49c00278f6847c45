package sim

import (
	"slices"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A reticent notary leaves some payments out of the verdicts that it sends.
type reticent struct {
	node.Core
	omits func(protocol.Leaf) bool
}

func (n reticent) Ready(now protocol.Instant) node.Effects {
	effects := n.Core.Ready(now)
	for i, e := range effects.Send {
		if m, ok := e.Message.(*protocol.Verdicts); ok {
			effects.Send[i].Message = &protocol.Verdicts{Seal: m.Seal, Leaves: slices.DeleteFunc(slices.Clone(m.Leaves), n.omits)}
		}
	}
	return effects
}

// A leader reads fastest from the notary that is furthest ahead. Here f of them have the quickest links to the ledgers,
// and tell only of the dust. The audit wants every honest payment refunded within 2 s. The seed has a committee of seven.
func TestNotariesThatLeaveOutAVerdictDelayNoRefundUnderDust(t *testing.T) {
	slow.Heavy(t)
	omitted := 0
	result := play(17, nil, func(p *plot) {
		f := p.awaitFlood()
		f.drawAttacks()
		f.bury()
		honest := func(leaf protocol.Leaf) bool {
			for _, o := range f.targets {
				if slices.ContainsFunc(o.slots, func(e *entry) bool { return e.payment != nil && e.payment.id == leaf.Payment }) {
					omitted++
					return true
				}
			}
			return false
		}
		committee := p.audit.committees[p.audit.committee()]
		for place, key := range committee.Identities() {
			m := p.named[p.directory.Identified(key).Name]
			if place < committee.F() {
				m.process.core = reticent{m.process.core, honest}
			} else {
				p.delay([]*machine{m}, p.all(config.Replica), 4*ms)
			}
		}
	})
	if result.Err != nil || omitted == 0 {
		t.Errorf("with %d verdicts left out: %v", omitted, result.Err)
	}
}
