package bench

import (
	"context"
	"net"

	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Faults returns an Injector for a workload's events, or says which one it cannot inject.
type Faults func(*workload.Workload) (Injector, error)

// An Injector makes one workload's events happen.
type Injector interface {
	// Prepare is called before any process starts, and may set the network's Launch.
	Prepare(*local.Network) error
	// Dial connects customers to the named wallet. The operators' links do not
	// pass through here: they are how the run is seen, and no fault may touch them.
	Dial(ctx context.Context, wallet, address string) (net.Conn, error)
	// Run injects each event at its time. When ctx ends, which is when the run does,
	// it undoes whatever still lasts, so that every replica can be read, and
	// returns what took effect. To return sooner, with an error, spoils the run.
	Run(ctx context.Context, stage Stage) ([]history.Fault, error)
}

// A Stage is a network under load, as an Injector needs to see it.
type Stage struct {
	Network *local.Network
	History history.Folder
	Zero    protocol.Instant
	Now     func() protocol.Instant // The history's clock.
	// Leader names the replica that leads a ledger, or is empty if none is known to.
	Leader func(ledger string) string
	// NotaryLeader names the first member of the committees that have had the
	// most escrows, or is empty if there has been none.
	NotaryLeader func() string
	// Committee is the one that has lately had the most escrows. It has no members if there has been none.
	Committee func() protocol.Committee
	// Busiest lists the ledgers, the one with the most changes first.
	Busiest func() []string
}

// calm is the Injector of a workload without events.
type calm struct{}

func (calm) Prepare(*local.Network) error { return nil }

func (calm) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (calm) Run(ctx context.Context, _ Stage) ([]history.Fault, error) {
	<-ctx.Done()
	return nil, nil
}
