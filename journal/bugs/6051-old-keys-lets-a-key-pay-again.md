# 6051. After `relay ledger waive --old-keys`, a repeat of a very old order pays again

- State: fixed
- Class: A
- Takes: keys that an earlier release lost, the loss of the first volumes, and the operator's word
- Found by: a review (K5)
- Tests: `TestOnlyNewAccountsUseUndatedKeysWhileTheFirstVolumesAreGone`

**How it showed.** An earlier release could lose a ledger's oldest keys, so the ledger looks for them in its first volumes. If those are gone, it refuses unknown keys with no time until [the waiver](../../docs/guides/archive.md#what-an-earlier-release-left). In the test the ledger's first transfer is then repeated, and pays again.

**Cause.** No record of those keys is left, and the waiver opens every account to them.

**The fix.** The flag is deleted, and a leader refuses that waiver. One that is in a log replays as before. From format 4.4 the book notes each account that is opened while the search is owed, or has failed. No lost key can be such an account's, so it may use any key at once.

We turned down a waiver by each holder, which is the same guess made by somebody else.

**Cost.** While the first volumes are away, an older account, or a pooled one, can use only UUIDv7s. Its payrolls and Open Payments must move to a new account. That concerns only a ledger from before format 4.2 that has neither finished its search nor had the waiver.

**Tests that changed.** `TestTheOperatorMayWaiveOldKeysWhoseVolumesAreGone` pinned the waiver. Its successor keeps its other checks, and repeats the marked test's transfer.

**Why it was missed.** It was documented. The simulator, lab/life and lab/check begin in the present format.
