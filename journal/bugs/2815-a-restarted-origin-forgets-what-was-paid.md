# 2815. A paid universal payment is refunded after a restore of all its ledgers, though its receiver's wallet has stayed up

- State: fixed
- Class: A
- Takes: backups that are taken while the offer is open, a restore of each, and a restart of the sender's wallet
- Found by: an independent trial
- Tests: `TestARestartedOriginAsksItsReceiverWhatWasPaidAfterTheBackups`

**How it showed.** Both ends were told `paid`. After the restore the payment was refunded as `reason_unknown`, with no break.

**Cause.** The fix of [bug 2804](2804-a-paid-payment-is-refunded-from-its-backups.md) went only by the origin's memory, though the receiver's wallet had the signature with its ledger's word.

**The fix.** An origin sends `WantSpare` for each universal first hop that is held from before a restore, and reinstates it if it is frozen and the answer proves the last hop.
A receiver's wallet keeps its latest signatures however old they are, and forgets one whose escrow it sees refunded.

**What remains** is in [bug 2720](2720-a-paid-local-payment-is-refunded.md).

**Cost.** A message for each such hop. A quiet wallet too now comes to hold 16,384 signatures.
