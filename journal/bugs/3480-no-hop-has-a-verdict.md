# 3480. An atomic payment stays locked if its committee has lost its log and cannot rule, and no hop has the verdict

- State: open
- Class: A
- Takes: a committee that has lost its log, which takes more than f faulty members or a fault in the consensus engine, and then a silent member or more lost stores
- Found by: a review
- Tests: `TestAPaymentGetsItsVerdictThoughASilentMembersYesIsPruned`, `TestAVerdictThatNeedsASilentMembersPrunedYesWaitsForThatMember`, `TestALiarCannotUndoASealByWindingUp`, `TestSoundMembersThatAreToldDifferentThingsSignOneRuling`, `TestSoundMembersRuleAlikeAndOnlyAsOneOfThemProposed`

**What the user sees.** The money stays locked on every hop, and the order does not end. The notaries' status names the payment and the cause, and `RelayCommitteePaymentsLocked` fires.
If some hop has the verdict, [connectors carry it to the rest](3021-a-silent-members-yes-is-pruned.md). It stops at a connector that is down, until that or its standby is back.

**What to do** is in [the notary's guide](../../docs/guides/notary.md#wind-up-a-committee). A silent member that returns, or is started from its key with an empty disk, ends the first case.

| Case | Why no ruling is safe |
|---|---|
| One member has filed the verdict to execute, and a silent member's yes is in no block that is left | The others cannot tell that from a liar and a late acceptance. [2780](2780-filed-verdict-and-silent-member.md) has the two runs. |
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. After a winding up, losses [add up](2314-lost-disk-after-wind-up.md). |
| Every member has lost a closing | Its verdicts exist nowhere. |
| The committee lost its log under an earlier release | Its stores do not show who voted for a refusal, and its members may have signed different rulings. |

**Why it is hard to fix.** The brief promises a verdict "with at most f of 3f+1 notaries faulty". With at most f faults the log goes on, a verdict is sealed, and nobody winds the committee up.
A winding up is the remedy for a committee that is already beyond that bound. There a seal that no survivor has seen may exist, so to guess could give a payment both verdicts. Waiting keeps every balance right.
The consensus engine is assumed to be correct here. If it is not, [no fork gives two verdicts](../forks.md) all the same.

## What has been mended

Sound members could sign different rulings, if a liar told them different things or links failed one way. Each signs once, so neither ruling got a seal, and that took only one fault once the log was lost.
They now agree first, by the binary consensus of DBFT, in which only a sound member's proposal can win. So a ruling is as safe as before. It now needs f+1 members that can apply the rule, and not a quorum.
That costs three to five syncs and broadcasts for each ruling, where there was one sync, and a second row. It is tested on real cores with a liar, and by 5,000 random schedules with liars and restarts. It has no model, and has run on processes only without a liar.

## What is left to do

**The first case can be fixed, and we have not built that.** A member would keep every signed yes that it has counted until the payment's closing, since it assembles a page's seal only when somebody asks for one. [3021](3021-a-silent-members-yes-is-pruned.md) has the objection, which is only one of cost.

**The second and third cannot.** Take two runs with the same surviving stores. In one, the lost members sealed an execution with f liars, and a ledger that is now out of reach acted on it. In the other they sealed an abort. The survivors hear the same in both, so either ruling gives one of the runs two verdicts.

**The tests.** The marked test has the table's first case, and the payment gets no certificate in 30 s. The other cases have no marked test.
