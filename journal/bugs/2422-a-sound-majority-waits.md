# 2422. A ledger with a sound majority waits for an operator if a voter dies before a demoted replica is back

- State: fixed
- Class: A
- Takes: two ordinary faults
- Found by: a review (K22)
- Tests: `TestASoundMajorityServesUnattendedThoughOneOfItWasDemoted`, `TestADemotedReplicaStandsInForAVoterWithinTheFailoverOfAFragileLedger`, `TestAnOldDiskFromBeforeARecallDoesNotSkipTheReplicaThatWasRecalled`, `TestOnlyOneOfTwoVotersHasADemotionRecalled`, `TestAVoterRestartsThoughTheReplicaThatWasRecalledInItsPlaceHasGoneAgain`, `TestALedgerWhoseRegistrarsAreDownRestartsBesideALostReplica`, `TestASoundMajorityThatMustWaitNamesTheCommandThatEndsIt`, `TestADemotedReplicaThatRestartsStandsInForALostVoter`

**How it showed.** Z was demoted, X died, and Z came back. Y and Z were a sound majority, and waited for `--vouch` while universal claims lapsed.

**Cause.** If Y and Z had confirmed a transfer, Y could restart on a copy from before that, meet X, and go on without it. [Among the replicas alone](../demotion.md#what-no-rule-can-do), a ledger can have this swap or an unattended restart beside a lost replica, and not both.

**The fix.** Y first has a quorum of the ledger's [registrars](../registrars.md) recall the demotion, and a start that skips a demoted replica first asks them. The ledger serves again 1.5 to 2.1 s after X's death, in virtual time, within the 6.5 s that a fragile ledger publishes.
That holds for three voters and for five, and whether Z was cut off, restarts, or has an empty disk.

**Cost.** A restart beside a demoted replica takes a round trip to the registrars, with a sync. If they fail within 6 s before that restart, it waits for them, for the demoted replica or for a vouch.

**Why it was missed.** It was not: it was known, and had been taken for a limit of the design.

**What is left** is [7921](7921-a-majority-that-restarts-waits-for-the-third.md), which has this page's other two cases.
