package pocket

import (
	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// A cramped core reads its disk as a little above the floor.
type cramped struct{ node.Core }

func (c cramped) Step(now protocol.Instant, from string, input any) {
	if _, ok := input.(space.Reading); ok {
		r := space.Reading{Total: 1 << 40}
		r.Free = r.Floor() + r.Floor()/4
		input = r
	}
	c.Core.Step(now, from, input)
}

// RunShort restarts a ledger with a disk that is short of space, and returns once it refuses new work.
func (n *Network) RunShort(ledger string) {
	n.Restart(ledger+"/0", func(replica *Node) { replica.Wrap = func(c node.Core) node.Core { return cramped{c} } })
	n.Eventually("the ledger to be short of space", func() bool {
		void := &protocol.Void{Slot: protocol.SlotOf(protocol.Mint, client.NewKey()), Note: []byte{protocol.InscriptionMark}}
		return n.Operate(ledger, void).Refusal == protocol.DiskFull
	})
}
