# 2774. A new holder's paid order is told `key_reused`, if a restore loses a reopening that took two tries

- State: fixed
- Class: B
- Takes: a reopening that is cut short, and a restore that loses it
- Found by: an independent trial
- Tests: `TestAReopeningThatIsTriedTwiceCountsOneHolder`, `TestAHolderWhoDidNothingIsCountedBeforeARestoreAndAfter`

**How it showed.** As [bug 2767](2767-a-lost-holders-key.md) did, but the wallet had been killed during the reopening, which was then tried again.

**Cause.** Each try adds one to the holder's number, before the ledger's command. So the number was 2 before the restore, and 1 after it.

**What failed.** We had the holder's row say whether the account had been closed since its number was given, and took a new number only then. A wallet of 4ac16274 does not write that as it closes an account, so two holders could share a number ([bug 2870](2870-two-holders-share-a-number.md)). That is worse, and the change was undone.

To note a finished reopening after its command has the same flaw, at a kill between the two.

**The fix.** The ledger's history decides, since every release writes that. A reopening keeps the number only if the account has had no payment since the row's cursor, and the audit log has no opening of it.
If that history is out of reach, or has over 256 pages of other deeds, it takes a new number, so that two holders never share one. Pooled accounts are [bug 2778](2778-a-repeated-pooled-closing-counts-twice.md).

To go by payments alone would be wrong. A holder who did nothing would not count before a restore, and must count the same after it.

**Cost.** One read for each account that has changed hands before, and a read of the audit log if it has been idle since.
