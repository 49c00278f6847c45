package connector

import (
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A machine that has lost part of its CPU delays every payment that meets any of its nodes, each by too little for a wallet to tell whose fault that is.
// So a connector says so itself. Wallets whose own machines do much better then route round it where they can.

const muchWorse node.Crowding = 12

// crowded tells the wallets that have lately used us, and again before that word ends, or when it has become much worse. The first may have moved none of them.
func (c *Connector) crowded(by node.Crowding) {
	if by < node.Crowded || c.now.Sub(c.complained).Abs() < protocol.CrowdedFor*2/3 && by < c.complaint+muchWorse {
		return
	}
	c.complained, c.complaint = c.now, by
	m, told := &protocol.Crowded{Percent: uint64(by)}, map[string]bool{}
	for _, a := range c.traded {
		for i := range a.news.readers {
			if r := &a.news.readers[i]; c.now.Sub(r.used) < 4*protocol.CrowdedFor && !told[r.wallet] {
				told[r.wallet] = true
				c.out.Post(node.Envelope{To: r.wallet, Message: m, Wait: goodNewsEvery})
			}
		}
	}
}
