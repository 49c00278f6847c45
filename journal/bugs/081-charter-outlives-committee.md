# 81. Two brief clock errors a day apart give a committee a year's charter, so money is locked after it has left

- State: open
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestClocksThatWereMendedDoNotMakeACharterOutliveItsCommittee`

**Seen at ccfae1d** (simulator): "the charter has 8711h0m0s left"; "a month after its deadline, B still holds 500 of c's"; 1 of 1 run (deterministic), 0.1 s; the control with one step passes.

**How it shows.** Two notaries' clocks are each a year ahead for one second, on different days. The committee signs a charter for a year. Later two members drain and leave as the guide says. A wallet then has a connector lock money under that committee, and no verdict ever comes. The guide asks for true clocks, and this needs a chain of rare events.

**Promise broken.** notary.md: "no liar or bad clock sets it". guides/notary.md: "A charter reaches 2 h 5 min ahead, so stay that long after draining."

**Cause.** `tally/count.go` keeps each member's furthest request for ever (`m.Wish = max(m.Wish, e.Renew)`), so one bad second makes a member count as a liar for a year. One more bad second, or by the code one faulty member, then sets `Count.Until`. `signCharter` (`charter.go`) signs that without looking at its own clock.

**A way to fix it.** Never sign beyond one's own clock plus `charterSpan` and some slack. Let a member's later request replace its earlier, and have it ask again if its own is too far ahead; otherwise renewals would stop. Tried: the test passes. A proposer may repeat old entries, so keep the guard on signing. The count's rule must change on all members together.
