# 5031. A payment is refunded though its acceptance was confirmed, if that had yet to leave a wallet that dies

- State: open
- Class: B
- Takes: a receiver's wallet that has no link to the notaries as it accepts, and is then down until the deadline
- Found by: a review of the fix for G3
- Tests: `TestAnAcceptanceIsNotConfirmedWhileItWaitsForItsLinks`

**How it shows.** This is what [bug 5030](5030-a-batch-confirms-an-acceptance-that-has-not-left.md) has left. In the test all four notaries are killed, the receiver accepts and is told that it has, and its wallet is killed. The notaries are back with 19 s left, and the payment is refunded. No money is lost.

**Cause.** The call returns once the answer is in a message to its committee or its ledger. A message that waits for a link dies with the process, as does one that its reader drops when the link ends. The answer's row then serves only a wallet that is back by the deadline.

**The fix to try.** Confirm an atomic acceptance only once enough members have acknowledged it, and otherwise say that its fate is unknown. That adds a round trip to the call. Waiting for the ledger's reply to a universal claim was tried for 5030, and hung three fault tests.

**Why it was missed.** The simulator calls the core, and not the API. `lab/check` does not call an acceptance timely if its wallet then fails.
