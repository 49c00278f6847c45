# 7940. If the operator opens a ledger that lists an `untraced` payment, a repeat of that order pays again

- State: open
- Class: A
- Takes: a restore that loses two hops of a payment with no readable stub, and `relay ledger waive --unknown-keys`
- Found by: a review (K5)
- Tests: `TestAKeyPaysOnceThoughTheOperatorOpensWithAnUntracedPayment`, `TestAKeyWithNoStubStaysUnavailableThoughTheOperatorOpensItsLedger`

**How it shows.** This is what [6050](6050-unknown-keys-lets-a-key-pay-again.md) left. A payment has no stub if it is from before release 4.0, or if an earlier release found its order [too long for one](8002-a-long-order-has-no-stub.md). A stub cannot be read if the wallet has lost its keys. The ledger lists such a payment by its ID, and stays shut. After the waiver its order is repeated, and the receiver has 200 for an order of 100.
The same holds for a bank's postings, if the backup is from before format 4.3.

**Cause.** Only the lost first hop and the stub name the key. The first connector's note has the ID of that slot, and no later hop has even that.

**What is fixed.** That connector lists an `unpaid` break with the ID. While the slot is empty, the ledger now answers `unavailable` for its key, whatever the operator has waived or settled. So the second hop, or its note, must be lost too.

**Cost.** Sixteen hashes for each order of an account that such a break names. If one names no account, since its connector locked early, that goes for every account.

**What to try.** To refuse every key with no time for good would end this, and payrolls and Open Payments with it.
