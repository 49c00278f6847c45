package questions

import (
	"math"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// A committee whose disks are at their floor takes up only so many more of a ledger's questions, and cannot tell
// whose they are. So the leader divides them among the senders, and withholds the questions of those that have had their part.

// HearRation takes a notary's word on what is left. It may not have counted the questions that are open.
func (a *Asker) HearRation(from string, left int) {
	counted := a.rationed.Total()
	for _, qs := range a.overdue {
		counted -= len(qs.open)
	}
	for _, n := range a.notaries {
		if n.name == from {
			n.ration = max(counted, 0) + min(left, math.MaxInt32)
		}
	}
}

// rationOf goes by the (f+1)-th smallest that the members have told of, so that liars can neither withhold a question nor waste the ration.
func (a *Asker) rationOf(id protocol.CommitteeID) space.Ration {
	var sizes []int
	for _, n := range a.notaries {
		if a.shortages.Rations(n.name, id) && a.sits(n, id) {
			sizes = append(sizes, n.ration)
		}
	}
	f := a.book.Charter(id).Committee.F()
	if len(sizes) <= f {
		return space.Ration{}
	}
	slices.Sort(sizes)
	return space.Ration{Used: &a.rationed, Size: sizes[f]}
}

// ReviseRation has withheld questions looked at again, and forgets what was used once no committee rations.
func (a *Asker) ReviseRation() {
	for _, qs := range a.overdue {
		qs.stirred, qs.withheld = qs.stirred || qs.withheld, false
	}
	if a.rationed.Total() == 0 {
		return
	}
	for _, charter := range a.book.Charters() {
		if a.rationOf(charter.Committee.ID()).Used != nil {
			return
		}
	}
	a.rationed = flow.Room{}
}
