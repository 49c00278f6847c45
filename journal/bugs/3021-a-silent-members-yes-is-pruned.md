# 3021. An atomic escrow stays locked if a wound-up committee needs a silent member's yes, and its blocks no longer have that

- State: open
- Class: A
- Takes: a committee that has lost its log, a member that is silent for good, and a yes of its that is over 192 blocks old
- Found by: a review
- Tests: `TestAVerdictIsBackedThoughASilentMembersYesIsLongPast`

**How it shows.** As in [2780](2780-filed-verdict-and-silent-member.md), only A has filed the verdict to execute, and D is silent. But D's yes came so long before A's that every member has pruned its block. The payment stays locked until D speaks, or is started from its key with an empty disk.

**Cause.** An open tally keeps who said yes, and not their signatures. The search of 2780 was tried on it, and finds nothing. Without a signature, the argument on that page shows that no rule is safe.

**A way to fix it,** not built. Keep each block for as long as a tally from it is open. A faulty member can keep tallies open, so that needs a bound of its own.

These cases also stay locked:

| Case | Why |
|---|---|
| Sound members have signed different rulings | A liar told them different things, or links failed one way as a silent member returned. Each signs once, and to agree first would take a second consensus. |
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. After a winding up, losses [add up](2314-lost-disk-after-wind-up.md). |
| Every member has lost a closing | Its verdicts exist nowhere. That is more than f faults, since a member that lacks one is not ready. |
| The committee lost its log under an earlier release | Its stores do not show who voted for a refusal, so no exhibit is safe. |

**An independent review** agrees that no rule is safe without a signature. But the bug takes less than we first wrote: the yeses need not be far apart, since any blocks after the verdict push them out too.
On processes, 14 payments had all their yeses logged together, and 360 blocks followed in 11 s. With one member behind, one on an old disk and one silent, all 14 stayed executed on one ledger and locked on the other, in both of two runs. With no later blocks all were paid.
Those tallies were closed, so the way above would not mend that. A page would have to keep its f+1 signed yeses until its closing, and nothing here shows that to be impossible.
Of the table, the second and third rows are beyond the promises. The first gives a cost, and no proof.
