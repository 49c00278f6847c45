package admin

import (
	"context"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/node/standby"
	"example.com/relay/protocol"
)

// handOverTime is how long a node that is told to stop waits for its partner to take over.
const handOverTime = 1500 * time.Millisecond

// handOver has a wallet or a connector serve until its partner is active. Its run then ends by itself.
func (s *server) handOver() {
	shell := s.shell.Load()
	if shell == nil || shell.Duty() == nil {
		return
	}
	preparing, prepared := context.WithTimeout(s.ctx, time.Second)
	defer prepared()
	partnered, _ := inspect(preparing, s, func(protocol.Instant, node.Core) bool {
		duty, ok := shell.Duty().(interface{ Partnered() bool })
		return ok && duty.Partnered() // It may have heard of its partner since it read its files.
	})
	if !partnered {
		return
	}
	if shell.BeforeHandOver != nil {
		shell.BeforeHandOver(preparing)
	}
	ctx, cancel := context.WithTimeout(s.ctx, handOverTime)
	defer cancel()
	_ = shell.Post(ctx, standby.Leave(func(relieved bool) { // It fails only when ctx ends.
		if !relieved {
			cancel()
		}
	}))
	<-ctx.Done()
}
