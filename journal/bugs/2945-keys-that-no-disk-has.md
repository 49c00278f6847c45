# 2945. An old key pays again if an earlier release lost it from every copy, while no archive has shown the loss

- State: fixed
- Class: A
- Takes: bug 2316 under an earlier release, the loss of every sound data folder, and first volumes that are away or not yet read
- Found by: a review
- Tests: `TestAnOldKeyDoesNotPayAgainThoughNoDiskHasIt`, `TestAnOldKeyDoesNotPayAgainWhileItsVolumeIsAway`, `TestTheOperatorMayWaiveOldKeysWhoseVolumesAreGone`, `TestASoundLedgerOfAnEarlierReleaseTakesUndatedKeysAtOnce`

**How it showed.** It remains of [2794](2794-only-a-bad-copy-is-left.md). A lost key pays again until the leader's search has evidence of a loss: while it is still reading, while the first volumes are away, and for good if they are gone. The tests spoil a copy by hand.

**Promise broken.** 7.

**The first fix.** We first argued that nothing could be done unless a sound replica's volume had the key. A review showed that the bad copy's own volumes are evidence too.
So the search now makes the count of [2554](2554-a-bad-copy-from-before-the-upgrade.md), over the archive, the store and the held escrows. If that falls short, the log records it, and that ledger answers `too_old` to every order under an unknown key that carries no time, for good.
That includes the keys that programs derive for themselves. UUIDv7s still pay. TestALedgerWhoseOwnVolumesLackTheirBeginningRefusesUndatedKeys shows it by skipping a cursor, and shows that a sound ledger refuses nothing. It was not shown on separate processes.
By reading, the count is known to be short only once the whole history is read, and cannot tell if the cursor had jumped before the first record.

**Why that was not enough.** With its first volumes unread, a bad copy looks like a sound ledger whose early keys all carried a time. An order under the lost key must be refused by the one and paid by the other.

**The fix.** [What an earlier release left is unproven until it is checked](../earlier-releases.md). An order or a read under an unknown key that carries no time gets `unavailable` until the search has cleared the ledger. The leader's log and its status say what it waits for.
If the first volumes are gone for good, `relay ledger waive LEDGER --old-keys` ends the search, through the log, and the operator takes the risk.

**Cost.** A sound ledger from before format 4.2 refuses such keys once, for as long as it reads its first volumes. One that finished the search under the last release, or was founded by it, never waits.
