# 2413. Atomic escrows stay locked for good if a wound-up committee has a silent member, or a closing has no copy

- State: open
- Class: A
- Takes: rare
- Found by: a review
- Tests: `TestAWoundUpCommitteeDecidesEveryPaymentThoughOneMemberIsSilent`

**How it shows.** This is item K13 of a review of 4ac16274. Three members of four wind a committee up, and the fourth is silent. A payment for which just one of the three has a yes stays locked until the fourth speaks. The test shows that on real cores.

**Why we see no fix.** Nobody else has yet checked this argument. Say that A shows an acceptance and says that it has filed the verdict to execute, B and C have nothing, and D is silent. To C these two runs look the same, and each has one fault:

1. A, B and D sealed that verdict, and a ledger has executed on it. C was behind, B now lies, and D is sound but slow.
2. The receiver accepted after the deadline, and A lies. D is sound but slow.

To abort gives the first run two verdicts, and to execute pays a late acceptance in the second. So C can sign neither, and a seal needs its signature. `lab/models/fork.pml` also refutes the rule that counts a silent member as having nothing.

The other cases need more than f faults at once, so no disk holds what would decide them:

| Case | What is left |
|---|---|
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. |
| A member is started with an empty disk, beside a liar | That is two faults of four members. The guide now says to do it only when the store cannot be had. |
| No copy of a closing survives | Until [2326](2326-ready-without-closings.md), [2327](2327-notary-archive-disk-lost.md) and [2530](2530-no-closings-without-the-key.md) were fixed, single faults in turn could do that. Now every member must lose it before any has copied it again. |

A committee loses its log only through a bug in the engine, or more than f lost stores, or because its operators wind it up while it works.
