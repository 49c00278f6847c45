package node

import (
	"context"
	"testing"
	"time"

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

// A dawdler is a core that is held up for a second at each input.
type dawdler struct {
	quitter
	clock  *protocol.Instant
	behind *time.Duration
}

func (d dawdler) Step(now protocol.Instant, _ string, _ any) {
	*d.behind = max(*d.behind, d.clock.Sub(now))
	*d.clock = d.clock.Add(time.Second)
}

// An input may have come since the round began. With the earlier time, a late signature would pass for timely.
func TestAnInputIsNotStampedWithTheStartOfItsRound(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	core, world := dawdler{quitter(stop), new(protocol.Instant), new(time.Duration)}, Real()
	world.Now = func() protocol.Instant { return *core.clock }
	shell := NewShell(&config.Node{Key: protocol.KeyFromSeed([32]byte{}), Network: &config.Directory{}}, world)
	for i := range 3 {
		_ = shell.Post(ctx, i)
	}
	if err := shell.Run(ctx, core); err != nil || *core.behind > 0 || *core.clock == 0 {
		t.Errorf("an input was stamped %v early (%v)", *core.behind, err)
	}
}
