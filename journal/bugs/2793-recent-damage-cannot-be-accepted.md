# 2793. A ledger cannot go on from its longest log if a recent segment of that copy is damaged

- State: open
- Class: A
- Takes: a restore, and several bad bytes in one recent block that no other copy has
- Found by: an independent trial
- Tests: `TestThreeReplicasServeAfterARestoreThatAcceptsRecentDamage`, `TestARestoreRefusesDamageThatNoOtherReplicaCouldCopy`, `TestARestoreCorrectsABadBitThatNoOtherCopyCouldMend`, `TestAnyOneBadByteBeforeTheFooterIsCorrected`, `TestARepairWritesNothingThatNoDigestConfirms`

**How it shows.** This is the first case of [2550](2550-accepted-damage-keeps-replicas-out.md), and the test is the one that it first had. With several replicas the restore refuses, even with `--accept-damage`. With one it exits with 0, and the replica stops as soon as it reads that part, which took seconds in the trial.
The operator must mend the file, or use an older backup and so give up more.

**Cause.** Within the horizon, a record is all that keeps its key from paying again.

**What failed.** The refusal advised going on with one replica for a horizon. Nobody had tried that, and it does not work, so the advice is gone.

**A way to fix it,** not built. The restore could raise the floor over the damage. Reconciling would then have to do without those hops.

On a second reading, that does harm of its own. A copy has no history before a part that it goes round, so the other replicas would lack up to a horizon of sound records, and the restored one stops as corrupt before it need have archived them.
A fix needs a new feature: a block that stands for lost records, which reads refuse and which keeps the slots in its index closed.

**It was proposed as a limit,** since every copy of those records is destroyed. It stays open, because an independent review found no proof that the sound records after them must be lost too. It takes the loss of a majority of the disks, and then damage to the only copy that is left.

*No ledger can serve every order from that copy.* Take two histories that differ only in the damaged records: in one a dated key has paid there, and in the other a different key has paid the same amount between the same accounts. An order under the first key must be told `paid` in one, and be paid in the other.
The segment's index may survive, but it cannot say how an escrow ended. So the ledger can only refuse such orders, or give the records up in the open.

*To give them up is a restore from an older backup,* which exists. Its lost window covers them, so reconciling puts back each that has a hop left, and promise 11 holds. The unbuilt block would keep more, namely the later deposits and transfers, but connectors could not read their hops in it, and the ledger would open only by a waiver.
So the argument shows that the refusal is safe and that something must be lost. It does not show that no design could lose less.

**The alarm.** With several replicas nothing hangs: the restore fails at once, changes nothing, and names the file and the two ways on.

## What has been mended

The case that was reported, one bad bit, destroys nothing. A block's CRC shows where one bad byte is and what it was, and the segment's SHA-256 chain then proves the correction.
So `--accept-damage` now corrects one byte in each frame, extra and loan of a closed segment, and makes its indexes again, in the restore's scratch copy. It writes nothing that a digest does not confirm. The three replicas then serve with every record.
It costs such a restore one more reading of the history, and memory for one segment's frames.

**What remains** is worse damage, such as a lost sector, and damage to a footer, to the open segment, or to a part that the copy needs in order to open. The block that stands for lost records is still not built.
The three tests that flipped one bit now flip eight bytes in a row, since they would otherwise no longer reach their cases. Their assertions are the same.

## A review

The three tests are as strict as they were. Their assertions are unchanged, and the one that expects a refusal shows that eight bytes are beyond repair. The case of one recent bad bit has its own test, which now demands every record. The other tests of rot still flip one bit.
