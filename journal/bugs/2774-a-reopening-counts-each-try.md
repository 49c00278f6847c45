# 2774. A new holder's paid order is told `key_reused`, if a restore loses a reopening that took two tries

- State: open
- Class: B
- Takes: a reopening that is cut short, and a restore that loses it
- Found by: an independent trial
- Tests: `TestAReopeningThatIsTriedTwiceCountsOneHolder`

**How it showed.** As [bug 2767](2767-a-lost-holders-key.md) did, but the wallet had been killed during the reopening, which was then tried again.

**Cause.** Each try adds one to the holder's number, before the ledger's command. So the number was 2 before the restore, and 1 after it.

**What failed.** We had the holder's row say whether the account had been closed since its number was given, and took a new number only then. A wallet of 4ac16274 does not write that as it closes an account, so two holders could share a number ([bug 2870](2870-two-holders-share-a-number.md)). That is worse, and the change was undone.

To note a finished reopening after its command has the same flaw, at a kill between the two.

**A fix to try.** Take a new number only if the ledger shows that the account has been open since the row's cursor. Pooled accounts are [bug 2778](2778-a-repeated-pooled-closing-counts-twice.md).
