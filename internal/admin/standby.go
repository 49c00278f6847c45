package admin

import (
	"log/slog"
	"time"

	"example.com/relay/internal/node"
)

const (
	watchEvery = time.Second
	// warnEvery is how many of those pass between warnings.
	warnEvery = 30
)

// watchStandby looks after a waiting node that could not take over, since nobody calls on one until it is too late.
// Its partner's change of their key shuts it out, and then it takes up the new one from its files, as a restart would.
func (s *server) watchStandby() {
	for unready := 0; node.SleepInStep(s.ctx, s.watchPeriod()); {
		var why error
		if s.shell.Load().Waits() {
			why, _ = s.unready(s.ctx) // It fails between two spells.
		}
		if unready++; why == nil {
			unready = 0
			continue
		}
		if unready%warnEvery == 0 {
			slog.Warn("this standby could not take over", "cause", why)
		}
		if s.config.Load().HasNewKey() && (s.reloadFailed.Load() == nil || unready%warnEvery == 0) {
			_ = s.reload() // It is logged.
		}
	}
}

// watchPeriod spares a node that does not wait a wake-up of its own.
func (s *server) watchPeriod() time.Duration {
	if s.shell.Load().Waits() {
		return watchEvery
	}
	return shortagesEvery
}
