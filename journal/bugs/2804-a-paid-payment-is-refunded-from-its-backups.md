# 2804. A universal payment that is held in its backups, and then paid, is refunded after the restore

- State: fixed
- Class: A
- Takes: a restore of every ledger on which it executed
- Found by: an independent trial
- Tests: `TestAnOriginPutsBackAPaymentThatItSawPaidAfterTheBackups`

**How it showed.** Both ends were told `paid`, and every wallet and connector stayed up. After the restore the payment was `refunded`, with no break. It was within one ledger, or over two that were both restored.

**Cause.** No ledger had the signature any more, and the origin forgot it when the payment ended.

**The fix.** An origin remembers the signatures of its last 32,768 universal payments or more. When it is shown one of their first hops as held again, it reinstates that with the proof, and reconciling pays the rest.
A restored ledger also keeps an escrow between two customers frozen for 5 s after it opens. The connectors used to finish, and so refund it, before the wallet had been shown it.

**What failed.** We first had the receiver's side remember. It cannot reinstate a hop that a connector pays, so that mended only the payment within one ledger.

**What remains** is bug 2720: the origin may have restarted, handed over to its standby, made too many payments since the backup, or not reached the ledger in time.

**Cost.** Up to 65,536 entries of 96 bytes in a wallet's memory. A reconciling with such an escrow may finish 5 s later, and opens the ledger no later.
