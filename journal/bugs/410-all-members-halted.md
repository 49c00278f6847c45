# 410. If a bug in the consensus engine halts all of a committee's members, it no longer certifies the verdicts that it has filed

- State: fixed
- Class: A
- Takes: a bug in the engine, of which none is known
- Found by: a review of the known gaps
- Tests: `TestACommitteeWhoseMembersHaveAllHaltedCanSettleItsPayments`, `TestMembersThatGetNoBlocksStillCertifyWhatAQuorumHasFiled`, `TestHaltedMembersCertifyOnlyThePagesThatAQuorumShares`, `TestAHaltedMemberEndorsesNothingOfABranchThatLost`, `TestEnginesThatForgetTheirLogGiveNoSecondVerdict`

**How it showed.** Four real members decide a payment over a modelled log, which then forgets that block at every member. All four halt, as they should, and restarts do not help.
A ledger that had yet to hear the verdict asked, and got no certificate. So its hop stayed locked, though another ledger might have executed its own. No verdict was contradicted.
An older committee is stuck in the same way without halting, since its checkpoints are beyond the end of the log and it gets no block at all.

No fault within the promises' assumptions is known to lead there. With the real engine, a test has to erase its tables on every disk.

**Cause.** A member endorsed an old page only once a quorum had sealed one of its present life, and that needs a log that agrees with its disk. It cannot simply trust its disk, which may be an old one, from a branch that has lost.

**The fix.** Such a member [musters](../../docs/notary.md#without-a-log) the others, with no log and no operator. It endorses the pages that it finds were on 2f+1 disks at one instant.
Payments that are on no such page stay locked, which is [bug 570](570-halted-committee-decides-nothing.md).

The rule went into `lab/models/fork.pml` first, with members that start on a disk of any branch.

| Rule | The model |
|---|---|
| 2f+1 disks at one instant | Holds: for four members with a liar or with old disks, with and without the payment, and for seven with a liar and old disks. `lab/models/check` has the bounds. A search with three blocks and all four on old disks did not finish. |
| 2f disks (`HOLDERS=2`), or the member's own alone | Pages of two branches are sealed. |
| 2f+1 disks, each at some time (`MUSTER_AT_LEISURE`) | The same. This is why a muster takes two replies from each member. |

**What it costs.** Two new messages among members, `Call` (121) and `Reply` (122). An older notary does not know them, so a muster needs 2f+1 upgraded members. Nothing on disk changes.
A member sends calls only if it has halted, or has not caught up after 10 s. `TestAHealthyCommitteeNeverMusters` checks that.
Bugs [681](681-muster-calls-take-a-core.md), [682](682-blocks-put-off-a-muster.md) and [683](683-committee-of-one-never-musters.md) were faults of this fix.

**The tests.** The first three fail without the fix. So does the last, which has the real engine, sockets and store, and now also wants the certificate. The fourth fails if a halted member trusts its own disk. None was run with each member as its own process.
