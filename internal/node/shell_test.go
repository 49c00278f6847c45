package node

import (
	"context"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/lab/loopback"
	"example.com/relay/internal/protocol"
)

// A quitter is a core that stops its node in its first round.
type quitter func()

func (quitter) Step(protocol.Instant, string, any) {}

func (quit quitter) Ready(protocol.Instant) Effects {
	quit()
	return Effects{}
}

// A notary that finds its store corrupt starts again at once, in the same process.
func TestAShellThatHasStoppedHasGivenUpItsPort(t *testing.T) {
	c := &config.Node{
		File: config.File{Listen: loopback.Address(t)}, Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{},
	}
	for start := range 200 {
		ctx, stop := context.WithCancel(t.Context())
		if err := NewShell(c, Real()).Run(ctx, quitter(stop)); err != nil {
			t.Fatalf("start %d: %v", start, err)
		}
	}
}
