# 3742. An escrow in doubt can be refunded while a starting wallet is still reading its signature from the disk

- State: fixed
- Class: A
- Takes: a restore of every ledger on which a universal payment had executed, and an operator that ends the doubt before a starting wallet has read its files
- Found by: an independent trial
- Tests: `TestNoDoubtIsEndedBeforeTheWalletHasReadItsSignatures`, `TestNoDoubtIsEndedBeforeTheReceiversWalletHasReadItsSignatures`, `TestAWalletThatRestartsSeeksTheSignatureOfALostFirstHopAgain`, `TestASilentReceiversWalletKeepsNoEscrowLockedPastAWaiver`, `TestSignaturesOnAQuickDiskComeBeforeTheOperator`

**How it showed.** A paid payment is held in the backup, and its wallets have its signature on disk. The operator does as [the guide](../../docs/guides/reconciling.md#end-what-is-in-doubt) says, but at once: the wallets are up, every ledger has finished, and no break is `blocked`.
It has no receipt from the sender, so it pays the receiver from the suspense account, and the sender's escrow is refunded. In the simulator, with 300 ms for each job of the wallets' disks, the sender is never charged and the suspense account is never repaid. With 100 ms the proof comes first.
A repeat of the order, which was told `paid`, is told `refunded`.
On real processes with healthy disks, a loop of dismissals that did not wait for the ledger to finish lost 1 payment of 100, in one run of two. Two runs that waited lost none. So it takes a script, or a disk that is slower than a person.

**What it breaks.** [Promise 7](../../docs/promises.md) says that a final answer never changes, and promise 11 lets a dismissal change one only into `paid`. The guide says that such a payment is paid again from the wallets' files, and that a proof which comes after a refund still pays the hop.
No copy of the signature was destroyed, so this is not [bug 2991](2991-every-copy-of-a-signature-is-lost.md).

**Cause.** The ledger waited only for its connectors, so it listed the escrow and let it be ended while the wallet was still in `Signatures.Seek`. When the signature has been read, `payAgain` finds the escrow no longer held, and drops it. The refund also voids the signature in the file.

**The fix.** While a customer's hop is in doubt, the ledger asks its own wallet as it asks the connectors, and lists it as unfinished. No doubt can be ended until the wallet has finished or is waived.
The wallet reads the ledger's list, and finishes once its disk, its bank's core and each receiver's wallet have answered, and the ledger has answered each proof. A receiver's wallet now says so if it has read its file and has no signature.

| Option | Why it was not chosen |
|---|---|
| The wallet counts only the searches that it has begun. | One that restarts has forgotten the lost first hops that connectors brought it, and would finish without looking. The third test fails so. |
| The wallet holds back its answer to the connector's `Replay`. | A slow disk, or another firm's wallet, would keep the ledger shut. |
| The wallet waits only for receivers' wallets that are up. | One that starts a moment later loses the same race. |

**What it costs.** A receiver's wallet or a core that stays down now needs a waiver of the ledger's wallet. The guide already asked the operator to see that they are up.
