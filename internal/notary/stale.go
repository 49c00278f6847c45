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

// askAtOnce is how many members it asks in each round of chores, if it knows too few notaries.
const askAtOnce = 8

// staleness is what a notary that has lost its directory has learned of the one that it has.
type staleness struct {
	covered map[string]bool     // The members that have listed no firm which it lacks,
	since   protocol.Instant    // and when the first did.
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
	if n.stale == nil {
		return
	}
	if len(n.stale.covered) == 0 {
		n.stale.since = n.clock
	}
	n.stale.covered[member] = true
}

// uncovered returns the other notaries that may know of more firms, and whether there are more in all than it may do without.
func (n *Notary) uncovered() (names []string, enough bool) {
	others := 0
	for _, m := range n.network.Members {
		if m.Role != config.Notary || m.Name == n.name {
			continue
		}
		others++
		if !n.stale.covered[m.Name] {
			names = append(names, m.Name)
		}
	}
	return names, others > n.roll.maxSilent
}

// unconfirmed says why the directory may lack some notaries, or is nil.
func (n *Notary) unconfirmed() error {
	if n.stale == nil {
		return nil
	}
	uncovered, enough := n.uncovered()
	switch {
	case !n.doesWithout(uncovered):
		return fmt.Errorf("it may have forgotten a seat, and its directory may lack notaries that are known to %s", strings.Join(uncovered, ", "))
	case enough:
		return nil
	case len(n.stale.covered) == 0:
		return errors.New("its data folder is new, and no other member has confirmed its directory: if others are running, give it a current directory file and reload")
	case n.clock.Sub(n.stale.since) < rollPatience: // The first to answer may know no more than this one.
		return errors.New("its data folder is new, and it is waiting for other members to confirm its directory")
	}
	return nil
}

// confirmDirectory is a chore. With too few notaries to ask, it calls members of every kind. They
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
	if _, enough := n.uncovered(); enough {
		return
	}
	members := n.network.Members
	for tried, asked := 0, 0; tried < len(members) && asked < askAtOnce; tried++ {
		s.asked = (s.asked + 1) % len(members)
		if m := &members[s.asked]; m.Address != "" && m.Role != config.Notary && !s.covered[m.Name] {
			n.out.Send(m.Name, new(protocol.WatchCharters))
			asked++
		}
	}
}
