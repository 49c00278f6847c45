package admin

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/gateway"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// Status is one node's account of itself, all from the same turn of its core.
type Status struct {
	Name         string      `json:"name"`
	Role         config.Role `json:"role"`
	Version      string      `json:"version"`
	Started      time.Time   `json:"started"`
	Now          time.Time   `json:"now"` // By its own clock.
	Ready        bool        `json:"ready"`
	StandingBy   bool        `json:"standing_by,omitempty"`   // It is one of two nodes, and not the active one.
	Unready      string      `json:"unready,omitempty"`       // Why not.
	ReloadFailed string      `json:"reload_failed,omitempty"` // Why its files are not what is running.
	Refuses      []string    `json:"refuses,omitempty"`       // The ledgers that lack what it saw of them.

	Shortages    shortage.List `json:"shortages,omitempty"`     // What has run out, or is about to.
	LogDropped   uint64        `json:"log_dropped,omitempty"`   // Lines that could not be written.
	OtherRelease []string      `json:"other_release,omitempty"` // The peers that it cannot link with, for their version.

	Admission client.Admission `json:"admission"`

	// A standby has none of these, and any other node has one.
	Ledger    *ledger.Status    `json:"ledger,omitempty"`
	Notary    *notary.Status    `json:"notary,omitempty"`
	Connector *connector.Status `json:"connector,omitempty"`
	Wallet    *wallet.Status    `json:"wallet,omitempty"`
	Gateway   *gateway.Status   `json:"gateway,omitempty"`
}

// release is set by the linker, in the archives of one.
var release string

// Version names the source that this program was built from.
func Version() string {
	if release != "" {
		return release
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}

func (s *server) status(ctx context.Context) (*Status, error) {
	c := s.config.Load()
	status := &Status{Name: c.Machine(), Role: c.Self().Role, Version: Version(), Started: s.started, Ready: true}
	if why := s.reloadFailed.Load(); why != nil {
		status.ReloadFailed = *why
	}
	return inspect(ctx, s, func(now protocol.Instant, core node.Core) *Status {
		status.Now, status.StandingBy = now.Time(), s.shell.Load().Waits()
		status.OtherRelease = s.shell.Load().OtherRelease()
		status.Admission = s.admission()
		status.Shortages, status.LogDropped = s.shortages(now, core), stderr().dropped.Load()
		if why := s.why(now, core); why != nil {
			status.Ready, status.Unready = false, why.Error()
		}
		if caller, ok := core.(interface{ Ledgers() *ledgerclient.Set }); ok {
			status.Refuses = caller.Ledgers().Refused()
		}
		switch core := core.(type) {
		case *ledger.Replica:
			status.Ledger = new(core.Status())
		case *notary.Notary:
			status.Notary = new(core.Status())
		case *connector.Connector:
			status.Connector = new(core.Status())
		case *wallet.Wallet:
			status.Wallet = new(core.Status(now))
		}
		return status
	})
}

func (s *server) unready(ctx context.Context) (why, err error) { return inspect(ctx, s, s.why) }

// why says why a node is unready, or is nil.
func (s *server) why(_ protocol.Instant, core node.Core) error {
	if why := s.shell.Load().Displaced(); why != nil {
		return why
	}
	type judge interface{ Unready() error }
	why := core.(judge).Unready()
	if duty, ok := s.shell.Load().Duty().(judge); ok && why == nil {
		why = duty.Unready()
	}
	if met, peers := s.shell.Load().Reception(); len(peers) > 0 && why != nil {
		why = fmt.Errorf("%w; %w", why, refusedBy(peers))
	} else if len(peers) > 0 && !met { // One firm that shuns a member must not make it unready.
		why = refusedBy(peers)
	}
	if peers := s.shell.Load().OtherRelease(); why != nil && len(peers) > 0 {
		return fmt.Errorf("%w; %w", why, link.OtherReleaseError(peers))
	}
	return why
}

func inspect[T any](ctx context.Context, s *server, f func(protocol.Instant, node.Core) T) (none T, err error) {
	shell := s.shell.Load()
	if shell == nil {
		return none, errStarting
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	var result T
	if err := shell.Inspect(ctx, func(now protocol.Instant, core node.Core) { result = f(now, core) }); err != nil {
		return none, fmt.Errorf("its core is stopping, or has not taken a turn in %v", patience)
	}
	return result, nil
}
