# 2961. A lost `already_posted` is told as `declined`

- State: fixed
- Class: B
- Takes: restores of both ledgers that lose a payment to a pooled account, a repeat, and the loss of one message
- Found by: a review
- Tests: `TestALostWordOfTheReceiversBankIsNotTakenForADecline`

**How it showed.** With the wallet's code alone. The repeat ended as `declined`, so a payroll with `--retry-failed` would pay the row again under its next key.

**Cause.** The receiver's wallet gives its reason once. Without that, the sender's took any early refund for the receiver's own wish.

**The fix.** If both end ledgers have been restored, and the key may be older than that, an unexplained refund ends as `possible_repeat`. A payroll holds such a row in doubt.

**Cost.** Between such ledgers, a true decline whose message is lost is in doubt too, unless its key is dated over an hour after a restore.
