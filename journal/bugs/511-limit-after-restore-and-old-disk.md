# 511. After a restore of the ledger and an old disk of the wallet, a grant can spend more than its limit

- State: open
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestALimitOutlivesARestoreAndAnOldDisk`

**How it shows.** A grant that is limited to 100 is allowed two payments of 55, in either of two ways.

- It pays, the ledger is restored to before that, and the wallet's disk then goes back too. The restore has given the first 55 back to the account, but a receiver on another ledger keeps it.
- It pays 3, and both the ledger and the wallet's disk go back to before that. It pays 55. The wallet is then given a disk from just after the payment of 3. Here both payments of 55 come out of the account.

**Promise broken.** Even after an old disk, no limit is exceeded.

**Cause.** The fix of [bug 392](392-gap-in-acts-after-a-restore.md) fills a lost payment's place among the grant's acts with a token, so the ledger no longer has its amount. In the second case the disk knows another act under the same number, and the wallet checks only that the ledger has one there.

**A way to fix it.** No fix has been tried. The act that fills a gap could carry what the grant has spent, which changes its format. The store could keep a digest of its last act, and read all the acts again if the ledger's differs.
