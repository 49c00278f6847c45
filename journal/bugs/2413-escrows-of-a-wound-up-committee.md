# 2413. Atomic escrows that no member has decided stay locked if a wound-up committee has a silent member

- State: fixed
- Class: A
- Takes: rare
- Found by: a review
- Tests: `TestAWoundUpCommitteeDecidesEveryPaymentThoughOneMemberIsSilent`, `TestASilentMemberThatReturnsAtAnyMomentLeavesNothingLocked`

**How it showed.** This is item K13 of a review of 4ac16274. Three members of four wound a committee up, and the fourth was silent. A payment for which just one of the three had a yes stayed locked until the fourth spoke.

**Cause.** The fourth's yes would execute it, and its lack would abort it. Either verdict is safe, but members that signed different ones would seal neither. So all waited.

**The fix.** An abort is safe if at most f say yes, and those who have filed *execute* are at most f together with the silent. A sealed page would be filed at f+1 sound members, and a fast seal needs the yes of all.
A member that has found it safe for ten rounds in a row *leans* to it, and says so. It aborts once a quorum lean or have aborted. If the silent member speaks meanwhile, it takes its lean back with its next inquiries, and only then may execute.

Leans only help the members to agree. `lab/models/fork.pml` shows that the abort contradicts no certificate with none at all, and that it does if one filed *execute* is overlooked (`LEAN_PAST=1`).

We weighed two other ways. To ask for 2f+1 yeses only moves the tie. To have operators declare the member lost is unsafe beside a liar, if it is merely cut off.

**What is left** is [bug 2780](2780-filed-verdict-and-silent-member.md).

**Cost.** One field in two messages. A payment that f+1 members accepted in time, but not all, may now abort if one of them is wound up over 10 s after a quorum.
