package standby

import (
	"errors"
	"fmt"
	"sync/atomic"

	"example.com/relay/internal/ledger/client/ledgerclient"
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
	told    told
	// recalled is the end of a new spell, which another goroutine has given it while it lingers.
	recalled atomic.Pointer[func()]
}

// lingers reports whether its spell is over, and it has been given no other.
func (w *waiting) lingers() bool {
	if w.over && w.recalled.Load() != nil {
		w.told = told{}
		if w.end, w.over, w.offered = *w.recalled.Swap(nil), false, nil; w.heir != nil {
			w.heir.Inherit(w.post.legacy)
		}
	}
	return w.over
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
	if w.lingers() {
		w.core.Step(now, from, input)
		return
	}
	p.rest.step(input)
	if partner := p.config.Principal(); partner != nil && from == partner.Name {
		w.told.hear(now, p.config.Network, input)
	}
	switch m := input.(type) {
	case node.Reload:
		p.failure = nil
		if w.reload(w.core, now, m) && !m.Config.Partnered() {
			w.finish(m.Config.Active(0))
		}
	case *protocol.TakeOver:
		if home := w.home(); home != nil && from == home.Leader() && !p.leaving {
			p.relieves, p.callers = m.Relieves || p.highest != 0, w.told.at(now)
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
	if w.lingers() { // The files are the next spell's.
		effects := w.core.Ready(now)
		effects.Jobs = nil
		return effects
	}
	home, rest := w.home(), w.post.rest.left(now)
	if rest == 0 && home != nil && home.Leader() != "" && !w.standsBy(home) && w.bare.Warm() {
		w.offered, w.session = home, home.Session()
		w.out.Send(home.Leader(), &protocol.StandBy{})
	}
	effects := w.ready(w.core, now)
	if until := now.Add(rest); rest > 0 && (effects.Wake == 0 || until < effects.Wake) {
		effects.Wake = until
	}
	return effects
}

// Unready says why the node would not be told to take over, or is nil.
func (w *waiting) Unready() error {
	if w.lingers() {
		return errors.New("it is taking over")
	}
	if err := w.post.failure; err != nil {
		return fmt.Errorf("its last takeover failed, so mend that and reload it: %w", err)
	}
	if w.post.rest.resting {
		return errors.New("its machine is short of CPU, so it rests before it stands by again")
	}
	if !w.standsBy(w.home()) {
		return fmt.Errorf("it does not yet stand by at its home ledger, %q", w.post.config.HomeLedger())
	}
	return nil
}
