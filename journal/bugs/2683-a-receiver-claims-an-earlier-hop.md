# 2683. A receiver's wallet that declines a universal payment can still have its sender charged

- State: fixed
- Class: A
- Takes: a hostile receiver's wallet
- Found by: a review
- Tests: `TestAReceiverThatDeclinesCannotClaimAnEarlierHop`, `TestAStrangerCannotClaimAnEarlierHopAsItIsPrepared`

**How it showed.** The wallet handed the last hop back, and sent its signature as a `Claim` to the ledger before. Every other hop then executed. The sender was told `paid`, and the last connector kept the money, though it had done nothing wrong. It was shown in the simulator.

**Cause.** A universal escrow executed on anyone's `Claim`, and the last hop's slot names the escrow before it.

**The fix.** A hop before the last is claimed only by those with a part in it: the holders of its two accounts, its payee's standby, its origin, and the ledger's operator. A connector still needs nothing but the receipt.
The leader judges that, since the book does not know the origin's key. A claim can share an entry with its `Prepare`, where the leader sees no escrow, so the book judges those that the leader has not.
The model of reconciling never had this step, and fails with it (`RECEIVER_CLAIMS_ANY_HOP`).

**What failed.** To refuse a stranger before its signature was checked let forgeries go uncounted. Such a claim is now checked, and counts against its sender as a forgery does.

**What no rule can stop.** A receiver can give its signature to a last connector that cheats with it, since that may claim on the receipt alone. The two could as well take the payment and pass the money back.
The sender has a true receipt, and the split is at the cheat's own expense, as the brief allows.

**Cost.** Whoever claims for a connector must now be its account's watcher or its standby. The book's rule needs format 4.2.
