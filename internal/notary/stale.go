package notary

import (
	"errors"
	"fmt"
	"strings"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// The roll call asks the notaries in the directory. But a lost data folder takes with it every entry that peers had brought,
// and the operator's file may be older than all of a committee's other members. So such a notary is not ready until
// its peers have confirmed that they list no firm which it lacks.

const (
	// minConfirmers is how many other notaries must confirm it. One alone may lie, or know no more than this one. Two are
	// what is left of any committee that can survive a lost disk, if one more member is down.
	minConfirmers = 2
	// askAtOnce is how many members it asks in each round of chores, if it knows too few notaries.
	askAtOnce = 8
)

// staleness is what a notary that has lost its directory has learned of the one that it has.
type staleness struct {
	covered map[string]bool     // The members that have listed no firm which it lacks.
	asked   int                 // A place among the members.
	kept    *directory.Register // What a restart would begin with.
	confirm func() error
}

// directoryConfirmed is the result of the job that notes the end of staleness.
type directoryConfirmed struct{}

// DoubtDirectory is for a notary that has lost its memory of the directory, before its first step.
// It calls confirm, in a job, once its peers have made that good.
func (n *Notary) DoubtDirectory(confirm func() error) {
	n.stale = &staleness{covered: map[string]bool{}, kept: n.network.Signed, confirm: confirm}
}

func (n *Notary) covered(member string) {
	if n.stale != nil {
		n.stale.covered[member] = true
	}
}

// uncovered returns the other notaries that may know of more firms, and counts those that do not.
func (n *Notary) uncovered() (names []string, confirmers int) {
	for _, name := range n.network.Names(config.Notary) {
		switch {
		case name == n.name:
		case n.stale.covered[name]:
			confirmers++
		default:
			names = append(names, name)
		}
	}
	return names, confirmers
}

// unconfirmed says why the directory may lack some notaries, or is nil.
func (n *Notary) unconfirmed() error {
	if n.stale == nil {
		return nil
	}
	switch uncovered, confirmers := n.uncovered(); {
	case !n.doesWithout(uncovered):
		return fmt.Errorf("it may have forgotten a seat, and its directory may lack notaries that are known to %s", strings.Join(uncovered, ", "))
	case confirmers < minConfirmers:
		return errors.New("its data folder is new, and too few other notaries have confirmed its directory: " +
			"give it a current directory file and reload, or if it has one, restart it with --directory-is-current")
	}
	return nil
}

// confirmDirectory is a chore. Until enough notaries have confirmed it, it calls members of every kind. They
// do not answer the call, but whoever hears from a peer compares directories with it.
func (n *Notary) confirmDirectory() {
	s := n.stale
	if s == nil {
		return
	}
	if n.unanswered() == nil && s.kept == n.network.Signed {
		n.stale = nil
		n.out.Do(func() (any, error) { return directoryConfirmed{}, s.confirm() })
		return
	}
	if _, confirmers := n.uncovered(); confirmers >= minConfirmers {
		return
	}
	members := n.network.All()
	for tried, asked := 0, 0; tried < len(members) && asked < askAtOnce; tried++ {
		s.asked = (s.asked + 1) % len(members)
		if m := &members[s.asked]; m.Address != "" && m.Role != config.Notary && !s.covered[m.Name] {
			n.out.Send(m.Name, new(protocol.WatchCharters))
			asked++
		}
	}
}
