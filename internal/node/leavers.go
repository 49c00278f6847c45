package node

import (
	"log/slog"
	"slices"

	"example.com/relay/internal/config"
)

// A replica that has left its ledger's entry has its vote until the others have committed that, which they may be unable to do without it.
// So the replicas keep their links with it until then. To everybody else, and to the cores, it has gone.

// A Voting core says whether a replica still has a vote.
type Voting interface {
	HasVote(name string) bool
	// HasLeavers reports whether any that has one is not listed.
	HasLeavers() bool
}

// recallLeavers is for a start, since the entry may have changed while this replica was down, or before it restarted.
func (o *operated) recallLeavers(c *config.Node) {
	if core, votes := o.bare.(Voting); !votes || c.Network.Signed == nil || !core.HasLeavers() {
		return
	}
	var err error
	if o.leavers, err = c.FormerPeers(); err != nil {
		slog.Warn("a replica that has left the ledger's entry still has a vote, and its key cannot be recalled", "error", err)
	}
	o.mesh.SetDirectory(o.keepLeavers(c.Network), func(string, any) {}) // It only adds members, so no link ends.
}

// keepLeavers returns the directory for the links, given the one that the node now has.
func (o *operated) keepLeavers(next *config.Directory) *config.Directory {
	core, votes := o.bare.(Voting)
	if !votes || next.Signed == nil {
		return next
	}
	for _, name := range o.network.Ledger(o.ledger).Replicas {
		o.leavers = append(o.leavers, o.network.Member(name))
	}
	firm := next.Signed.Firm(o.ledger).Entry
	o.network, o.leavers = next, slices.DeleteFunc(o.leavers, func(m *config.Member) bool {
		return next.Member(m.Name) != nil || next.Holder(m.Key) != nil || firm.Revoked(m.Key.Key()) || next.Ledger(o.ledger).Expelled || !core.HasVote(m.Name)
	})
	return next.Keeping(o.leavers)
}

// leaverIsDone reports whether one of them has lost its vote.
func (o *operated) leaverIsDone() bool {
	return slices.ContainsFunc(o.leavers, func(m *config.Member) bool { return !o.bare.(Voting).HasVote(m.Name) })
}
