# 2780. An atomic escrow stays locked if a wound-up committee's verdict on it hangs on a silent member's pages

- State: fixed
- Class: A
- Takes: a committee that has lost its log, and a member that is silent for good
- Found by: a review
- Tests: `TestAWoundUpCommitteeDecidesAPaymentThatOneMemberHasFiledThoughAnotherIsSilent`, `TestASilentMembersVoteBacksTheOnePageThatHasItsVerdict`, `TestAnExhibitNeedsItsAuthorsSignature`, `TestAnExhibitCannotUndoAFastAbort`

**How it showed.** It was what remained of [2413](2413-escrows-of-a-wound-up-committee.md). A has filed the verdict to execute, B and C have nothing, and D is silent. The payment stayed locked until D spoke, or was started from its key with an empty disk.

**Cause.** No rule on pages and observations alone can decide it. To C these two runs look the same, and each has one fault:

1. A, B and D sealed that verdict, and a ledger has executed on it. C was behind, B now lies, and D is sound but slow.
2. The receiver accepted after the deadline, and A lies. D is sound but slow.

To abort gives the first run two verdicts, and to execute pays a late acceptance in the second. So C can sign neither, and a seal needs its signature. We tried the abort in `lab/models/fork.pml`, as `LEAN_PAST=1`, and it contradicts a certificate.

**The fix.** The proof was in A's store all along. A counted f+1 signed yeses, and keeps at least its last 192 blocks, which a winding up never prunes.
A member that is stuck now names the members whose yes it needs. Each searches its blocks, a megabyte a second, and sends all the others any entry that has one, as an `Exhibit`. That may be the member's own entry, or its vote in another's. In the second run above there is none.

**What failed.** We first meant to count an exhibit like any yes. But it may be from a life that D has forgotten, and D may since have joined in a fast abort. Numbers of lives do not help, since a fork repeats them.
So exhibits count only if a quorum testify that they are *clear*: they have filed no abort, and saved no refusal. Any seal to abort has a sound signer among those.

That was still unsound, since a member that had let a payment lapse would vote for its receiver's later refusal, and keep no trace of it. `lab/models/fork.pml` shows the two verdicts, as `VOTE_ON_LAPSE`. Such a member now leaves that batch to the log.
An earlier release's votes are covered by a mark: a store is never clear until it has caught up under this one, which puts all earlier seals on its pages.

**Cost.** One message, two fields and one row for each seat. A batch with a refusal that comes after its payment has lapsed gets no fast seal. The fix is tested on real cores over a modelled log, and not on processes.

**What is left** is [bug 3021](3021-a-silent-members-yes-is-pruned.md).
