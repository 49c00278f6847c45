# 2780. An atomic escrow stays locked if a wound-up committee's verdict on it hangs on a silent member's pages

- State: open
- Class: A
- Takes: a committee that has lost its log, and a member that is silent for good
- Found by: a review
- Tests: `TestAWoundUpCommitteeDecidesAPaymentThatOneMemberHasFiledThoughAnotherIsSilent`

**How it shows.** It is what remains of [2413](2413-escrows-of-a-wound-up-committee.md). A has filed the verdict to execute, B and C have nothing, and D is silent. The payment stays locked until D speaks, or is started from its key with an empty disk. The seat's `locked` names D.

**Why no rule on today's stores can decide it.** To C these two runs look the same, and each has one fault:

1. A, B and D sealed that verdict, and a ledger has executed on it. C was behind, B now lies, and D is sound but slow.
2. The receiver accepted after the deadline, and A lies. D is sound but slow.

To abort gives the first run two verdicts, and to execute pays a late acceptance in the second. So C can sign neither, and a seal needs its signature. We tried the abort in `lab/models/fork.pml`, as `LEAN_PAST=1`, and it contradicts a certificate.

**A way to fix it,** not built. A could prove its page with the f+1 signed observations behind it. A page does not keep those, so that needs a new format, and would help only later pages.

These cases also stay locked:

| Case | Why |
|---|---|
| Sound members have signed different rulings | A liar told them different things, or links failed one way as a silent member returned. Each signs once, and to agree first would take a second consensus. |
| More than f stores are lost | The rest look just as they would if the lost ones had sealed the other verdict. After a winding up, losses [add up](2314-lost-disk-after-wind-up.md). |
| Every member has lost a closing | Its verdicts exist nowhere. That is more than f faults, since a member that lacks one is not ready. |

**An independent review** found, by reasoning, that the argument holds for the pages alone. So a fix is unbuilt, and not impossible. Stores also keep the log's recent blocks, which may have that proof already. Nobody has checked.
