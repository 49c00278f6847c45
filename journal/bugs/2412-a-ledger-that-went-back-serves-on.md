# 2412. A ledger that has gone back serves on while all its witnesses are down, and a repeated order can then pay twice

- State: open
- Class: A
- Takes: a majority of a ledger's disks put back with no restore, while every member that saw the lost changes is down or has forgotten them
- Found by: a review
- Tests: `TestAKeyPaysOnceThoughItsLedgerGoesBackWhileEveryWitnessIsDown`, `TestARepeatThatPaysWhileEveryWitnessIsDownIsListedOnceOneReturns`, `TestAWitnessThatReturnsLateStopsTheLedger`, `TestAWitnessThatReturnsAfterAFailoverWithAStolenKeysHeadIsNamed`

**How it shows.** This is item K12 of a review. A ledger whose disks have all gone back serves on while every member that saw the lost changes is down, and stops only when one returns. A false `--old-machines-off` makes a second ledger, which serves until a member shows it the other's head.
The item's other two cases were [bug 2782](2782-heads-that-proved-nothing.md).

**This is a way in which a key can pay twice with no waiver by the operator.** The ledger has forgotten the key, so a repeat is a new order. The wallet must have lost its `heads` too, as it does when a whole site is put back from snapshots, and every connector that watches the ledger must be down or have lost its own.

**Cause.** Only callers can tell, and a start waits only 1.5 s for them.

**Why it is hard to fix.** Take two runs, in each of which the member W is down at the end.

1. The disks are copied. The ledger confirms a payment to W. W dies, and the replicas start on the copies.
2. The replicas lose power at the instant of that copy. W dies, and they start again.

Every disk, and every member that is up, is the same in both. So a ledger that waits in the first run waits in the second, for ever if W is gone. One dead connector would then strand everybody's escrows after a power cut, which the brief forbids.
Likewise, machines that are off look just like machines that are frozen. The first run has a majority of old disks, and the brief counts as saved only what a majority holds.

A payment to another ledger leaves traces there, and with its notaries, so for that payment the two runs differ while those are up. To use that, every start after a power cut would have to wait for every other ledger, and the argument then applies to one of those that is down.
A way out is to sync each head with outside witnesses before it is confirmed. That is the same as more replicas, and fails in the same way when a majority of those go back too.

**What the user sees.** When a witness returns, the ledger stops, and says that it has gone back. The operator restores it from its own disk, and the restore names the lost window. The connector of the first payment is then listed as a `blocked` break, "its key has paid again since", which the operator settles.
If the witness's head [no longer counts](../which-heads-count.md#what-no-rule-can-do), since its key was stolen or removed, the ledger refuses only that member and raises `RelayLedgerDoubted`. The operator then restores with `--lost-since`.
If every witness has forgotten, no record of the loss is left, and nothing is listed.

**What to do.** Put the voters at [three sites](../../docs/guides/ledger.md#choose-three-sites). Never start a replica on an old snapshot unless the others are sound: give the snapshot to `relay ledger restore`.

**What was tried.** We made the wait last until the wallet and every connector had spoken. Nearly 70 of the ledger's tests then failed, among them `TestBothSurvivorsComeBackFromAPowerCut`.

**An independent review** found, by reasoning, that the argument holds while there are no outside witnesses. It corrected our claim that no promise covers the first run. Promises 3, 7 and 14 now name this bug.

**A weaker refusal exists, and is not enough.** After a start of every replica, the ledger could refuse only *new* payments until each member had spoken or been waived, and go on settling. That would strand nothing, and would keep a repeat from paying before the waiver.
But to settle is to answer: it would refund at its expiry an escrow that the lost history had executed, and give the old balances. And with hundreds of connectors one is always down, so every power cut would need an operator, whose waiver would soon be a habit. It was not built.
Nor was a check of the files' inode numbers, which would tell a copied folder but not a snapshot of the disk.

## What is left to do

**What to try.** The argument shows that a fix costs availability, and not that there is none. After a start of all replicas, serve nothing until the wallet and the connectors have answered, or 2f+1 notaries that sync each head. A loss would then need other firms' disks to go back too.

**The tests.** In the marked test an order of 100 pays its receiver 200, in both modes. The unmarked tests pass, and keep the harm from growing.
