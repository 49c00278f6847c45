# 2774. A new holder's paid order is told `key_reused`, if a restore loses a reopening that took two tries

- State: fixed
- Class: B
- Takes: a reopening that is cut short, and a restore that loses it
- Found by: an independent trial
- Tests: `TestAReopeningThatIsTriedTwiceCountsOneHolder`

**How it showed.** As [bug 2767](2767-a-lost-holders-key.md) did, but the wallet had been killed during the reopening, which was then tried again.

**Cause.** Each try added one to the holder's number, before the ledger's command. So the number was 2 before the restore, and 1 after it.

**The fix.** The holder's row says whether the account has been closed since that number was given. A reopening takes a new number only if it has.
A closing writes that before its command, so no two holders share a number, and does not if the account is closed already.

**Not chosen.** To note a finished reopening after its command: a kill between the two would give the next holder the same number.

**Cost.** A byte in the row, and a read and a write to close an account that has changed hands before. Pooled accounts are [bug 2778](2778-a-repeated-pooled-closing-counts-twice.md).
