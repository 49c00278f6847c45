# 2621. A pooled receiver is credited twice if every ledger of a payment is restored, and its order is repeated

- State: fixed
- Class: A
- Takes: restores of both ledgers that lose every hop, and a sender whose account is on its ledger
- Found by: a review
- Tests: `TestAnOrderThatBothLedgersLoseIsNotCreditedAgain`

**How it showed.** The payment was forgotten everywhere but in the receiver's core, so the repeat was a new payment, and was credited.

**Cause.** The fix of [2330](2330-credited-twice-after-restore.md) goes by the order's key, which a receiver's wallet is not told.

**The fix.** Half of the 16 secret bytes of a payment's nonce are now its order's tag. That is a digest of the sender and the key, under [a secret](2772-a-new-secret-changes-the-tags.md) that outlasts a lost key file. The receiver's wallet marks the tag in its core before each credit.
On a restored ledger it asks for that mark before it reserves, and declines a repeat as `already_posted`, which a payroll does not try again.

A new field in the letter would have changed the protocol, and every hop keeps each letter for good. The nonce is still 128 bits that no connector can guess, of which 64 are fresh in each attempt.

**Cost.** One digest for each order, and one more call in a request of commits for each payment from another ledger to a pooled account. On a ledger that has ever been restored, such a payment also waits for one more answer of the core. A receiver's wallet can tell which attempts are one order's. No format changed, and speed was not measured.

**What remains.** A sender's wallet of an earlier release leaves no tag: [2761](2761-an-earlier-release-left-no-trace.md).
