package banks_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

func TestEachCustomerIsDebitedOrCreditedOnceBehindAPair(t *testing.T) {
	slow.Heavy(t)
	w := worldOf(t, strings.ReplaceAll(spec, `"trust": "all"`, `"trust": "all", "standby": true`))
	w.try(func([]*bank) (all []func()) {
		for _, member := range []string{"A/wallet", "B/wallet"} {
			all = append(all, func() {
				paused, other := w.rested(member)
				w.check(w.net.Signal(paused, syscall.SIGSTOP))
				w.eventually(func() error { return w.is(other, false) })
				w.check(w.net.Signal(paused, syscall.SIGCONT))
			}, func() {
				killed, _ := w.rested(member)
				w.net.Kill(killed)
				w.check(w.net.Start(killed))
			}, func() {
				stopped, _ := w.rested(member)
				w.net.Stop(stopped)
				w.check(w.net.Start(stopped))
			})
		}
		return all
	})
}

// is returns nil once a node is ready, and either stands by or is active.
func (w *world) is(name string, standingBy bool) error {
	operator, err := admin.ClientOf(w.net.Path(name, local.ConfigFile))
	w.check(err)
	s, err := operator.Status(w.Context())
	if err == nil && (!s.Ready || s.StandingBy != standingBy) {
		err = errors.New(name + " is not ready for that duty")
	}
	return err
}

func (w *world) rested(member string) (active, waiting string) {
	active, waiting = member, member+"/2"
	w.eventually(func() error {
		active, waiting = waiting, active
		return errors.Join(w.is(active, false), w.is(waiting, true))
	})
	return active, waiting
}
