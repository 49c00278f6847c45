package admin

import (
	"context"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/standby"
)

// handOverTime is how long a node that is told to stop waits for its partner to take over.
const handOverTime = 1500 * time.Millisecond

// handOver has a wallet or a connector serve until its partner is active. Its run then ends by itself.
func (s *server) handOver() {
	shell, c := s.shell.Load(), s.config.Load()
	if shell == nil || c.Self().Role != config.Wallet && c.Self().Role != config.Connector {
		return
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
