package standby

import (
	"errors"
	"fmt"

	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// An Understudy is the core of a node that waits.
type Understudy interface {
	Ledgers() *ledgerclient.Set
	// Warm reports whether to wait any longer would not shorten its takeover.
	Warm() bool
}

// waiting offers its node to each leader of the home ledger.
type waiting struct {
	spell
	core    node.Core
	bare    Understudy
	offered *ledgerclient.Client // Where it last did so,
	session uint64               // and in which of that client's sessions.
}

// home is nil while the directory has no such ledger.
func (w *waiting) home() *ledgerclient.Client {
	c := w.post.config
	if c.Network.Ledger(c.HomeLedger()) == nil {
		return nil
	}
	home := w.bare.Ledgers().Of(c.HomeLedger())
	home.KeepSounding()
	return home
}

func (w *waiting) Step(now protocol.Instant, from string, input any) {
	p := w.post
	if w.over {
		w.core.Step(now, from, input)
		return
	}
	switch m := input.(type) {
	case node.Reload:
		if w.reload(w.core, now, m) && !m.Config.Partnered() {
			w.finish(m.Config.Active(0))
		}
	case *protocol.TakeOver:
		if home := w.home(); home != nil && from == home.Leader() && !p.leaving {
			w.finish(p.config.Active(p.nextRank(m.Now)))
		}
	case Leave:
		p.leaving = true
		m(false)
	default:
		w.core.Step(now, from, input)
	}
}

func (w *waiting) standsBy(home *ledgerclient.Client) bool {
	return home != nil && home == w.offered && home.Session() == w.session
}

func (w *waiting) Ready(now protocol.Instant) node.Effects {
	if w.over { // It may linger, but the files are the next spell's.
		effects := w.core.Ready(now)
		effects.Jobs = nil
		return effects
	}
	if home := w.home(); home != nil && home.Leader() != "" && !w.standsBy(home) && w.bare.Warm() {
		w.offered, w.session = home, home.Session()
		w.out.Send(home.Leader(), &protocol.StandBy{})
	}
	return w.ready(w.core, now)
}

// Unready says why the node would not be told to take over, or is nil.
func (w *waiting) Unready() error {
	if w.over {
		return errors.New("it is taking over")
	}
	if !w.standsBy(w.home()) {
		return fmt.Errorf("it does not yet stand by at its home ledger, %q", w.post.config.HomeLedger())
	}
	return nil
}
