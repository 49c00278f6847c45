# 2813. A universal payment within one bank that its core has posted is refunded after a restore

- State: fixed
- Class: A
- Takes: a backup that is taken while the offer is open, a restore from it, and a restart or takeover of the wallet
- Found by: CI
- Tests: `TestAUniversalPaymentThatTheCoreHasPostedIsPaidAfterARestore`

**How it showed.** It is the part of [bug 2720](2720-a-paid-local-payment-is-refunded.md) with a pooled end. The core kept the receiver's credit, and the sender had its money back too.

**Cause.** The wallet let the frozen escrow lapse, and asked the core only afterwards, to word the refund.

**The fix.** It asks as soon as it is shown the escrow. If the core has posted that very attempt, the wallet signs again and reinstates it. A core is told only of what has executed, so its word stands for the lost acceptance.
A debit's ID is the same for all of an order's attempts. So a universal payment from a pooled account to one on the ledger now leaves a mark with its own ID.

**What failed.** We first had the receiver's side ask. A ledger does not show a frozen escrow to its payee.

**What remains** is in bug 2720. `TestAnOrderThatWasHeldInTheBackupAndThenPostedIsNotCalledUnpaid` now silences the core until the escrow has lapsed, so that it still reaches the refund that it is about.

**Cost.** One more call to the core for each such payment. After a restore, a read and a question for each held escrow between two customers with a pooled end.
