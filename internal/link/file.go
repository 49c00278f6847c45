package link

import (
	"context"
	"time"

	"example.com/relay/internal/config"
)

// A wallet that starts makes hundreds of handshakes. Begun together, they would keep its thread from its ledger and its notaries for
// half a second, while acceptances fall due. So no more than fileWidth of those between wallets and connectors begin within fileGap.
// A process that is short of CPU ends its gaps late, and so makes them more slowly.
const (
	fileWidth = 6
	fileGap   = 5 * time.Millisecond
)

type file chan struct{}

func trades(r config.Role) bool { return r == config.Wallet || r == config.Connector }

// await returns when a handshake between two kinds of node may begin.
func (f file) await(ctx context.Context, own, peer config.Role) {
	if !trades(own) || !trades(peer) {
		return
	}
	select {
	case f <- struct{}{}:
		time.AfterFunc(fileGap, func() { <-f })
	case <-ctx.Done():
	}
}
