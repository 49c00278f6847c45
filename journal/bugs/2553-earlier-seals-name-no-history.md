# 2553. A replica serves a trial's archive as the ledger's history if an earlier release sealed it

- State: open
- Class: B
- Takes: a replica that comes back on the disk of a trial from before format 4.2
- Found by: a review
- Tests: `TestATrialsArchiveThatAnEarlierReleaseSealedIsNotTakenForTheLedgers`

**How it shows.** It is what remains of [2501](2501-trial-archive-believed.md). Once the replica leads, an account's history has the trial's payments. The test writes the earlier kind of seal with today's code. It was not shown on separate processes.

**Cause.** Those seals name no history, and must still open, so they agree with any.

**The way out** is to move the trial's archive aside, as the guide says.

**A way to fix it,** not tried. Believe such a volume only if its digests lead to those of the replica's own history. That needs every later volume's seal, and volumes may have been moved away.
