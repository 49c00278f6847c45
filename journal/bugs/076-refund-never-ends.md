# 76. A payment refunded while its wallet was down never ends, if 100,000 escrows came after it

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestARefundEndsHoweverManyEscrowsCameAfterIt`

**Seen at ccfae1d** (unit test): "an hour after its wallet came back, the payment is still pending, and the wallet has stopped looking for it"; deterministic. With 99,000 later escrows it passes.

**How it showed.** An attempt is refunded while its wallet is down, and the ledger goes on with others' escrows. A sender that follows events or webhooks is never told the outcome. Its money is back, and reading the payment ends it. A busy ledger at the brief's rate passes 100,000 escrows in under ten minutes.

**Promise broken.** The brief: each payment "ends in exactly one outcome". architecture.md admits the limit; promises.md and the guide to events do not.

**Cause.** `maxSweep` (`send/sweep.go`) ends the reading after 500 pages, even if it has not reached the cursor up to which the wallet's notes say that every refund has its sequel.

**The fix.** The reading goes on until it reaches the cursor in the wallet's notes, or the start of the ledger. After 500 pages it rests for 50 ms between them.
It forgets each key once it has passed that key's first slot, so its memory does not grow with the history.

**What it costs.** A wallet that has never sent a payment reads its ledger's whole history after each start, at 4,000 escrows a second at most.

**The tests.** The test failed as above, and passes.
