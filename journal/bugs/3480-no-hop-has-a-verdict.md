# 3480. An atomic payment stays locked if its committee has lost its log and cannot rule, and no hop has the verdict

- State: limit
- Class: A
- Takes: a committee that has lost its log, which takes more than f faulty members or a fault in the consensus engine, and then a silent member, a liar or more lost stores
- Found by: a review
- Checked by: an independent review. It found that a committee is wound up only after more than f faults, which the brief excepts, or a fault in the engine, of which none is known. The tests have the status name the locked payment, and the one right verdict follow when the silent member returns.
- Tests: `TestAVerdictThatNeedsASilentMembersPrunedYesWaitsForThatMember`, `TestALiarCannotUndoASealByWindingUp`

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

**Why no system could do better.** The brief promises a verdict "with at most f of 3f+1 notaries faulty". With at most f faults the log goes on, a verdict is sealed, and nobody winds the committee up.
A winding up is the remedy for a committee that is already beyond that bound. There a seal that no survivor has seen may exist, so to guess could give a payment both verdicts. Waiting keeps every balance right.
The consensus engine is assumed to be correct here. If it is not, [no fork gives two verdicts](../forks.md) all the same.
