# 76. A payment refunded while its wallet was down never ends, if 100,000 escrows came after it

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestARefundEndsHoweverManyEscrowsCameAfterIt`

**Seen at ccfae1d** (unit test): "an hour after its wallet came back, the payment is still pending, and the wallet has stopped looking for it"; deterministic. With 99,000 later escrows it passes.

**How it shows.** An attempt is refunded while its wallet is down, and the ledger goes on with others' escrows. A sender that follows events or webhooks is never told the outcome. Its money is back, and reading the payment ends it. A busy ledger at the brief's rate passes 100,000 escrows in under ten minutes.

**Promise broken.** The brief: each payment "ends in exactly one outcome". architecture.md admits the limit; promises.md and the guide to events do not.

**Cause.** `maxSweep` (`send/sweep.go`) ends the reading after 500 pages, even if it has not reached the cursor up to which the wallet's notes say that every refund has its sequel.

**A way to fix it.** Go on reading, at a low rate, until that cursor or the start of the ledger. Not tried.
