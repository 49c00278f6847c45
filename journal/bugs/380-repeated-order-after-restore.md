# 380. An order that is repeated after a ledger's restore makes a connector miss the claims of other payments

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAnOrderThatIsRepeatedAfterARestoreCostsNoOtherClaim`, `TestASlotThatAnotherPaymentHasSpentEarnsNoClaim`, `TestEveryRefusalChangesNothing`

**How it showed.** A ledger was restored from a backup, and a customer repeated a universal order that it had lost. The connector logged that a ledger had lied about a signature, and closed the pair. It then paid out 500 for another payment that was under way, and never claimed it.

**Cause.** The repeated order had the lost escrow's ID, and new terms. That ID is the key of the onward slot, which still held the old payment. The connector took that execution for the new payment's, and claimed with the old signature. A claim that is refused as `bad_signature` closes the pair's queue of claims.
A standby, or a connector that reads old executions after a start, could send the same signature as hearsay.

**The fix.** An onward slot with other terms counts as closed unpaid, so the connector hands the escrow back and books nothing. And a ledger refuses a claim that names another payment than its escrow's as `not_found`, without checking its signature. Hearsay always names its payment.

**What it costs.** No format changes, and only the leader judges differently. Such a claim used to succeed if its signature was good for the escrow after all. A ledger of an earlier release still answers the hearsay with `bad_signature`, so upgrade a ledger before you restore it. The payments that the restore itself lost stay lost, as its guide says.

**The tests.** The first is the case that first showed it, on real processes. It failed without the fix, and passes with it. The second is for the connector's half, and two rows of the third for the ledger's. Each failed without its half. Hearsay after a restore was not run from end to end.

**What was left.** See [bug 510](510-repeat-after-restore-blames-connector.md).
