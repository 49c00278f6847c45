# 730. A wiped notary whose directory file lists none of its committee is ready too soon if all whom it reaches know no more

- State: fixed
- Class: A
- Takes: an operator's act, while the notary is cut off from every member that is up to date
- Found by: a developer of the notary
- Tests: `TestAWipedNotaryIsNotMisledByAMemberThatKnowsNoMore`, `TestTheNextNotaryMayNotStopWhileOneHasForgottenItsSeat`, `TestANetworksOnlyNotaryIsReadyBeforeAnybodyElseRuns`

**How it shows.** This is what remains of [bug 628](628-ready-before-any-directory.md), and has the same harm. The wiped notary's old file is confirmed by members that have a directory as old, or that lie, and for 2 s it hears from none that knows better. It is then ready with no seat.
The same holds, with no confirmation needed, if its data folder comes from a backup that is older than all of the committee's other members. Only the first case has a test, and neither was run on real processes.
Giving the notary a current `directory.json` with its new disk avoids both.

**Cause.** Nothing that the notary has or hears mentions the newer notaries.

**Why no rule of its own is enough.** Its files and its messages are exactly those that it would have in a network which those notaries never joined, and in which the members that it cannot reach are down. There it must become ready, so no rule of its own can keep it unready here.
To wait for every member in the file would narrow this, but any one member that is down or hostile would then keep a wiped notary unready for good.

**The fix.** A wiped notary now needs two other notaries to confirm its directory, or its operator's `--directory-is-current`. That ends the first case.
The harm of either case was that the next operator trusted its word, and replaced another disk. That operator now runs `relay admin may-stop`, which asks their own, sound notary.
It knows the committee, and names a member that lacks its seat. [The journal](../may-stop.md) has the argument. `/readyz` of the misled notary can still be wrong, and the guide says not to go by it.
