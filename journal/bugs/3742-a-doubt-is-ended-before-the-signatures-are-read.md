# 3742. An escrow in doubt can be refunded while a starting wallet is still reading its signature from the disk

- State: open
- Class: A
- Takes: a restore of every ledger on which a universal payment had executed, and an operator that ends the doubt before a starting wallet has read its files
- Found by: an independent trial
- Tests: `TestNoDoubtIsEndedBeforeTheWalletHasReadItsSignatures`, `TestSignaturesOnAQuickDiskComeBeforeTheOperator`

**How it shows.** A paid payment is held in the backup, and its wallets have its signature on disk. The operator does as [the guide](../../docs/guides/reconciling.md#end-what-is-in-doubt) says, but at once: the wallets are up, every ledger has finished, and no break is `blocked`.
It has no receipt from the sender, so it pays the receiver from the suspense account, and the sender's escrow is refunded. In the simulator, with 300 ms for each job of the wallets' disks, the sender is never charged and the suspense account is never repaid. With 100 ms the proof comes first.
A repeat of the order, which was told `paid`, is told `refunded`.
On real processes with healthy disks, a loop of dismissals that did not wait for the ledger to finish lost 1 payment of 100, in one run of two. Two runs that waited lost none. So it takes a script, or a disk that is slower than a person.

**What it breaks.** [Promise 7](../../docs/promises.md) says that a final answer never changes, and promise 11 lets a dismissal change one only into `paid`. The guide says that such a payment is paid again from the wallets' files, and that a proof which comes after a refund still pays the hop.
No copy of the signature was destroyed, so this is not [limit 2991](2991-every-copy-of-a-signature-is-lost.md).

**Cause.** The wallet reports that it has finished without waiting for `Signatures.Seek`, so the ledger lists the escrow and lets it be ended. When the signature has been read, `payAgain` finds the escrow no longer held, and drops it. The refund also voids the signature in the file.

**What to do meanwhile.** After the wallets have started, wait until the list of what is in doubt has stopped shrinking.

**The most promising fix.** Have the wallet count as unfinished until every search for a frozen escrow's signature has ended, and the ledger has answered each proof. The ledger already refuses to end a doubt while a member is unfinished. The sender's wallet should wait in the same way for a receiver's wallet that is still reading its own file. It has not been tried.
