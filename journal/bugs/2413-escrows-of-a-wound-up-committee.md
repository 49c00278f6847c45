# 2413. Atomic escrows stay locked for good if a wound-up committee has a silent member, or a closing has no copy

- State: open
- Class: A
- Takes: rare
- Found by: a review
- Tests: `TestAWoundUpCommitteeDecidesEveryPaymentThoughOneMemberIsSilent`

**How it shows.** This is item K13 of a review of 4ac16274. Three members of four wind a committee up, and the fourth is silent. A payment for which just one of the three has a yes stays locked until the fourth speaks. The test shows that on real cores.

**No fix has been tried, and we have not shown that none is possible.** An independent trial checked the argument below, and found that it holds only for today's messages, and not for the test's case.

**The argument.** Say that A shows an acceptance and says that it has filed the verdict to execute, B and C have nothing, and D is silent. To C these two runs look the same, and each has one fault:

1. A, B and D sealed that verdict, and a ledger has executed on it. C was behind, B now lies, and D is sound but slow.
2. The receiver accepted after the deadline, and A lies. D is sound but slow.

To abort gives the first run two verdicts, and to execute pays a late acceptance in the second. So C can sign neither, and a seal needs its signature. `lab/models/fork.pml` also refutes the rule that counts a silent member as having nothing.

**What it leaves open.**

- It needs A to say that it has filed the verdict. In the test A has only observed yes. A seal from the log would be filed at an honest one of A, B and C, and a fast seal needs all four votes, so an abort there contradicts no seal. What remains is a rule on which the frozen members agree whether or not they hear D. None has been modelled.
- The two runs look alike only because A's word has no proof. The block's signed commit and its observations would tell them apart, unless the log has forked. A testimony could carry those.

The other cases need more than f faults. **Those need not come at once:** after a winding up no lost store is made good ([2314](2314-lost-disk-after-wind-up.md)), so losses add up for as long as an escrow is left.

| Case | What is left |
|---|---|
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. |
| A member is started with an empty disk, beside a liar | That is two faults of four members. The guide now says to do it only when the store cannot be had. |
| No copy of a closing survives | Until [2326](2326-ready-without-closings.md), [2327](2327-notary-archive-disk-lost.md) and [2530](2530-no-closings-without-the-key.md) were fixed, single faults in turn could do that. Now every member must lose it before any has copied it again. |

A committee loses its log only through a bug in the engine, or more than f lost stores, or because its operators wind it up while it works.
