# 2934. After a restore, a pooled account's grant shows more spent than its limit

- State: open
- Class: B
- Takes: a backup that is taken while an Open Payments payment is under way, and a restore from it
- Found by: an independent trial
- Tests: `TestAGrantThatIsUsedUpShowsNoMoreThanItsLimit`

**How it shows.** A grant of 2,500 makes one payment of 1,000, which waits for the core during the backup. After the restore and the confirmation, its `spentDebitAmount` is 3,500. No more money has moved.

**Cause.** The confirmation counts the whole limit as spent, and what is under way on top of that, in case it fails. If it is paid, both stay.
