# 3480. An atomic payment stays locked if its committee has lost its log and cannot rule, and no hop has the verdict

- State: open
- Class: A
- Takes: a committee that has lost its log, which takes more than f faulty members or a fault in the consensus engine, and then a silent member, a liar or more lost stores
- Found by: a review
- Tests: `TestAPaymentGetsItsVerdictThoughASilentMembersYesIsPruned`, `TestAVerdictThatNeedsASilentMembersPrunedYesWaitsForThatMember`, `TestALiarCannotUndoASealByWindingUp`

**What the user sees.** The money stays locked on every hop, and the order does not end. The notaries' status names the payment and the cause, and `RelayCommitteePaymentsLocked` fires.
If some hop has the verdict, [connectors carry it to the rest](3021-a-silent-members-yes-is-pruned.md). It stops at a connector that is down, until that or its standby is back.

**What to do** is in [the notary's guide](../../docs/guides/notary.md#wind-up-a-committee). A silent member that returns, or is started from its key with an empty disk, ends the first case.

| Case | Why no ruling is safe |
|---|---|
| One member has filed the verdict to execute, and a silent member's yes is in no block that is left | The others cannot tell that from a liar and a late acceptance. [2780](2780-filed-verdict-and-silent-member.md) has the two runs. |
| Sound members have signed different rulings | A liar told them different things, or links failed one way as a silent member returned. Each signs once, and to agree first would take a second consensus. |
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. After a winding up, losses [add up](2314-lost-disk-after-wind-up.md). |
| Every member has lost a closing | Its verdicts exist nowhere. |
| The committee lost its log under an earlier release | Its stores do not show who voted for a refusal. |

**Why it is hard to fix.** The brief promises a verdict "with at most f of 3f+1 notaries faulty". With at most f faults the log goes on, a verdict is sealed, and nobody winds the committee up.
A winding up is the remedy for a committee that is already beyond that bound. There a seal that no survivor has seen may exist, so to guess could give a payment both verdicts. Waiting keeps every balance right.
The consensus engine is assumed to be correct here. If it is not, [no fork gives two verdicts](../forks.md) all the same.

## What is left to do

**What to try.** For sound members that have signed different rulings, agree on a ruling before signing it. For the first case, keep each member's yes until its payment has a seal, so that the others still have it. No fix is known where more than f stores are lost.

**The tests.** The marked test has the table's first case, and the payment gets no certificate in 30 s. The other cases have no marked test. The unmarked tests pass, and keep the harm from growing.
