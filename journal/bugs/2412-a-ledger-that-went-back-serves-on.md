# 2412. A ledger that has gone back serves on while all its witnesses are down

- State: open
- Class: A
- Takes: operator's act; rare
- Found by: a review
- Tests: `TestALedgerThatHasGoneBackWaitsForItsOnlyWitness`, `TestAWitnessThatIsDownUntilAfterAFailoverCountsThoughItsKeyWasStolen`

**How it shows.** This is item K12 of a review. A ledger whose disks have all gone back serves on while every member that saw the lost changes is down, and stops only when one returns. A false `--old-machines-off` makes a second ledger, which serves until a member shows it the other's head.
The item's other two cases were [bug 2782](2782-heads-that-proved-nothing.md).

**Cause.** Only callers can tell, and a start waits only 1.5 s for them.

**Why no rule can tell.** Take two runs, in each of which the member W is down at the end.

1. The disks are copied. The ledger confirms a payment to W. W dies, and the replicas start on the copies.
2. The replicas lose power at the instant of that copy. W dies, and they start again.

Every disk, and every member that is up, is the same in both. So a ledger that waits in the first run waits in the second, for ever if W is gone. One dead connector would then strand everybody's escrows after a power cut, which the brief forbids.
The first run has a majority of old disks, but promise 3 excuses only members that have forgotten, not those that are down. Likewise, machines that are off look just like machines that are frozen.

**What was tried.** We made the wait last until the wallet and every connector had spoken. Nearly 70 of the ledger's tests then failed, among them `TestBothSurvivorsComeBackFromAPowerCut`.
A fix needs a quorum of outside witnesses, such as notaries, to sync each head before it is confirmed. That would be a second layer of replication.

**An independent review** found, by reasoning, that the argument holds while there are no outside witnesses. It corrected our claim that no promise covers the first run.

**A weaker refusal exists, and is not enough.** After a start of every replica, the ledger could refuse only *new* payments until each member had spoken or been waived, and go on settling. That would strand nothing.
But to settle is to answer: it would refund at its expiry an escrow that the lost history had executed, and give the old balances. And with hundreds of connectors one is always down, so every power cut would need an operator, whose waiver would soon be a habit. It was not built.
Nor was a check of the files' inode numbers, which would tell a copied folder but not a snapshot of the disk.

The same holds if the only witness has a head that [no longer counts](../which-heads-count.md#what-no-rule-can-do), since its key was stolen or removed.
