package directory

import (
	"slices"

	"example.com/relay/protocol"
)

// A Duty is what a ledger's operator wants of a replica. The entry's features name those that are not voters, as in "spare kenya/d".
type Duty string

const (
	Voter    Duty = ""
	Spare    Duty = "spare"    // It follows the log, and votes in place of a voter that has fallen silent.
	Follower Duty = "follower" // It follows the log, and never votes.
)

func (d Duty) of(node string) string { return string(d) + " " + node }

// DutyOf returns that of one of a ledger's replicas.
func DutyOf(e *protocol.Entry, node string) Duty {
	for _, duty := range []Duty{Follower, Spare} {
		if len(e.Features) > 0 && slices.Contains(e.Features, duty.of(node)) {
			return duty
		}
	}
	return Voter
}

// Voters names the replicas that an entry lists as such.
func Voters(e *protocol.Entry) []string {
	return slices.DeleteFunc(nodeNames(e), func(name string) bool { return name == e.Name+"/operator" || DutyOf(e, name) != Voter })
}

// SetDuty changes a replica's.
func (d *Draft) SetDuty(node string, duty Duty) {
	d.Features = slices.DeleteFunc(slices.Clone(d.Features), func(f string) bool { return f == Spare.of(node) || f == Follower.of(node) })
	if duty != Voter {
		d.Features = append(d.Features, duty.of(node))
	}
}

// Remove takes a replica out of the entry.
func (d *Draft) Remove(node string) {
	d.SetDuty(node, Voter)
	d.SetSite(node, "")
	d.Nodes = slices.DeleteFunc(d.Nodes, func(n protocol.Node) bool { return n.Name == node })
}
