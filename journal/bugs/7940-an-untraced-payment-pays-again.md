# 7940. If the operator opens a ledger that lists an `untraced` payment, a repeat of that order pays again

- State: open
- Class: A
- Takes: a restore that loses a payment with no readable stub, and `relay ledger waive --unknown-keys`
- Found by: a review (K5)
- Tests: `TestAKeyPaysOnceThoughTheOperatorOpensWithAnUntracedPayment`

**How it shows.** This is what [6050](6050-unknown-keys-lets-a-key-pay-again.md) left. A payment has no stub if it is from before release 4.0, or if its order is too long for one. A stub cannot be read if the wallet has lost its keys. The ledger lists such a payment by its ID, and stays shut. After the waiver its order is repeated, and the receiver has 200 for an order of 100.
The same holds for a bank's postings, if the backup is from before format 4.3.

**Cause.** Only the lost first hop and the stub name the key. Every other hop has a digest of the slot, which the ledger could match only if it were told the connector's incoming escrow.

**What to try.** An `unpaid` break has that escrow's ID, so the ledger could hold that slot for good, as it holds a dismissed hop's key. That leaves the payments whose second hop is lost too. To refuse every key with no time for good would end those, and payrolls and Open Payments with them. Neither has been built.
