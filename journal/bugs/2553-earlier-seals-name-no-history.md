# 2553. A replica serves a trial's archive as the ledger's history if an earlier release sealed it

- State: fixed
- Class: B
- Takes: a replica that comes back on the disk of a trial from before format 4.2
- Found by: a review
- Tests: `TestATrialsArchiveThatAnEarlierReleaseSealedIsNotTakenForTheLedgers`

**How it showed.** It was what remained of [2501](2501-trial-archive-believed.md). Once the replica led, an account's history had the trial's payments. The test writes the earlier kind of seal with today's code. It was not shown on separate processes.

**Cause.** Those seals name no history, and must still open, so they agreed with any.

**The fix.** A book of format 4 already has the time of its first mark, and of each leader's first entry, and no record is earlier than all of those. A volume that ends before then is left out. So is an earlier release's `.through` beside such a volume.

We first meant to follow the volumes' digests to the replica's own. But each replica's segments have their own chain, so that would refuse every volume fetched from a peer.

**Limit.** Dates tell only a trial that ended before the ledger was founded. So the guide still says to move a trial's archive aside.

**Cost.** None in format.

The limit is open as [2792](2792-later-trials-archive-believed.md).

**Since then** the fix of [2950](2950-trials-archive-taken-over-before-the-upgrade.md) has replaced this rule. No nameless volume is read until it is proven.
