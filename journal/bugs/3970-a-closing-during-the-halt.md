# 3970. A break pays the next holder of an account that changed hands during a restore's halt

- State: fixed
- Class: A
- Takes: a restore, a payment whose connector is waived, a sender's wallet that is down, and a closing before the provider ends the halt
- Found by: an independent trial
- Tests: `TestABreakDoesNotPayTheHolderThatCameDuringTheHalt`

**How it showed.** A restore lost a payment of 70 to a pooled account. During the halt the provider closed that account, for the first time. The answer listed nothing. The sender's wallet then came back and listed the break, and settling it paid the 70 to the next holder.

**Cause.** The fix of [bug 3802](3802-a-break-is-listed-after-the-closing.md) makes a closing wait for the members' checks only once the halt has ended, since lost closings are repeated during it. A break does not say that its account has since been closed.

**Why it is not [bug 2597](2597-a-lost-reopening.md).** That one takes a lost reopening, after which no node can tell whose a payment was, and each such payment is listed for the provider. Here no closing is lost, the payment is older than the restore and the closing younger, and nothing is listed.

**The fix.** The exception is gone: every closing waits until the members have finished or are waived, as a lost one does too. That also makes a closing's list of the payments that were put back whole.
Two restored ledgers can wait for each other, if each has a blocked break that only its provider's later steps unblock. The refusal names the wallet, and a waiver ends the wait. We chose that rare wait over new state in the book.
