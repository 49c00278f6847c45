package ledger

import (
	"math"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/space"
	"example.com/relay/protocol"
)

// A committee whose disks are at their floor takes up only so many more of a ledger's questions, and cannot tell
// whose they are. So the leader divides them among the senders, and withholds the questions of those that have had their part.

// hearRation takes a notary's word on what is left. It may not have counted the questions that are open.
func (l *leader) hearRation(from string, left int) {
	counted := l.certificates.rationed.Total()
	for _, qs := range l.certificates.overdue {
		counted -= len(qs.open)
	}
	for _, n := range l.certificates.notaries {
		if n.name == from {
			n.ration = max(counted, 0) + min(left, math.MaxInt32)
		}
	}
}

// rationOf goes by the (f+1)-th smallest that the members have told of, so that liars can neither withhold a question nor waste the ration.
func (l *leader) rationOf(id protocol.CommitteeID) space.Ration {
	var sizes []int
	for _, n := range l.certificates.notaries {
		if l.shortages.Rations(n.name, id) && l.sits(n, id) {
			sizes = append(sizes, n.ration)
		}
	}
	f := l.book.Charter(id).Committee.F()
	if len(sizes) <= f {
		return space.Ration{}
	}
	slices.Sort(sizes)
	return space.Ration{Used: &l.certificates.rationed, Size: sizes[f]}
}

// reviseRation has withheld questions looked at again, and forgets what was used once no committee rations.
func (l *leader) reviseRation() {
	v := &l.certificates
	for _, qs := range v.overdue {
		qs.stirred, qs.withheld = qs.stirred || qs.withheld, false
	}
	if v.rationed.Total() == 0 {
		return
	}
	for _, charter := range l.book.Charters() {
		if l.rationOf(charter.Committee.ID()).Used != nil {
			return
		}
	}
	v.rationed = flow.Room{}
}
